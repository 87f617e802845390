package router

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/node"
)

// resolved is a guest that has chosen to exit, and is starved before it can make the call.
// It gets there once the node has twice asked what it waits for. Its server is then gone, and its other tasks are blocked.
type resolved struct {
	dying
	looks *atomic.Int64
}

func (resolved) CanStop() bool { return true }

func (g resolved) AwaitsStore() bool {
	if g.looks.Add(1) == 2 {
		g.deaf.Store(true)
	}
	return false
}

func (g resolved) CPUTime() time.Duration {
	if g.deaf.Load() {
		return time.Second
	}
	return 0
}

func (g resolved) NextTimer() (time.Duration, error) {
	if g.deaf.Load() {
		return math.MaxInt64, nil
	}
	return 0, nil
}

func TestAGuestThatIsStarvedOnItsWayToAnExitIsNotSaved(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"pause", "fork"} {
		t.Run(by, func(t *testing.T) {
			t.Parallel()
			var deaf atomic.Bool
			g := newRig(t, 1, 1, func(cfg *node.Config) {
				cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
					return resolved{dying{checked{deafened{g, &deaf}}, true}, new(atomic.Int64)}, nil
				}}
			})
			a := g.create("a")
			g.want(g.do(0, call(a, "1", "/hold")), "1")
			if by == "pause" { // A pause freezes the guest first. A fork cuts it while it runs.
				g.do(0, pause(a))
			} else {
				g.fork(0, a, "fork")
			}
			if head := g.record(a).Head; head.Epoch > 0 {
				t.Fatalf("the guest was saved as checkpoint %d, before it could exit", head.Epoch)
			}
			g.await(func() bool { return g.record(a).Rollbacks == 1 })
		})
	}
}
