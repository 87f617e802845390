//go:build linux

package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/cloudflare/tableflip"
	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/daemon"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/support/stopsignal"
	"github.com/torpor-dev/torpor/internal/support/systemd"
)

func init() { register("", routerCommand) }

func routerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "router --join HOST[:PORT]",
		Short: "Run a router alone, so that nodes can restart under its clients",
		Long: `Run a router alone, so that nodes can restart under its clients.

It serves all that a node serves to clients, and has no actors and no folder.
SIGHUP starts the program at this one's path in its place, with the same flags.
The old process then lives until its last stream has ended.
SIGINT or SIGTERM stops it, with 30 s for streams.`,
		Example: "  torpor router --join 10.0.0.1,10.0.0.2 --secret-file /etc/torpor/secret",
		Args:    takes(0),
	}
	cfg := daemon.Config{Memory: 8 << 30}
	role := folderlessRoleFlags(cmd)
	flags := cmd.Flags()
	flags.StringSliceVar(&cfg.Registry, "join", nil, "`HOST[:PORT]` of one or more registry members")
	flags.Var((*size)(&cfg.Memory), "memory", "the RAM that it may use, of which requests in progress get an eighth")
	checkListen := listenFlags(flags, &cfg)
	routerFlags(flags, &cfg)
	joinFile := addJoinFileFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		hangUps := make(chan os.Signal, 1)
		signal.Notify(hangUps, syscall.SIGHUP)
		stopping, giveUp := stopsignal.Notify(cmd.Context())
		cmd.SetContext(stopping)
		cfg.GiveUp = giveUp
		if len(cfg.Registry) == 0 {
			return errors.New("give --join. A node that stands alone has no router but its own")
		}
		if cfg.Memory < 64<<20 {
			return errors.New("--memory must be at least 64MiB")
		}
		for i, addr := range cfg.Registry {
			cfg.Registry[i] = withPort(addr, registryPort)
		}
		if err := errors.Join(checkRouterFlags(&cfg), checkListen()); err != nil {
			return err
		}
		secret, secretInEnv := os.LookupEnv("TORPOR_SECRET")
		if err := role.beginWithoutFolder(); err != nil {
			return err
		}
		if !role.isListedAlive() { // Otherwise this is a successor or a mistake, and takes that one's place only if it comes to serve.
			role.joinLocalCluster()
		}
		if secretInEnv { // A router's only child is its successor.
			os.Setenv("TORPOR_SECRET", secret)
		}
		file, err := joinFile.read()
		if err != nil {
			return err
		}
		cfg.Cluster = file.Cluster
		cfg.Name = role.name
		cfg.Keys = role.keys
		cfg.Bin = role.bin
		cfg.Log = role.log
		stopTracing, err := role.startTracing(stopping)
		if err != nil {
			return err
		}
		defer stopTracing()

		upgrader, err := tableflip.New(tableflip.Options{})
		if err != nil {
			return err
		}
		defer upgrader.Stop()
		return unlessStopped(cmd, daemon.RunRouter(stopping, cfg, daemon.Succession{
			Listen: func(addr string) (net.Listener, error) {
				return upgrader.ListenWithCallback("tcp", addr, func(_, addr string) (net.Listener, error) { return listener.Socket(addr) })
			},
			Ready: func() error {
				role.joinLocalCluster()
				systemd.ReadyAsMain()
				return upgrader.Ready()
			},
			AwaitSuccessor: func(ctx context.Context) bool { return awaitSuccessor(ctx, hangUps, upgrader, role.log) },
		}))
	}
	return cmd
}

// awaitSuccessor starts a successor at each signal, until one serves or ctx ends. It reports whether one serves.
func awaitSuccessor(ctx context.Context, signals <-chan os.Signal, upgrader *tableflip.Upgrader, log *slog.Logger) bool {
	context.AfterFunc(ctx, upgrader.Stop) // This kills a successor that is still starting.
	for {
		select {
		case <-upgrader.Exit():
			return false
		case <-signals:
		}
		log.Info("starting a new process, as soon as any that this one replaced has ended", "program", os.Args[0])
		_ = upgrader.WaitForParent(ctx) // Upgrade refuses unless that has ended.
		if ctx.Err() != nil {
			continue
		}
		err := upgrader.Upgrade()
		if err == nil {
			return true
		}
		log.Error("the new process did not start, so this one goes on", "error", err)
	}
}
