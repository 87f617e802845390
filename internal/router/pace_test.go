package router

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// slowRuntime is that of a slow machine.
type slowRuntime struct{ node.Runtime }

func (s slowRuntime) Start(ctx context.Context, rec actor.Record, t actor.Template, gate node.Gate) (node.Instance, error) {
	time.Sleep(100 * time.Millisecond)
	return s.Runtime.Start(ctx, rec, t, gate)
}

func TestASlowNodeKeepsTheActorsInItsRAMAndGetsNoOthers(t *testing.T) {
	t.Parallel()
	g := newRig(t, 2, 32, func(c *node.Config) {
		c.Memory = 1 << 30
		if c.Self.Node == "node-0" {
			c.Runtime = slowRuntime{c.Runtime}
		}
	})
	kept := g.create("kept")
	resumeOn := func(name string) {
		g.want(g.do(0, &Request{ID: kept, Kind: peer.Resume, Node: name, Wait: time.Minute}), "")
	}
	for _, name := range []string{"node-0", "node-1"} {
		for i := range 24 { // Each node learns its pace from these restores, and the router hears mostly of the second.
			resumeOn(name)
			g.want(g.do(0, call(kept, fmt.Sprint(name, i), "/")), "")
			g.want(g.do(0, &Request{ID: kept, Kind: peer.Pause, Drop: &peer.Drop{Disk: true}, Wait: time.Minute}), "")
			if name == "node-0" && i == 18 {
				break
			}
		}
	}
	resumeOn("node-0")
	g.want(g.do(0, pause(kept)), "")
	g.want(g.do(0, call(kept, "cheap", "/")), "", peer.HeaderNode, "node-0", peer.HeaderWokeFrom, "memory")

	// A node may have to take an attempt that has no limit, such as after the other was slow to find a worker.
	declined := 0
	watch := func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		err := n.Serve(ctx, a, func(e peer.Event) error {
			if a.PaceLimit > 0 && e.Header.Get(peer.HeaderNode) == "node-0" {
				t.Errorf("the slow node woke %s", a.Record.ID)
			}
			return emit(e)
		})
		if back, ok := err.(*peer.TurnedBack); ok && back.Pace > 0 {
			declined++
		}
		return err
	}
	g.meddle.Store(&watch)
	for i := range 28 {
		g.want(g.do(0, call(g.create(actor.ID(fmt.Sprint("new-", i))), "k", "/")), "k")
	}
	if declined == 0 {
		t.Error("the slow node declined nothing")
	}
}

func TestANodeWithFreeWorkersAndNoFreeCoreDeclines(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 32, func(c *node.Config) {
		c.Memory = 1 << 40
		c.Cores = 1
	})
	// The next attempt takes the limit, and the latest leaves its pace.
	var pace, limit atomic.Int64
	var declined atomic.Bool
	watch := func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		a.PaceLimit = time.Duration(limit.Swap(0))
		err := n.Serve(ctx, a, func(e peer.Event) error {
			if e.Stage == peer.Queued {
				pace.Store(int64(e.Pace))
			}
			return emit(e)
		})
		if back, ok := err.(*peer.TurnedBack); ok && back.Pace > 0 {
			declined.Store(true)
		}
		return err
	}
	g.meddle.Store(&watch)
	learner := g.create("learner")
	for i := range 18 {
		g.want(g.do(0, call(learner, fmt.Sprint(i), "/")), "")
		g.want(g.do(0, &Request{ID: learner, Kind: peer.Pause, Drop: &peer.Drop{Disk: true}, Wait: time.Minute}), "")
	}
	// A boot does not change what the node has learned.
	g.want(g.do(0, call(g.create("first"), "k", "/")), "k")
	alone := pace.Load()
	declines := func(id actor.ID) bool {
		limit.Store(4 * alone)
		g.want(g.do(0, call(g.create(id), "k", "/")), "k")
		return declined.Load()
	}
	if alone == 0 || declines("second") {
		t.Fatalf("a node with idle guests and a pace of %d declined", alone)
	}
	for i := range 24 {
		req := call(g.create(actor.ID(fmt.Sprint("busy-", i))), "k", "/block")
		delivered := make(chan struct{})
		req.OnDelivery = func() { close(delivered) }
		done := g.start(0, req)
		defer func() { <-done }()
		<-delivered
	}
	defer close(g.proceed)
	if !declines("third") {
		t.Error("a node with one core took a wake beside 24 busy guests")
	}
}
