//go:build linux

package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/daemon"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/support/systemd"
)

func init() { register("", registryCommand) }

func registryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "registry --name NAME --dir DIR --members NAME=HOST[:PORT],...",
		Short: "Run a member of the registry, which knows each actor's holder and newest checkpoint",
		Args:  takes(0),
	}
	role := roleFlags(cmd)
	members := cmd.Flags().StringToString("members", nil,
		fmt.Sprintf("every member, this one too, as `NAME=HOST[:PORT]`; each uses PORT (default %d) and the next", registryPort))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		own, ok := (*members)[role.name]
		if !ok {
			return fmt.Errorf("--members must list every member, and this one by its --name, such as %s=10.0.0.1,b=10.0.0.2,c=10.0.0.3", role.name)
		}
		peers, err := peerAddrs(*members)
		if err != nil {
			return err
		}
		if err := role.begin(); err != nil {
			return err
		}
		witness := daemon.Witness{Dir: role.dir, Keys: role.keys, Log: role.log}
		m, err := server.Start(cmd.Context(), server.Config{
			Name:       role.name,
			Dir:        role.dir,
			OwnsDir:    true,
			Keys:       role.keys,
			Log:        role.log,
			Listen:     withPort(own, registryPort),
			Addr:       withPort(own, registryPort),
			PeerListen: peers[role.name],
			Peers:      peers,
			ReadStore:  witness.ReadStore,
			ReportLost: lossReporter(role.keys, role.log),
		})
		if err != nil {
			return unlessStopped(cmd, err)
		}
		systemd.Ready()
		go keepRoster(cmd.Context(), m.Addr(), witness)
		select {
		case <-cmd.Context().Done():
		case <-m.Done():
		}
		return m.Close()
	}
	return cmd
}

// keepRoster keeps the list of store servers in a member's folder until ctx ends.
func keepRoster(ctx context.Context, addr string, w daemon.Witness) {
	// A client stops working once the registry has been rebuilt, so each round makes a new one.
	for ctx.Err() == nil {
		err := keepRosterUntilReplaced(ctx, addr, w)
		if err != nil && ctx.Err() == nil {
			w.Log.Debug("cannot follow the list of store servers", "error", err)
		}
		time.Sleep(time.Second)
	}
}

func keepRosterUntilReplaced(ctx context.Context, addr string, w daemon.Witness) error {
	reg, err := registry.Connect(ctx, []string{addr}, w.Keys, "", nil)
	if err != nil {
		return err
	}
	defer reg.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err = w.KeepRoster(ctx, reg, func(err error) { w.Log.Error("nodes will refuse this registry", "reason", err) })
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-reg.Replaced():
	}
	return nil
}

// lossReporter returns the function that a member calls when it finds that the end of its log is lost. The function raises the
// rollback counts of the actors that this may affect.
func lossReporter(keys *trust.Keys, log *slog.Logger) func(context.Context, string, [][]byte) error {
	return func(ctx context.Context, addr string, lost [][]byte) error {
		reg, err := registry.Connect(ctx, []string{addr}, keys, "", nil)
		if err != nil {
			return err
		}
		defer reg.Close()
		ids, err := reg.ReportLost(ctx, lost)
		if len(ids) > 0 {
			log.Error("these actors may have lost requests with the end of this member's log, so their rollbacks have risen", "actors", ids)
		}
		return err
	}
}

// peerAddrs returns the addresses at which members talk to each other: one port above their clients'.
func peerAddrs(members map[string]string) (map[string]string, error) {
	peers := map[string]string{}
	for name, addr := range members {
		host, text, _ := net.SplitHostPort(withPort(addr, registryPort))
		port, err := strconv.ParseUint(text, 10, 16)
		if err != nil || host == "" || port == 0 {
			return nil, fmt.Errorf("--members gives %q for %s: write HOST or HOST:PORT", addr, name)
		}
		peers[name] = net.JoinHostPort(host, strconv.FormatUint(port+1, 10))
	}
	return peers, nil
}
