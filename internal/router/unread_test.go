package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
)

// slowReader is a guest whose call is no longer in use, but who has yet to get round to the answer.
type slowReader struct {
	*nodetest.Instance
	answered    atomic.Pointer[time.Time]
	callsHeld   atomic.Bool
	read        atomic.Bool
	frozenEarly atomic.Bool
}

func (g *slowReader) LastAnswered() time.Time { return time.Time{} }
func (g *slowReader) HoldCalls(hold bool)     { g.callsHeld.Store(hold) }
func (g *slowReader) HeldCalls() int          { return 0 }

func (g *slowReader) LastUnread() time.Time {
	if at := g.answered.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

func (g *slowReader) Freeze() error {
	if !g.read.Load() {
		g.frozenEarly.Store(true)
	}
	return g.Instance.Freeze()
}

// Runnable never has news, as if the sentry had yet to get round to sending it.
func (g *slowReader) Runnable() <-chan struct{} { return nil }

// NEW-71. A sleep drops what a guest has not read, and the guest then makes its call again.
func TestAMoveWaitsUntilTheGuestHasReadItsAnswer(t *testing.T) {
	moveSlowReader(t, func(*rig, *slowReader) {})
}

// NEW-190. A guest that has been preempted seems blocked until its sentry says that it has work.
func TestAMoveDoesNotTakeAPreemptedGuestForOneThatHasRead(t *testing.T) {
	moveSlowReader(t, func(g *rig, guest *slowReader) {
		b := g.create("b")
		g.want(g.do(0, resume(b, "node-0")), "")
		g.want(g.do(0, call(b, "1", "/hold")), "1")
		g.await(guest.Stopped)
	})
}

// moveSlowReader moves a guest that has an answer to read. It calls afterAnswer just before the move.
func moveSlowReader(t *testing.T, afterAnswer func(*rig, *slowReader)) {
	guest := new(slowReader)
	var started atomic.Bool
	g := newRig(t, 2, 1, func(c *node.Config) {
		c.Runtime = altered{c.Runtime, func(in node.Instance) (node.Instance, error) {
			if started.Swap(true) {
				return in, nil
			}
			guest.Instance = in.(*nodetest.Instance)
			return guest, nil
		}}
	})
	a := g.create("a")
	g.want(g.do(0, resume(a, "node-0")), "")
	g.want(g.do(0, call(a, "1", "/hold")), "1")
	guest.answered.Store(new(time.Now()))
	afterAnswer(g, guest)

	move := resume(a, "node-1")
	move.Wait = 5 * time.Minute
	moved := g.start(0, move)
	g.await(func() bool { return guest.callsHeld.Load() || guest.frozenEarly.Load() })
	time.Sleep(200 * time.Millisecond) // A slow machine can only hide the bug.
	guest.read.Store(true)
	go guest.Block(t.Context().Done())
	blocked := time.Now()
	g.want(<-moved, "")
	if guest.frozenEarly.Load() {
		t.Error("the guest was put to sleep before it had read its answer")
	}
	if waited := time.Since(blocked); waited > time.Minute {
		t.Errorf("the move waited for %v more after the guest had read its answer", waited)
	}
}
