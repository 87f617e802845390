package daemon

import (
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// watchersPerNode is how many nodes keep a lifeline to each node. With two, one of them may die together with it.
// Both must agree that it is silent.
const watchersPerNode = 2

// lifelines watches a few other nodes, and ends the lease of one whose process has died, or that they agree is silent.
// Its actors then need not wait for that lease to run out.
type lifelines struct {
	daemon *daemon
	dialer *peer.Dialer
	// watched has, for each watched node, the function that ends the watch.
	watched map[actor.Holder]context.CancelFunc
}

// setNodes is given the live nodes, sorted by name, by one goroutine at a time. The watches that it starts end with ctx.
func (l *lifelines) setNodes(ctx context.Context, nodes []actor.Node) {
	wanted := nodesToWatch(l.daemon.Name, nodes)
	for holder, stop := range l.watched {
		if !slices.ContainsFunc(wanted, func(n actor.Node) bool { return n.Holder == holder }) {
			stop()
			delete(l.watched, holder)
		}
	}
	for _, n := range wanted {
		if l.watched[n.Holder] == nil {
			watching, stop := context.WithCancel(ctx)
			l.watched[n.Holder] = stop
			go l.watch(watching, n)
		}
	}
}

// watch ends a node's lease if its process dies before ctx ends, and accuses the node if it falls silent.
func (l *lifelines) watch(ctx context.Context, n actor.Node) {
	suspect := func(silence context.Context) {
		if ended, _ := l.daemon.session.Suspect(silence, n.Holder); ended { // If this fails, the lease runs out.
			l.daemon.Log.Warn("a node is silent to its watchers and to the registry, so its lease is ended now", "node", n.Node)
		}
	}
	for l.dialer.AwaitDeath(ctx, n.Addr, suspect) == nil {
		l.daemon.Log.Info("a node's process has ended, so its lease is ended now", "node", n.Node)
		_ = l.daemon.registry.Nodes().EndLease(ctx, n.Holder) // If this fails, the lease runs out.
	}
}

// nodesToWatch returns the nodes that come next after self by name, where the first comes after the last.
func nodesToWatch(self string, sorted []actor.Node) []actor.Node {
	var before, after []actor.Node
	for _, n := range sorted {
		if n.Node < self && len(before) < watchersPerNode {
			before = append(before, n)
		}
		if n.Node > self && len(after) < watchersPerNode {
			after = append(after, n)
		}
	}
	next := append(after, before...)
	return next[:min(len(next), watchersPerNode)]
}
