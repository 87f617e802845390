package router

import (
	"context"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// releasedByADrain returns an actor with a hold of an hour that node-0 has released, and has not had resumed.
// It is as if that node had died between the two steps of its drain. rec is the record that the release left.
func releasedByADrain(t *testing.T) (g *rig, rec actor.Record) {
	t.Parallel()
	g = newRig(t, 2, 1, roomy)
	id := g.create("a")
	g.want(g.do(1, resume(id, "node-0")), "")
	g.want(g.do(1, call(id, "1", "/hold")), "1")
	g.drain(0)
	g.awaitDrained()
	return g, g.record(id)
}

// wantHold checks that an actor is awake under a hold. A move carries nothing else along, so it shows that.
func (g *rig) wantHold(id actor.ID) {
	g.Helper()
	if !g.record(id).Held() {
		g.Fatal("the actor is asleep in the middle of its hold")
	}
	g.check(g.routers[1].Drain(g.Context(), "node-0", peer.Drain{Undo: true}, false))
	for _, to := range []string{"node-1", "node-0"} {
		g.want(g.do(1, resume(id, to)), "")
	}
	if !g.record(id).Unsaved {
		g.Error("the actor has lost its hold")
	}
}

func TestAHoldOutlivesANodeThatDiesInTheMiddleOfItsDrain(t *testing.T) {
	g, rec := releasedByADrain(t)
	timers := g.timers(rec.ID)
	if len(timers) != 1 || time.Until(timers[0].At) > actor.WakeCheck {
		t.Fatalf("nothing will wake the actor soon: it has the timers %+v", timers)
	}
	g.check(g.routers[1].BringBack(t.Context(), rec, timers[0].Away))
	g.wantHold(rec.ID)
}

func TestARequestThatWakesAnActorGoesOnWithItsHold(t *testing.T) {
	g, rec := releasedByADrain(t)
	g.want(g.do(1, call(rec.ID, "2", "/")), "1 2")
	g.wantHold(rec.ID)
}

func TestAHoldOutlivesANodeThatDiesAsItWakesTheActor(t *testing.T) {
	g, rec := releasedByADrain(t)
	doomed := actor.Node{Holder: actor.Holder{Node: "doomed", Boot: 1}}
	reg := g.etcd.Connect(t)
	session, err := reg.Nodes().Join(t.Context(), doomed, time.Hour)
	g.check(err)
	_, _, err = reg.Steps().Apply(t.Context(), ownership.Activate(rec, doomed.Holder))
	g.check(err)
	g.check(session.Leave(t.Context()))

	g.check(g.routers[1].HandOver(t.Context(), rec))
	g.wantHold(rec.ID)
}

func TestAPauseBetweenTheTwoStepsOfADrainEndsTheHold(t *testing.T) {
	g, rec := releasedByADrain(t)
	g.want(g.do(1, pause(rec.ID)), "")
	g.check(g.routers[0].HandOver(t.Context(), rec))
	if now := g.record(rec.ID); now.Fence != rec.Fence {
		t.Fatalf("the actor was paused, and has been woken with no request: %+v", now)
	}
	g.want(g.do(1, resume(rec.ID, "node-1")), "")
	if g.record(rec.ID).Unsaved {
		t.Error("the next wake goes on with the hold that the pause ended")
	}
}

func TestAnActorWhoseMoveIsRefusedGoesOnWithItsHold(t *testing.T) {
	t.Parallel()
	g := newRig(t, 2, 1, roomy)
	id := g.create("a")
	g.want(g.do(1, resume(id, "node-0")), "")
	g.want(g.do(1, call(id, "1", "/hold")), "1")
	g.meddle.Store(new(func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		if a.Kind == peer.Resume && !a.ForHold {
			return actor.Errorf(actor.NotDelivered, "there is no room")
		}
		return n.Serve(ctx, a, emit)
	}))
	g.wantError(g.do(1, resume(id, "node-1")), actor.NotDelivered)
	g.await(func() bool { return g.record(id).Held() })
	g.meddle.Store(nil)
	g.wantHold(id)
}

// wantNoHold checks that nothing wakes an actor for a hold, and that its next wake has none.
func (g *rig) wantNoHold(released actor.Record) {
	g.Helper()
	before := g.record(released.ID)
	g.check(g.routers[0].HandOver(g.Context(), released))
	if now := g.record(released.ID); now.Fence != before.Fence || !now.Hold.IsZero() {
		g.Fatalf("the hold has not ended: %+v", now)
	}
}

func TestWhatEndsTheHoldInARecord(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*rig, actor.Record){
		"a reboot": func(g *rig, rec actor.Record) { g.want(g.do(1, reboot(rec.ID, "r")), "") },
		"a crash": func(g *rig, rec actor.Record) {
			g.wantError(g.do(1, call(rec.ID, "2", "/crash")), actor.Interrupted)
			g.await(func() bool { return !g.record(rec.ID).Held() })
		},
		"a deletion": func(g *rig, rec actor.Record) {
			g.check(g.routers[1].Delete(g.Context(), rec.ID))
			g.create(rec.ID)
		},
		"a stop of the cluster": func(g *rig, rec actor.Record) { g.check(g.routers[0].EndHold(g.Context(), rec)) },
	} {
		t.Run(name, func(t *testing.T) {
			g, rec := releasedByADrain(t)
			end(g, rec)
			g.wantNoHold(rec)
		})
	}
}

func TestAForkLeavesTheHoldWithItsSource(t *testing.T) {
	g, rec := releasedByADrain(t)
	_, err := g.fork(1, rec.ID, "f")
	g.check(err)
	if fork := g.record("f"); !fork.Hold.IsZero() || len(g.timers("f")) != 0 {
		t.Errorf("the fork would be woken with no request: %+v", fork)
	}
	g.check(g.routers[0].HandOver(t.Context(), rec))
	g.wantHold(rec.ID)
}
