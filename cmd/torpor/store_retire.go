//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/service/upkeep"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

func init() { register("store", storeRetireCommand) }

func storeRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire NAME (--dir DIR | --join HOST[:PORT])",
		Short: "Move a store server's packs to the others, and then remove it from the cluster",
		Long: "Move a store server's packs to the others, and then remove it from the cluster.\n" +
			"The server may be down for good. The nodes do the moving, and go on if this command is stopped.",
		Args: takes(1),
	}
	access := directAccessFlags(cmd)
	// --cancel keeps a retiring server, and spares the copying that is left. It is off because it reverses the command. Turn it on
	// after retiring the wrong server. Its gain was not measured. See journal/repair.md.
	cancel := cmd.Flags().Bool("cancel", false, "keep a server that has begun to retire")
	// --accept-loss lets a server go without proof that its packs have other copies. It is off because it can drop a last copy.
	// Turn it on only when that disk is gone for good. Its gain was not measured. See journal/bugs/STO-11.md.
	acceptLoss := cmd.Flags().Bool("accept-loss", false, "remove a server with no proof, though its disk may have the last copy of a pack")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx := cmd.Context()
		name := args[0]
		reg, err := access.connectAsPeer(cmd)
		if err != nil {
			return err
		}
		defer reg.Close()
		cluster := upkeep.Cluster{Registry: reg, Keys: access.keys, Tell: newsTo(cmd.ErrOrStderr())}
		if *cancel {
			return cancelRetirement(ctx, cluster, name, *acceptLoss)
		}
		if err := cluster.BeginRetirement(ctx, name); err != nil {
			return err
		}
		if err := finishRetirement(ctx, cluster, name, *acceptLoss); err != nil {
			return err
		}
		if wantsJSON(cmd) {
			return printJSON(cmd, map[string]string{"retired": name})
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is retired, and may be stopped. Take its line out of the join file\n", name)
		return err
	}
	return cmd
}

// cancelRetirement keeps a retiring server.
func cancelRetirement(ctx context.Context, c upkeep.Cluster, name string, acceptLoss bool) error {
	unmark := func() error { return c.Registry.Stores().MarkRetiring(ctx, name, false, replica.Copies) }
	if acceptLoss {
		return unmark()
	}
	servers, err := c.Registry.Stores().List(ctx)
	if err != nil {
		return err
	}
	st := replica.New(c.Keys, "", newLog())
	defer st.Close()
	st.SetServers(servers)
	err = st.Reinstate(ctx, name, unmark)
	if errors.Is(err, replica.ErrNotTold) {
		return fmt.Errorf("%w. Start the servers that are down, and run this again. With --accept-loss it does without them", err)
	}
	return err
}

// finishRetirement removes a retiring server, once it is not needed.
func finishRetirement(ctx context.Context, c upkeep.Cluster, name string, acceptLoss bool) error {
	servers, err := c.Registry.Stores().List(ctx)
	if err != nil {
		return err
	}
	servers = slices.DeleteFunc(servers, func(s actor.StoreServer) bool { return s.Name != name })
	if len(servers) == 0 {
		return fmt.Errorf("%s is no longer retiring", name)
	}
	st := replica.New(c.Keys, "", newLog())
	defer st.Close()
	dialer := peer.NewDialer(registry.RecordCodec{}, c.Keys.TLS(), nodePatience)
	defer dialer.Close()
	watching, stop := context.WithCancel(ctx)
	defer stop()
	var addrs atomic.Pointer[map[string]string]
	noteNodes := func(nodes []actor.Node) {
		byName := map[string]string{}
		for _, n := range nodes {
			byName[n.Node] = n.Addr
		}
		addrs.Store(&byName)
	}
	if err := errors.Join(c.Registry.Stores().Watch(watching, st.SetServers), c.Registry.Nodes().Watch(watching, noteNodes)); err != nil {
		return err
	}
	census := &repair.Census{Store: st, Nodes: func() []string { return slices.Collect(maps.Keys(*addrs.Load())) }}
	census.Ask = func(ctx context.Context, node string, q actor.ShortageQuery) (actor.Shortage, error) {
		answer, err := peer.ShortageQuestion.Ask(ctx, dialer, (*addrs.Load())[node], q)
		if errors.Is(err, peer.ErrUnsent) { // The nodes' port need not be open to this machine.
			return census.Answer(ctx, q)
		}
		return answer, err
	}
	retirement := upkeep.Retirement{Cluster: c, Census: census, Servers: servers, AcceptLoss: acceptLoss}
	if err := retirement.Await(ctx); err != nil {
		return err
	}
	return c.Registry.Stores().Remove(ctx, servers[0])
}

// nodePatience is how long a node may be silent before the command gives its question up. It is the usual lease.
const nodePatience = 5 * time.Second

// newsTo returns a function that prints news, unless it was the last to be printed.
func newsTo(w io.Writer) func(string) {
	last := ""
	return func(news string) {
		if news != last {
			last = news
			fmt.Fprintln(w, news)
		}
	}
}
