package daemon

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

func TestANodeStandsBackOnlyForAFaultOfItsOwn(t *testing.T) {
	type witness func(context.Context, peer.Reach) (bool, error)
	var (
		reaches witness = func(context.Context, peer.Reach) (bool, error) { return true, nil }
		fails   witness = func(context.Context, peer.Reach) (bool, error) { return false, nil }
		silent  witness = func(ctx context.Context, _ peer.Reach) (bool, error) { return false, wait.Sleep(ctx, time.Hour) }
		// This one answers at once, unless it must wait for the store.
		stuck witness = func(ctx context.Context, what peer.Reach) (bool, error) {
			if what.Store {
				return silent(ctx, what)
			}
			return true, nil
		}
	)
	nothing := peer.Reach{}
	store, registry := peer.Reach{Store: true}, peer.Reach{Registry: true}
	for name, c := range map[string]struct {
		lost, still peer.Reach // still is what the node fails to reach once a witness has answered.
		witnesses   []witness
		want        node.CutOff
	}{
		"all is well":                        {nothing, nothing, []witness{reaches}, node.CutOff{}},
		"it has lost the store":              {store, store, []witness{silent, fails, reaches}, node.CutOff{Store: true}},
		"it has lost the registry":           {registry, registry, []witness{reaches}, node.CutOff{Registry: true}},
		"it has lost the other nodes":        {nothing, nothing, []witness{silent, silent}, node.CutOff{Nodes: true}},
		"it has lost those and the store":    {store, store, []witness{silent}, node.CutOff{Nodes: true, Store: true}},
		"one other node is frozen":           {nothing, nothing, []witness{silent, fails}, node.CutOff{}},
		"the store is down for all":          {store, store, []witness{fails, fails}, node.CutOff{}},
		"the store has just frozen for all":  {store, store, []witness{stuck, stuck}, node.CutOff{}},
		"the registry is down for all":       {registry, registry, []witness{fails, silent}, node.CutOff{}},
		"the store was only slow":            {store, nothing, []witness{reaches}, node.CutOff{}},
		"it is the only node, with no store": {store, store, nil, node.CutOff{}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				lost := c.lost
				w := reachWatch{
					witnessWait: time.Second,
					witnesses: func() (nodes []actor.Node) {
						for i := range c.witnesses {
							nodes = append(nodes, actor.Node{Workers: i})
						}
						return nodes
					},
					ask: func(ctx context.Context, n actor.Node, what peer.Reach) (bool, error) {
						return c.witnesses[n.Workers](ctx, what)
					},
					lost: func(context.Context) peer.Reach {
						defer func() { lost = c.still }()
						return lost
					},
				}
				if got := w.look(t.Context()); got != c.want {
					t.Errorf("got %+v, want %+v", got, c.want)
				}
			})
		})
	}
}
