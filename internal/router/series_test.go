package router

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// late has a request's first attempt wait on its way to the node, while its series is ended and meanwhile runs.
func (g *rig) late(req *Request, meanwhile func()) result {
	req.Series = actor.Series{Caller: "token", Name: actor.FirstSeries}
	var caught atomic.Bool
	arrived, goOn := make(chan struct{}), make(chan struct{})
	meddle := func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		if !caught.Swap(true) {
			close(arrived)
			<-goOn
		}
		return n.Serve(ctx, a, emit)
	}
	g.meddle.Store(&meddle)
	done := g.start(0, req)
	<-arrived
	g.check(g.registry.Series().End(g.Context(), req.Series))
	meanwhile()
	close(goOn)
	return <-done
}

// wantUnchanged checks that a late request is refused, and that the actor is neither woken, released nor rebooted for it.
func (g *rig) wantUnchanged(req *Request, meanwhile func()) {
	g.Helper()
	var before actor.Record
	res := g.late(req, func() {
		meanwhile()
		before = g.record(req.ID)
	})
	g.wantError(res, actor.Unconfirmed)
	if after := g.record(req.ID); after.Fence != before.Fence || after.Rollbacks != before.Rollbacks {
		g.Fatalf("the record went from %+v to %+v", before, after)
	}
}

func TestALatePauseEndsNoHold(t *testing.T) {
	for name, retried := range map[string]bool{"the client's retry has paused the actor": true, "the client has given up": false} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, 2, 1)
			a := g.create("a")
			g.want(g.do(1, call(a, "1", "/hold")), "1")
			g.wantUnchanged(pause(a), func() {
				if retried {
					g.want(g.do(1, pause(a)), "")
				}
				g.want(g.do(1, call(a, "2", "/hold")), "1 2")
			})
		})
	}
}

// A hold is in the record of an actor that sleeps in the middle of a move.
func TestALatePauseEndsNoHoldOfASleepingActor(t *testing.T) {
	g := newRig(t, 2, 1)
	a := g.create("a")
	g.want(g.do(1, call(a, "1", "/hold")), "1")
	g.wantUnchanged(pause(a), func() {
		rec := g.record(a)
		holder := g.routers[1].cfg.Reach(g.routers[1].nodes.live(rec.Holder).Node)
		move := &peer.Attempt{Kind: peer.Pause, Move: true, Record: rec, Wait: pause(a).Wait}
		g.check(holder.Serve(t.Context(), move, func(peer.Event) error { return nil }))
	})
	if g.record(a).Hold.IsZero() {
		t.Error("the hold has ended")
	}
}

func TestALateResumeWakesNoActor(t *testing.T) {
	for name, retried := range map[string]bool{"the client's retry has woken the actor": true, "the client has given up": false} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, 2, 1)
			a := g.create("a")
			g.wantUnchanged(resume(a, "node-1"), func() {
				if retried {
					g.want(g.do(1, resume(a, "node-1")), "")
				}
				g.want(g.do(1, pause(a)), "")
			})
		})
	}
}

func TestALateResumeMovesNoActor(t *testing.T) {
	g := newRig(t, 2, 1)
	a := g.create("a")
	g.want(g.do(1, resume(a, "node-1")), "")
	g.want(g.do(1, call(a, "1", "/hold")), "1")
	g.wantUnchanged(resume(a, "node-0"), func() {
		g.want(g.do(1, resume(a, "node-0")), "")
		g.want(g.do(1, resume(a, "node-1")), "")
	})
}

// The record has the id of only the last reboot.
func TestALateRebootDoesNotRunAgain(t *testing.T) {
	g := newRig(t, 2, 1)
	a := g.create("a")
	g.want(g.do(1, call(a, "1", "/hold")), "1")
	g.wantUnchanged(reboot(a, "first"), func() {
		g.want(g.do(1, reboot(a, "first")), "")
		g.want(g.do(1, reboot(a, "second")), "")
		g.want(g.do(1, call(a, "2", "/hold")), "")
	})
}

func TestAResumeThatExpectsAnotherCountWakesNoActor(t *testing.T) {
	g := newRig(t, 1, 1)
	a := g.create("a")
	req := resume(a, "")
	req.Expects, req.Rollbacks = true, 7
	g.wantError(g.do(0, req), actor.StateLost)
	if rec := g.record(a); rec.Fence != 0 {
		t.Errorf("the actor was woken: %+v", rec)
	}
}

func TestAForkOrSnapshotOfAnEndedSeriesMakesNothing(t *testing.T) {
	for name, awake := range map[string]bool{"its source is awake": true, "its source sleeps": false} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, 1, 1)
			a := g.create("a")
			g.want(g.do(0, call(a, "1", "/hold")), "1")
			if !awake {
				g.want(g.do(0, pause(a)), "")
			}
			series := actor.Series{Caller: "token", Name: actor.FirstSeries}
			inSeries := func(r *Request) { r.Series = series }
			_, err := g.fork(0, a, "in-time", inSeries)
			g.check(err)
			g.check(g.registry.Series().End(t.Context(), series))

			_, err = g.fork(0, a, "late", inSeries)
			g.wantError(result{err: err}, actor.Unconfirmed)
			g.wantNone("late")
			_, err = g.fork(0, a, "", inSeries, func(r *Request) { r.ForkTargets = actor.ForkTargets{Snapshot: "late"} })
			g.wantError(result{err: err}, actor.Unconfirmed)
			_, err = g.registry.Templates().Get(t.Context(), "late")
			g.wantError(result{err: err}, actor.NotFound)
			g.want(g.do(0, call(a, "2", "/")), "1 2", peer.HeaderRollbacks, "0")
		})
	}
}

func TestAnActorRefusesOnlyWhatWasSentBeforeItsCreation(t *testing.T) {
	g := newRig(t, 1, 1)
	created := g.record(g.create("a")).Revision
	keys := 0
	send := func(createdUpTo int64) result {
		keys++
		req := call("a", fmt.Sprint(keys), "/")
		req.CreatedUpTo = createdUpTo
		return g.do(0, req)
	}

	for range 2 { // The second round has a record that a node has written.
		g.wantError(send(created-1), actor.NotDelivered)
		for _, createdUpTo := range []int64{0, created, created + 1} {
			g.check(send(createdUpTo).err)
		}
		g.check(g.do(0, pause("a")).err)
	}
}

func TestARequestFindsItsActorThoughItsRouterRemembersAnEarlierOne(t *testing.T) {
	g := newRig(t, 2, 1)
	a := g.create("a")
	for _, key := range []string{"1", "2"} { // The second request leaves the router with a record that names a holder.
		g.check(g.do(0, call(a, key, "/hold")).err)
	}
	g.check(g.routers[1].Delete(g.Context(), a))
	req := call(g.create("a"), "3", "/")
	req.UID = g.record(a).UID
	g.want(g.do(0, req), "3")
}

// The attempt lies in a buffer until its client has been refused, and has made a later change, which alters nothing.
func TestALateChangeOfLimitsWithNoSeriesUndoesNoLaterOne(t *testing.T) {
	g := newRig(t, 2, 1, roomy)
	id := g.create("a")
	g.want(g.do(0, call(id, "1", "/hold")), "1")
	egress := func(hosts ...string) *Request {
		req := &Request{ID: id, Kind: peer.Limit, Wait: time.Minute}
		req.Limits = actor.LimitChange{To: actor.Limits{AllowEgress: hosts, SetsEgress: true}}
		return req
	}
	g.check(g.do(0, egress()).err)
	var arrive func() error
	keepBack := func(_ context.Context, n peer.Node, a *peer.Attempt, _ func(peer.Event) error) error {
		late := *a
		arrive = func() error { return n.Serve(t.Context(), &late, func(peer.Event) error { return nil }) }
		return actor.Errorf(actor.Unconfirmed, "the link is cut")
	}
	g.meddle.Store(&keepBack)
	g.wantError(g.do(0, egress("*")), actor.Unconfirmed)
	g.meddle.Store(nil)
	g.check(g.do(1, egress()).err)
	if err := arrive(); err == nil || len(g.record(id).Limits.AllowEgress) > 0 {
		t.Errorf("the late attempt gave %v, and the actor may reach %q", err, g.record(id).Limits.AllowEgress)
	}

	var together sync.WaitGroup
	for i := range 16 {
		together.Go(func() {
			if err := g.do(i%2, egress("*")).err; err != nil {
				t.Errorf("one of many changes at once got %v", err)
			}
		})
	}
	together.Wait()
}

// endsSeries ends a series just after the node has first found it current, as a client may while the node is frozen.
type endsSeries struct {
	node.Registry
	end func(actor.Series)
}

func (r endsSeries) CheckSeries(ctx context.Context, series actor.Series) error {
	err := r.Registry.CheckSeries(ctx, series)
	if series != (actor.Series{}) {
		r.end(series)
	}
	return err
}

func TestARebootThatWasGivenUpKeepsTheMemory(t *testing.T) {
	for _, state := range []string{"awake", "asleep"} {
		t.Run(state, func(t *testing.T) {
			var g *rig
			g = newRig(t, 1, 1, roomToStayAwake, func(cfg *node.Config) {
				cfg.Registry = endsSeries{cfg.Registry, func(s actor.Series) { _ = g.registry.Series().End(t.Context(), s) }}
			})
			a := g.create("a")
			g.want(g.do(0, call(a, "1", "/hold")), "1")
			if state == "asleep" {
				g.want(g.do(0, pause(a)), "")
			}
			req := reboot(a, "given-up")
			req.Series = actor.Series{Caller: "token", Name: actor.FirstSeries}
			g.wantError(g.do(0, req), actor.Unconfirmed)
			g.want(g.do(0, call(a, "2", "/")), "1 2", peer.HeaderRollbacks, "0")
			g.want(g.do(0, reboot(a, "given-up")), "", peer.HeaderRollbacks, "1")
		})
	}
}

// A stuckGuest is a guest whose cut does not end until the guest has been halted.
type stuckGuest struct {
	node.Instance
	cutting, halted *atomic.Bool
	rig             *rig
}

func (g stuckGuest) Cut() (node.Cut, error) {
	g.cutting.Store(true)
	g.rig.await(g.halted.Load)
	return g.Instance.Cut()
}

func (g stuckGuest) Halt() {
	g.Instance.Halt()
	g.halted.Store(true)
}

func TestARebootThatWasGivenUpNeitherHaltsAStuckGuestNorKeepsOutTheNext(t *testing.T) {
	t.Parallel()
	var g *rig
	var cutting, halted atomic.Bool
	g = newRig(t, 1, 1, func(cfg *node.Config) {
		cfg.Registry = endsSeries{cfg.Registry, func(s actor.Series) { _ = g.registry.Series().End(t.Context(), s) }}
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) { return stuckGuest{in, &cutting, &halted, g}, nil }}
	})
	durable := call(g.create("a"), "1", "/")
	durable.Durable = true
	answered := g.start(0, durable)
	g.await(cutting.Load)
	req := reboot("a", "given-up")
	req.Series = actor.Series{Caller: "token", Name: actor.FirstSeries}
	g.wantError(g.do(0, req), actor.Unconfirmed)
	if halted.Load() {
		t.Error("the guest was halted")
	}
	g.want(g.do(0, reboot("a", "given-up")), "", peer.HeaderRollbacks, "1")
	<-answered
}
