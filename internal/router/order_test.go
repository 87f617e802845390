package router

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// The network keeps an attempt until its router has given it up, and a later request has been delivered.
func TestALateAttemptOvertakesNothing(t *testing.T) {
	for name, sleeps := range map[string]bool{"under the same fence": false, "under a later fence": true} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, 2, 1)
			a := g.create("a")
			g.want(g.do(1, resume(a, "node-0")), "")
			g.want(g.do(0, call(a, "1", "/hold")), "1")

			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			arrive := make(chan func() error, 1)
			g.meddle.Store(new(func(_ context.Context, n peer.Node, late *peer.Attempt, _ func(peer.Event) error) error {
				g.meddle.Store(nil)
				arrive <- func() error { return n.Serve(t.Context(), late, func(peer.Event) error { return nil }) }
				leave()
				return errors.New("connection reset")
			}))
			req := call(a, "2", "/")
			req.Arrived = time.Now()
			if err := g.routers[0].Do(ctx, req, func(peer.Event) error { return nil }); err == nil {
				t.Fatal("a lost attempt was answered")
			}

			g.want(g.do(0, call(a, "3", "/")), "1 3")
			if sleeps { // the mailbox then forgets what it has had from router 0
				g.want(g.do(1, pause(a)), "")
				g.want(g.do(1, resume(a, "node-0")), "")
			}
			if err := (<-arrive)(); err == nil {
				t.Error("the late attempt was answered")
			}
			g.want(g.do(0, call(a, "4", "/")), "1 3 4")
		})
	}
}

func TestRequestsAreDeliveredOneAtATime(t *testing.T) {
	g := newRig(t, 1, 1)
	a := g.create("a")
	first := g.start(0, call(a, "1", "/block"))
	second := g.start(0, call(a, "2", "/"))
	g.await(func() bool { return g.record(a).Seq >= 1 })
	g.wantHeld("the second request", second)
	close(g.proceed)
	g.want(<-first, "1")
	g.want(<-second, "1 2")
}

// Router 0 has to keep a call back, behind a request of another kind. Router 1 then gets a later call.
func TestRequestsKeepTheirOrderAcrossRouters(t *testing.T) {
	save := &Request{ID: "a", Kind: peer.Fork, Wait: time.Minute}
	save.ForkTargets.SaveOnly = true
	for _, between := range []*Request{save, pause("a"), resume("a", "")} {
		t.Run(between.Kind.String(), func(t *testing.T) {
			g := newRig(t, 2, 1, func(c *node.Config) { c.ReservationWait = time.Minute })
			for _, r := range g.routers { // A move would give the calls a new mailbox.
				r.SetNodes(slices.DeleteFunc(slices.Clone(r.Nodes()), func(n actor.Node) bool { return n.Node != "node-0" }))
			}
			a := g.create("a")
			var known sync.Map // A request may be queued twice: once as a reservation.
			g.meddle.Store(new(func(ctx context.Context, n peer.Node, at *peer.Attempt, emit func(peer.Event) error) error {
				return n.Serve(ctx, at, func(e peer.Event) error {
					if e.Stage == peer.Queued {
						known.Store([2]uint64{at.Router, at.Counter}, true)
					}
					return emit(e)
				})
			}))
			var results []<-chan result
			for i, req := range []*Request{call(a, "slow", "/block"), between, call(a, "1", "/"), call(a, "2", "/"), call(a, "3", "/")} {
				results = append(results, g.start(i/4, req))
				g.await(func() bool { return len(maps.Collect(known.Range)) > i })
			}
			close(g.proceed)
			g.want(<-results[4], "slow 1 2 3")
			for _, done := range results[:4] {
				g.want(<-done, "")
			}
		})
	}
}

// Both calls are known to the old node when the move begins. The move's wake is then slower than router 1.
func TestRequestsKeepTheirOrderThroughAMove(t *testing.T) {
	t.Parallel()
	g := newRig(t, 2, 1)
	a := g.create("a")
	g.want(g.do(0, resume(a, "node-0")), "")
	var known sync.Map
	passed := make(chan struct{})
	g.meddle.Store(new(func(ctx context.Context, n peer.Node, at *peer.Attempt, emit func(peer.Event) error) error {
		if at.Kind == peer.Resume {
			select {
			case <-passed:
			case <-time.After(5 * time.Second):
			}
		}
		return n.Serve(ctx, at, func(e peer.Event) error {
			if e.Stage == peer.Queued {
				known.Store([2]uint64{at.Router, at.Counter}, true)
			}
			return emit(e)
		})
	}))
	var results []<-chan result
	for i, req := range []*Request{call(a, "slow", "/block"), resume(a, "node-1"), call(a, "1", "/"), call(a, "2", "/")} {
		results = append(results, g.start(i/3, req))
		g.await(func() bool { return len(maps.Collect(known.Range)) > i })
	}
	close(g.proceed)
	last := <-results[3]
	close(passed)
	g.want(last, "")
	for _, done := range results[:3] {
		g.want(<-done, "")
	}
	var err error
	if last.body != "slow 1 2" {
		err = errors.New("the later call found that the guest had run: " + last.body)
	}
	knownbug.Expect(t, "COR-2", err)
}
