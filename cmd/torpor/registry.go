package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/member"
	"github.com/torpor-dev/torpor/internal/store/roster"
	"github.com/torpor-dev/torpor/internal/systemd"
	"github.com/torpor-dev/torpor/internal/trust"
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
		m, err := member.Start(cmd.Context(), member.Config{
			Name: role.name, Dir: role.dir, Keys: role.keys, Log: role.log,
			Listen: withPort(own, registryPort), Addr: withPort(own, registryPort), PeerListen: peers[role.name], Peers: peers,
		})
		if err != nil {
			return unlessStopped(cmd, err)
		}
		systemd.Ready()
		go keepRoster(cmd.Context(), m.Addr(), role.dir, role.keys, role.log)
		select {
		case <-cmd.Context().Done():
		case <-m.Done():
		}
		return m.Close()
	}
	return cmd
}

// keepRoster keeps the list of store servers in a member's folder until ctx ends.
func keepRoster(ctx context.Context, addr, dir string, keys *trust.Keys, log *slog.Logger) {
	warn := func(err error) {
		if err != nil && ctx.Err() == nil {
			log.Warn("this member may not find the store if the registry is lost", "error", err)
		}
	}
	reg, err := registry.Connect(ctx, []string{addr}, keys, "", log)
	if err != nil {
		warn(err)
		return
	}
	defer reg.Close()
	warn(reg.WatchStores(ctx, func(servers []actor.StoreServer) { warn(roster.Save(dir, servers)) }))
	<-ctx.Done()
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
