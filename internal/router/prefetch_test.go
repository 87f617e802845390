package router

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// sleepIn gives a new actor one request, and then pauses it with a drop.
func (g *rig) sleepIn(id actor.ID, drop peer.Drop) {
	g.want(g.do(0, call(g.create(id), "a", "/")), "a")
	req := pause(id)
	req.Drop = &drop
	g.want(g.do(0, req), "")
}

// stallMoves makes every move to a rung last until it is cancelled. The channel gets a value as each begins.
func (g *rig) stallMoves(to schedule.Rung) <-chan struct{} {
	began := make(chan struct{}, 100)
	g.runtime.BeforeMove = func(ctx context.Context, rung schedule.Rung) error {
		if rung == to {
			began <- struct{}{}
			<-ctx.Done()
		}
		return nil
	}
	return began
}

// filled returns a channel that gets a value for each fill that a node completes, and the tweak that arranges that.
func filled() (<-chan struct{}, func(*node.Config)) {
	done := make(chan struct{}, 100)
	return done, func(cfg *node.Config) {
		cfg.Passed = func(step string) {
			if step == "fill" {
				done <- struct{}{}
			}
		}
	}
}

func TestARequestFindsItsPrefetchFromAnyRouter(t *testing.T) {
	t.Parallel()
	done, tweak := filled()
	g := newRig(t, 3, 1, tweak)
	for i, drop := range []peer.Drop{{Disk: true}, {Park: true}} {
		id := actor.ID(fmt.Sprint("a", i))
		g.sleepIn(id, drop)
		before := g.record(id)
		g.check(g.routers[1].Prefetch(g.Context(), id))
		<-done
		if after := g.record(id); after.Held() || after.Epoch != before.Epoch || after.Fence != before.Fence {
			t.Errorf("a prefetch changed the record from %+v to %+v", before, after)
		}
		g.want(g.do(2, call(id, "b", "/")), "a b", peer.HeaderWokeFrom, "memory")
	}
}

func TestAPrefetchNeedsNoWorker(t *testing.T) {
	t.Parallel()
	done, tweak := filled()
	g := newRig(t, 1, 1, tweak)
	g.sleepIn("a", peer.Drop{Disk: true})
	blocked := g.start(0, call(g.create("busy"), "x", "/block"))
	g.await(func() bool { return g.record("busy").Seq == 1 })
	g.check(g.routers[0].Prefetch(g.Context(), "a"))
	<-done
	close(g.proceed)
	g.want(<-blocked, "x")
}

func TestARequestJoinsAPrefetchThatIsUnderWay(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1)
	began := g.stallMoves(schedule.Frozen)
	for from, drop := range map[string]peer.Drop{"remote": {Disk: true}, "disk": {Park: true}} {
		id := actor.ID(from)
		g.sleepIn(id, drop)
		g.check(g.routers[0].Prefetch(g.Context(), id))
		<-began
		starts := g.runtime.Starts.Load()
		g.want(g.do(0, call(id, "b", "/")), "a b", peer.HeaderWokeFrom, from)
		if g.runtime.Starts.Load() != starts {
			t.Error("the request started another guest")
		}
	}
}

func TestAPrefetchOfNothing(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1)
	g.wantError(result{err: g.routers[0].Prefetch(g.Context(), "nobody")}, actor.NotFound)
	g.check(g.routers[0].Prefetch(g.Context(), g.create("new")))
	g.want(g.do(0, call("new", "a", "/")), "a", peer.HeaderWokeFrom, "template")
}

func TestAPrefetchedGuestThatIsOutOfDateIsNotUsed(t *testing.T) {
	t.Parallel()
	done, tweak := filled()
	g := newRig(t, 2, 1, tweak)
	for _, r := range g.routers {
		reach := r.cfg.Reach
		r.cfg.Reach = func(to actor.Node) peer.Node { return deafToDrops{reach(to)} }
	}
	resumeOn := func(node string) {
		g.want(g.do(0, &Request{ID: "a", Kind: peer.Resume, Node: node, Wait: pause("a").Wait}), "")
	}
	g.create("a")
	resumeOn("node-0")
	g.want(g.do(0, pause("a")), "")
	g.check(g.routers[0].Prefetch(g.Context(), "a"))
	<-done
	resumeOn("node-1")
	g.want(g.do(0, call("a", "a", "/")), "a")
	resumeOn("node-0")
	g.want(g.do(0, call("a", "b", "/")), "a b")
}

// crowd makes a node whose RAM is short as soon as two actors sleep there, and has one of them go to sleep.
func crowd(t *testing.T, arrange func(*rig)) *rig {
	const size = 600 << 20
	g := newRig(t, 1, 2, func(cfg *node.Config) { cfg.Memory = size * 5 / 2 })
	g.runtime.Bytes = size
	arrange(g)
	g.want(g.do(0, call(g.create("a"), "a", "/")), "a")
	g.want(g.do(0, pause("a")), "")
	g.want(g.do(0, call(g.create("other"), "x", "/hold")), "x")
	return g
}

func TestARequestDoesNotWaitForALowering(t *testing.T) {
	t.Parallel()
	var began <-chan struct{}
	g := crowd(t, func(g *rig) { began = g.stallMoves(schedule.Compressed) })
	<-began
	g.want(g.do(0, call("a", "b", "/")), "a b", peer.HeaderWokeFrom, "memory")
}

func TestAGuestThatCannotBeParkedWakesFromPacks(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1)
	g.runtime.BeforeMove = func(context.Context, schedule.Rung) error { return errors.New("the disk is full") }
	g.sleepIn("a", peer.Drop{Park: true})
	g.want(g.do(0, call("a", "b", "/")), "a b", peer.HeaderWokeFrom, "remote", peer.HeaderRollbacks, "0")
}

// lateRestore is a runtime whose frozen guest is ready just as a halted one is started.
type lateRestore struct {
	node.Runtime
	began, halting chan struct{}
}

func (rt lateRestore) StartFrozen(ctx context.Context, rec actor.Record, t actor.Template) (node.Instance, error) {
	rt.began <- struct{}{}
	<-rt.halting
	return rt.Runtime.StartFrozen(ctx, rec, t)
}

func (rt lateRestore) StartHalted(ctx context.Context, rec actor.Record, t actor.Template) (node.Instance, error) {
	rt.halting <- struct{}{}
	time.Sleep(100 * time.Millisecond) // If the restore takes longer than this to end, the test passes and shows nothing.
	return rt.Runtime.StartHalted(ctx, rec, t)
}

func TestAPrefetchThatEndsDuringARebootLosesNoWrite(t *testing.T) {
	t.Parallel()
	began := make(chan struct{}, 100)
	var self actor.Holder
	g := newRig(t, 1, 1, func(cfg *node.Config) {
		self = cfg.Self
		cfg.Runtime = lateRestore{cfg.Runtime, began, make(chan struct{}, 100)}
	})
	g.sleepIn("a", peer.Drop{Disk: true})
	lateHint := peer.Prefetch{Record: g.record("a")}
	g.want(g.do(0, call("a", "b", "/")), "a b")
	drop := pause("a")
	drop.Drop = &peer.Drop{Disk: true}
	g.want(g.do(0, drop), "")

	// The node takes the old record for the latest, once it has forgotten the actor.
	router := g.routers[0]
	g.await(func() bool {
		g.check(router.sendHint(g.Context(), router.nodes.live(self).Node, lateHint))
		return len(began) > 0
	})
	g.want(g.do(0, reboot("a", "r")), "", peer.HeaderRollbacks, "1")
	g.want(g.do(0, call("a", "c", "/")), "a b c")
}

func TestADeletedActorLeavesEveryNodesRAM(t *testing.T) {
	t.Parallel()
	done, tweak := filled()
	g := newRig(t, 2, 1, tweak, func(cfg *node.Config) { cfg.Memory = 8 << 30 }) // It has room for a guest of unknown size.
	g.sleepIn("a", peer.Drop{Disk: true})
	rec := g.record("a")
	other := g.nodes[0]
	if rec.LastNode == "node-0" {
		other = g.nodes[1]
	}
	g.check(other.Prefetch(t.Context(), peer.Prefetch{Record: rec}))
	<-done
	rec, err := g.registry.Actors().Delete(t.Context(), "a")
	g.check(err)
	g.routers[0].Forget(t.Context(), rec)
	g.await(func() bool {
		load, _ := other.Load(t.Context())
		return load.Left == 0
	})
}
