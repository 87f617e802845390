package router

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// oneRecord is a router's registry that has one record. Without one, it never answers.
type oneRecord struct {
	Registry
	rec *actor.Record
}

func (r oneRecord) Get(ctx context.Context, _ actor.ID) (actor.Record, bool, error) {
	if r.rec == nil {
		<-ctx.Done()
		return actor.Record{}, false, ctx.Err()
	}
	return *r.rec, true, nil
}

// silentNode emits some events, and then says no more. It does not even notice when its router gives up.
type silentNode struct {
	peer.Node
	events []peer.Event
	until  <-chan struct{}
}

func (n silentNode) Serve(_ context.Context, _ *peer.Attempt, emit func(peer.Event) error) error {
	for _, e := range n.events {
		_ = emit(e)
	}
	<-n.until
	return context.Canceled
}

// stuckRegistry is a node's registry that never answers, so the node is stuck in the middle of a wake.
type stuckRegistry struct{ node.Registry }

func (stuckRegistry) TemplateOf(ctx context.Context, _ actor.Record) (actor.Template, error) {
	<-ctx.Done()
	return actor.Template{}, ctx.Err()
}

// Promise 5, on a clock that stands still while anything can run. So the times are exact, however slow the machine is.
func TestARefusalWaitsForNothing(t *testing.T) {
	self := actor.Node{Holder: actor.Holder{Node: "node", Boot: 1}, Workers: 1}
	asleep := &actor.Record{ID: "a", UID: actor.UID{1}, Revision: 1}
	held := new(ownership.Activate(*asleep, self.Holder).Record)
	log := slog.New(slog.DiscardHandler)
	silent := func(events ...peer.Event) func(*testing.T) peer.Node {
		return func(t *testing.T) peer.Node { return silentNode{events: events, until: t.Context().Done()} }
	}
	stuck := func(t *testing.T) peer.Node {
		n := node.New(node.Config{Self: self.Holder, Registry: stuckRegistry{}, Runtime: new(nodetest.Runtime),
			Workers: 1, Memory: 1 << 30, CheckpointEvery: time.Hour, Metrics: metrics.New(), Log: log})
		t.Cleanup(func() { _ = n.Close(t.Context(), 0) }) // that context has ended, so it gives up at once
		return n
	}

	for name, c := range map[string]struct {
		rec  *actor.Record
		node func(*testing.T) peer.Node
		want actor.Code
	}{
		"a silent registry":        {nil, silent(), actor.NotDelivered},
		"a silent node":            {held, silent(), actor.Unconfirmed},
		"a node that falls silent": {held, silent(peer.Event{Stage: peer.Queued}), actor.Unconfirmed},
		"a wake that is stuck":     {asleep, stuck, actor.NotDelivered},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := c.node(t)
				r := New(Config{Self: self.Holder, Registry: oneRecord{rec: c.rec}, Lease: 5 * time.Second, Metrics: metrics.New(), Log: log,
					Reach:    func(actor.Node) peer.Node { return n },
					Machines: func(actor.UID) []string { return nil }})
				r.SetNodes([]actor.Node{self})

				req := call("a", "1", "/")
				req.Arrived = time.Now()
				req.Wait = 3 * time.Second
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				err := r.Do(ctx, req, func(peer.Event) error { return nil })
				took := time.Since(req.Arrived)
				if actor.CodeOf(err) != c.want || took < req.Wait || took > req.Wait+time.Second/2 {
					t.Errorf("got %v after %v; want %s within half of the second that is allowed", err, took, c.want)
				}
			})
		})
	}
}

// slowDeliveries is a node's registry that holds up each step that spends an id.
type slowDeliveries struct {
	node.Registry
	begun, proceed chan struct{}
}

func (r slowDeliveries) Apply(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error) {
	if s.Add != nil {
		r.begun <- struct{}{}
		<-r.proceed
	}
	return r.Registry.Apply(ctx, s)
}

// not_delivered says that the request never will be, so a request whose id may yet be spent cannot get it.
func TestARequestThatIsBeingDeliveredIsNotRefused(t *testing.T) {
	slow := slowDeliveries{begun: make(chan struct{}, 1), proceed: make(chan struct{})}
	g := newRig(t, 1, 1, func(cfg *node.Config) {
		slow.Registry = cfg.Registry
		cfg.Registry = slow
	})
	proceed := sync.OnceFunc(func() { close(slow.proceed) })
	defer proceed()
	a := g.create("a")
	var res result
	// On a slow machine the wait may end before the delivery begins. Such a refusal is right, and shows nothing.
	g.await(func() bool {
		req := call(a, "1", "/")
		req.Wait = time.Second
		res = g.do(0, req)
		return len(slow.begun) > 0
	})
	g.wantError(res, actor.Unconfirmed)
	proceed()
	g.want(g.do(0, pause(a)), "")
	if seq := g.record(a).Seq; seq != 1 {
		t.Errorf("%d requests were delivered, want 1", seq)
	}
}
