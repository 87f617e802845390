package router

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
)

// withAllFallbacks makes the actor "a", which has had the requests 1, 2 and 3, and sleeps.
func (g *rig) withAllFallbacks() actor.ID {
	a := g.create("a")
	for _, seen := range []string{"1", "1 2", "1 2 3"} {
		g.want(g.do(0, call(a, seen[len(seen)-1:], "/")), seen)
		g.want(g.do(0, pause(a)), "")
	}
	if kept := g.record(a).Fallbacks; len(kept) != 3 {
		g.Fatalf("the fallbacks are %v, want three", kept)
	}
	return a
}

// A rewindableGuest lets any rewind succeed.
type rewindableGuest struct{ node.Instance }

type rewindableCut struct{ node.Cut }

func (g rewindableGuest) Cut() (node.Cut, error) {
	cut, err := g.Instance.Cut()
	return rewindableCut{cut}, err
}

func (rewindableCut) Size() (own, all int64)     { return 0, 0 }
func (rewindableCut) ColdSize() (own, all int64) { return 0, 0 }

func (c rewindableCut) SaveRewound(ctx context.Context, fence actor.Fence, lent actor.PackID,
	_ actor.Rewind) (actor.Root, []actor.PackID, []actor.Seq, error) {
	root, dropped, err := c.Save(ctx, fence, lent)
	return root, dropped, nil, err
}

func (rewindableCut) Requests(context.Context, actor.Rewind) (held, undone, inPart []actor.Seq, _ error) {
	return nil, nil, nil, nil
}

func TestARewindToAFallbackThatHasGoneCostsNothing(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1, roomToStayAwake, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(guest node.Instance) (node.Instance, error) { return rewindableGuest{guest}, nil }}
	})
	a := g.withAllFallbacks()
	refused := func() {
		req := reboot(a, "back")
		req.Reboot.ToFallback = true
		req.Reboot.Rewind = actor.Rewind(g.record(a).Fallbacks[1].Head)
		req.Reboot.Rewind.Root.Offset++
		g.wantError(g.do(0, req), actor.NotDelivered)
	}
	g.want(g.do(0, call(a, "4", "/hold")), "1 2 3 4")
	refused()
	time.Sleep(6 * time.Second) // By now, a reboot that had been accepted would have halted the guest by force.
	g.want(g.do(0, call(a, "5", "/")), "1 2 3 4 5")
	g.want(g.do(0, pause(a)), "")
	refused()
	if count := g.record(a).Rollbacks; count != 0 {
		t.Errorf("it has %d rollbacks", count)
	}
}

// cramped is a runtime whose store can be short of room.
type cramped struct {
	node.Runtime
	short *atomic.Bool
}

func (rt cramped) ShortOfRoom() bool { return rt.short.Load() }

func (cramped) OwnPacks(_ context.Context, root actor.Root) ([]actor.PackID, error) {
	return []actor.PackID{root.Pack}, nil
}

// crampedGuest and crampedCut find the store full for as long as full says.
type crampedGuest struct {
	node.Instance
	full func() bool
}

type crampedCut struct {
	node.Cut
	full func() bool
}

func (g crampedGuest) Cut() (node.Cut, error) {
	cut, err := g.Instance.Cut()
	return crampedCut{cut, g.full}, err
}

func (c crampedCut) Save(ctx context.Context, fence actor.Fence, lent actor.PackID) (actor.Root, []actor.PackID, error) {
	if c.full() {
		return actor.Root{}, nil, &actor.StoreError{Cause: actor.StoreFull, Err: errors.New("no room")}
	}
	return c.Cut.Save(ctx, fence, lent)
}

func TestFallbacksGiveWayToNewWorkOnAFullStore(t *testing.T) {
	for name, refuses := range map[string]bool{"nearly full": false, "full until they go": true} {
		t.Run(name, func(t *testing.T) {
			var short atomic.Bool
			var g *rig
			full := func() bool { return refuses && short.Load() && len(g.record("a").Fallbacks) > 0 }
			g = newRig(t, 1, 1, func(cfg *node.Config) {
				alter := func(guest node.Instance) (node.Instance, error) { return crampedGuest{guest, full}, nil }
				cfg.Runtime = cramped{altered{cfg.Runtime, alter}, &short}
			})
			a := g.withAllFallbacks()
			short.Store(true)
			g.want(g.do(0, call(a, "4", "/")), "1 2 3 4")
			g.want(g.do(0, pause(a)), "")
			if rec := g.record(a); len(rec.Fallbacks) > 0 || rec.Rollbacks > 0 {
				t.Errorf("it has %d rollbacks, and the fallbacks %v", rec.Rollbacks, rec.Fallbacks)
			}
		})
	}
}
