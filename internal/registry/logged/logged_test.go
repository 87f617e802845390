package logged

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
)

func TestAHeldActorIsServedWithNoCallToTheRegistry(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	g.takeLog() // A change from a sound log calls for no read either.
	g.check(g.node.Close())
	a.apply(ownership.Hold(a.rec))
	a.deliver(1)
	<-g.node.NextRound()
	g.check(g.node.Confirm(g.ctx, a.rec))
	if got := g.node.Progress(a.rec.UID); got != progressOf(a.rec) || a.stored().Seq != 0 {
		t.Errorf("the node reports %+v, and the record has seq %d", got, a.stored().Seq)
	}
}

func TestNothingIsDeliveredOrConfirmedWithoutAQuorumOfTheLog(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	g.keepers.Keepers[0].Freeze()
	g.keepers.Keepers[1].Freeze()
	_, _, err := g.node.Apply(g.briefly(), a.delivery(1))
	g.wantError("a deliver", err, context.DeadlineExceeded)
	g.wantError("a confirm", g.node.Confirm(g.briefly(), a.rec), context.DeadlineExceeded)
}

func TestANodeWhoseRegistryIsReplacedConfirmsNothingThroughItsLog(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	g.node.Disown(kv.ErrReplaced)
	g.wantError("a confirm", g.node.Confirm(g.ctx, a.rec), kv.ErrReplaced)
}

// Each actor has a twin, whose steps all go to the registry.
func TestEveryEndLeavesWhatItWouldWithNoLog(t *testing.T) {
	g := newRig(t)
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		a := g.activate(actor.ID(fmt.Sprint("a", seed)))
		twin := g.activateThrough(g.node.Serving, actor.ID(fmt.Sprint("twin", seed)))
		both := func(step func(*held)) {
			step(a)
			step(twin)
		}
		for range random.IntN(10) {
			n := random.IntN(3)
			switch random.IntN(10) {
			case 0, 1, 2:
				both(func(a *held) { a.deliver(1 + n) })
			case 3, 4:
				both(func(a *held) {
					a.rec.Epoch += actor.Epoch(n)
					a.apply(ownership.Hold(a.rec))
				})
			case 5, 6:
				both(func(a *held) { a.commit(a.rec.Seq, n == 0) })
			case 7:
				both(func(a *held) { a.commit((a.rec.Settled+a.rec.Seq)/2, false) })
			case 8:
				g.takeLog()
			case 9:
				g.check(g.node.fallBack(g.ctx))
			}
		}
		if seed%4 == 0 {
			both(func(a *held) { a.apply(ownership.Abandon(a.rec)) })
		} else {
			both((*held).reap)
		}
		if got, want := a.verdictIn(g.other), twin.verdictIn(g.other); !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d:\n got %+v\nwant %+v", seed, got, want)
		}
		g.takeLog()
	}
}

func TestAHeldSleeperCountsARollbackOnlyIfItHasWorkedSinceItsCommit(t *testing.T) {
	g := newRig(t)
	saved := g.activate("saved")
	working := g.activate("working")
	for _, a := range []*held{saved, working} {
		a.deliver(1)
		a.commit(1, false)
	}
	working.apply(ownership.Hold(working.rec))
	for want, a := range []*held{saved, working} {
		a.reap()
		if v := a.verdictIn(g.other); v.rollbacks != uint64(want) || len(v.lost)+len(v.undone) > 0 {
			t.Errorf("%s: %+v, want %d rollbacks", a.rec.ID, v, want)
		}
	}
}

func TestAReapIgnoresTheEntriesOfAnEarlierIncarnation(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	a.deliver(2)
	a.apply(ownership.Abandon(a.rec))
	a.apply(ownership.Activate(a.rec, self))
	a.reap()
	a.wantUndone(1, 2)
}

func TestTheGateClosesBeforeTheHolderEndsAnIncarnation(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	// The step happens, and its answer is lost.
	cancelled, cancel := context.WithCancel(g.ctx)
	cancel()
	_, _, err := g.node.Apply(cancelled, ownership.Abandon(a.rec))
	g.wantError("the step", err, context.Canceled)
	_, _, err = g.other.Steps().Apply(g.ctx, ownership.Abandon(a.rec))
	g.check(err)
	g.wantError("a confirm", g.node.Confirm(g.ctx, a.rec), actor.ErrFenced)
}

func TestTheNodeKeepsNothingOfActorsThatItNoLongerHolds(t *testing.T) {
	g := newRig(t)
	released := g.activate("released")
	released.deliver(1)
	released.apply(ownership.CommitAndRelease(released.rec, ownership.Checkpoint{Head: actor.Head{Epoch: 1}, Seq: 1}))
	reaped := g.activate("reaped")
	reaped.deliver(1)
	reaped.reap()
	g.takeLog()
	g.node.forgetEnded(g.ctx)
	g.check(g.node.AwaitCatalog(g.ctx, 0, false))
	if live := g.node.liveLocked(); len(live)+len(g.node.held) > 0 {
		t.Errorf("the node has %d incarnations, and the entries %v", len(g.node.held), live)
	}
}
