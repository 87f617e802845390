//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/daemon"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/support/stopsignal"
)

func init() { register("", upCommand) }

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Run a whole cluster on this machine",
		Long: `Run a whole cluster on this machine, in the foreground.

One node is one process, with its own registry and a folder as the store. Several nodes,
or any --routers, come with 3 registry members and at least 4 store servers. Once they all serve,
DIR/cluster.json lists the token, the routers and the processes.

Ctrl-C checkpoints every actor and stops. The same --dir brings it all back, and a flag
that you leave out then keeps its last value. If a guest hangs or cannot be saved, the stop
names it and waits, until a second Ctrl-C.`,
		Args: takes(0),
	}
	cfg := localcluster.Config{Clean: daemon.Clean, CatchUp: catchUp, Log: newLog(), Flags: map[string]string{}}
	cfg.Found = foundUp
	cfg.CheckGrowth, cfg.Grow = checkGrowth, grow
	cfg.CheckCatalog = checkCatalog
	cfg.Stranded = server.AwaitsReadmission
	var node daemon.Config
	flags := cmd.Flags()
	flags.StringVar(&cfg.Dir, "dir", "", "`folder` for all of the cluster's data")
	flags.IntVar(&cfg.Nodes, "nodes", 1, "number of nodes")
	flags.IntVar(&cfg.Routers, "routers", 0, "number of processes that only route, under which nodes can restart; clients then use those")
	flags.IntVar(&cfg.Zones, "zones", 0, "number of zones to deal the store servers out among, as their --zone would")
	flags.IntVar(&cfg.Port, "port", 7420, "port of the first router, which the others follow; 0 picks free ones")
	// --netns lets a test cut one process off from the others. It is off because it adds a bridge and namespaces to the machine, which
	// nothing else needs. Turn it on to try faults of the network. It gains no speed. See journal/one-machine-cluster.md.
	flags.BoolVar(&cfg.Netns, "netns", false, "give each process its own network namespace")
	nodeFlags(flags, &node)
	// --watch-stdin ends the cluster of a test that has died. It is off because a node that is killed loses its unsaved work. Turn it
	// on only for a cluster whose data is thrown away. Its gain was not measured. See journal/one-machine-cluster.md.
	watchStdin := flags.Bool("watch-stdin", false, "for tests: stop when standard input closes, and kill a node that is slow to stop")
	flags.MarkHidden("watch-stdin")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cfg.Dir, err = realDir(cfg.Dir); err != nil {
			return err
		}
		if err := recallFlags(flags, cfg.Dir); err != nil {
			return err
		}
		if err := checkNodeFlags(&node); err != nil {
			return err
		}
		flags.VisitAll(func(f *pflag.Flag) {
			if f.Changed && f.Name != "dir" && !f.Hidden {
				cfg.Flags[f.Name] = flagText(f)
			}
		})
		if cfg.Program, err = os.Executable(); err != nil {
			return err
		}
		setPath()
		cfg.Check = func() error { return daemon.Check(filepath.Dir(cfg.Program)) }
		cfg.Store = node.Store
		cfg.NodeArgs = nodeArgs(node)
		cfg.RouterArgs = routerArgs(node)
		cfg.Ready = func(info localcluster.Info) {
			fmt.Fprintf(cmd.ErrOrStderr(), "Torpor is up at %s, with a dashboard at /dashboard/. Ctrl-C stops it. In another shell:\n\n%s\n",
				info.Routers[0], nextSteps(cfg.Program, cfg.Dir))
		}

		// A closed terminal or pipe must not end this process before it has cleaned up.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
		ctx, giveUp := stopsignal.Notify(cmd.Context())
		cfg.GiveUp = giveUp
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		if !signal.Ignored(syscall.SIGHUP) { // Under nohup, SIGHUP must stay ignored.
			ctx, _ = signal.NotifyContext(ctx, syscall.SIGHUP)
		}
		if *watchStdin {
			cfg.Disposable = true
			go func() {
				io.Copy(io.Discard, os.Stdin)
				stop()
			}()
		}
		if cfg.Check() == nil { // If the check fails, Up reports that.
			if err := localcluster.EndEmptyRun(ctx, cfg); err != nil {
				return err
			}
			undo := prioritize(cfg.Dir, cfg.Log)
			defer undo()
		}
		return localcluster.Up(ctx, cfg)
	}
	return cmd
}

// nodeArgs turns the values of nodeFlags back into arguments for `torpor node`. It leaves --store to the cluster's layout.
func nodeArgs(node daemon.Config) []string {
	args := []string{
		"--workers", strconv.Itoa(node.Workers),
		"--node-memory", (*size)(&node.Memory).String(),
		"--node-cache", (*size)(&node.Cache).String(),
		"--checkpoint-every", node.CheckpointEvery.String(),
		"--cold-after", node.ColdAfter.String(),
	}
	for _, denied := range node.DenyEgress {
		args = append(args, "--deny-egress", denied)
	}
	if node.EgressRoots != "" {
		args = append(args, "--egress-roots", node.EgressRoots)
	}
	if !node.DirectReads {
		args = append(args, "--direct-reads=false")
	}
	if !node.ShareTemplates {
		args = append(args, "--share-templates=false")
	}
	if node.Hurry {
		args = append(args, "--hurry")
	}
	return append(args, routerArgs(node)...)
}

// routerArgs is nodeArgs for the values of routerFlags.
func routerArgs(node daemon.Config) []string {
	args := []string{"--lease", node.Lease.String()}
	if node.ColdStore != "" {
		args = append(args, "--cold-store", node.ColdStore)
	}
	for _, proxies := range node.TrustedProxies {
		args = append(args, "--trusted-proxies", proxies.String())
	}
	if !node.E2BBackground {
		args = append(args, "--e2b-background=false")
	}
	if node.TLSCert != "" {
		args = append(args, "--tls-cert", node.TLSCert, "--tls-key", node.TLSKey)
	}
	if node.Stall != 0 {
		args = append(args, "--stall", node.Stall.String())
	}
	return args
}

// nextSteps returns the commands for a user to try first. They never include the token, because the text may go to a log.
func nextSteps(program, dir string) string {
	const steps = "  eval \"$(%s env --dir %s)\"\n  %s actor create work\n  %[3]s actor shell work\n"
	return fmt.Sprintf(steps, torporWithRights(program), shellWord(dir), shellWord(program))
}

// torporWithRights returns the words with which the user's shell runs a program with this process's rights.
func torporWithRights(program string) string {
	if os.Getenv("SUDO_USER") != "" {
		return "sudo " + shellWord(program)
	}
	return shellWord(program)
}

// flagText returns a flag's value in a form that its Set accepts. A list's own String adds brackets, which Set would keep.
func flagText(f *pflag.Flag) string {
	if list, ok := f.Value.(pflag.SliceValue); ok {
		return strings.Join(list.GetSlice(), ",")
	}
	return f.Value.String()
}

// recallFlags gives each flag that was left out the value that it had in dir's last run.
func recallFlags(flags *pflag.FlagSet, dir string) error {
	last, err := localcluster.LastFlags(dir)
	for name, value := range last {
		if f := flags.Lookup(name); f != nil && !f.Changed {
			err = errors.Join(err, flags.Set(name, value))
		}
	}
	return err
}
