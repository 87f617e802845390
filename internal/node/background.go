package node

import (
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
)

// This file puts an actor to sleep in the middle of its work, and sees that it is woken again.
// policy/lifecycle/background.go makes the decisions, and service/timer/wake.go does the waking.
//
// No checkpoint that has work left is committed before the actor has a wake timer. So the work goes on even if this node dies.
// After the release, the node sets that timer to the exact time, or removes it.

var errFellAsleep = errors.New("the actor has gone to sleep, and the stream can be resumed when it wakes")

// tellsTimers is lifecycle.Facts.TellsTimers. Only such a guest can sleep in the middle of its work.
func (a *localActor) tellsTimers() bool { return a.instance.CanStop() && !a.inc.halted }

// backgroundLocked returns the facts of the incarnation's work in the background.
func (a *localActor) backgroundLocked() lifecycle.Background {
	inc := a.inc
	if !a.tellsTimers() {
		return lifecycle.Background{}
	}
	b := lifecycle.Background{On: inc.rec.Background}
	for x := range inc.exchanges {
		if x.resumableLocked() {
			b.Streams++
			b.Unsent = b.Unsent || !x.caughtUp.Load()
		}
	}
	if b.On || b.Streams > 0 {
		b.Connections = a.instance.Connections()
	}
	return b
}

// resumableLocked reports whether the exchange is a stream that its router can resume.
func (x *exchange) resumableLocked() bool { return x.Resumable && x.working && !x.began.IsZero() }

// settle begins the wait that comes before a freeze.
func (a *localActor) settle(v view) {
	a.inc.closeKeptConn()
	a.settling.Begin(v.Now, a.instance.CPUTime())
	_ = a.interruptibly(func() error { // If the incarnation has ended, the next view says so.
		a.settling.WatchEvent = a.instance.LastWatchEvent()
		return nil
	})
}

// readTimer asks a stopped guest when its next timer expires. If it cannot say, the timer counts as due.
func (a *localActor) readTimer() {
	var next time.Duration
	_ = a.interruptibly(func() (err error) { // If the instance has crashed, the next view says so.
		next, err = a.instance.NextTimer()
		return err
	})
	a.turns.NoteTimer(time.Now(), next)
	a.settling.NoteTimer(time.Now())
}

// becameRunnable reports whether a stopped guest has just got a reason to run, which the actor's goroutine had not yet heard.
func (a *localActor) becameRunnable() bool {
	if !a.stopped() || !a.turns.RunnableAt.IsZero() || !closed(a.instance.Runnable()) {
		return false
	}
	a.turns.RunnableAt = time.Now()
	return true
}

// leaveWork follows a freeze. It notes when the actor must be woken, and ends the streams that their routers can resume.
// It returns false if the incarnation has ended.
func (a *localActor) leaveWork(v view) bool {
	inc := a.inc
	inc.wakeAt = time.Time{}
	if v.Background.On {
		inc.wakeAt = v.WakeAt()
	}
	pausedByClient := a.pause != nil && !a.pause.Move
	if v.Background.On && !pausedByClient {
		if err := a.interruptibly(a.instance.CountSleep); err != nil {
			a.fail(err)
			return false
		}
	}

	var ending []*exchange
	inc.thawed = make(chan struct{})
	a.node.mu.Lock()
	for x := range inc.exchanges {
		if !x.resumableLocked() {
			continue
		}
		ending = append(ending, x)
		if !v.StreamsAwaitWake() {
			x.cancel(errPutToSleep)
			continue
		}
		x.asleepAt = &actor.Position{Fence: inc.rec.Fence, Seq: inc.rec.Seq}
		x.thawed = inc.thawed
		inc.streamsAsleep = true
		x.cancel(errFellAsleep)
	}
	a.node.mu.Unlock()
	for _, x := range ending {
		<-x.finished // Until then the guest would seem to have work, and be woken.
	}
	return true
}

// noteThaw has the streams that the last freeze ended resumed at once.
func (inc *incarnation) noteThaw() {
	if inc.thawed != nil {
		close(inc.thawed)
		inc.thawed = nil
		inc.streamsAsleep = false
	}
}

// awaitRelease returns the error of a stream that a freeze has ended. Its router would wait for the actor's record to show a wake,
// and a thaw does not show there. So the router is told of the sleep only once the incarnation is over.
func (x *exchange) awaitRelease() error {
	select {
	case <-x.thawed:
	case <-x.inc.ctx.Done():
	case <-x.ctx.Done():
	}
	if closed(x.thawed) {
		return actor.Errorf(actor.Interrupted, "the actor went to sleep and has woken again, so the stream can be resumed")
	}
	return &actor.Error{Code: actor.Interrupted, Detail: errFellAsleep.Error(), AsleepAt: x.asleepAt}
}

// needsWakeTimer reports whether a cut that is made now has work left, and the actor may have no timer to go on with it.
func (inc *incarnation) needsWakeTimer(v view) bool {
	hasWork := !v.Frozen || !inc.wakeAt.IsZero()
	return v.Background.On && hasWork && !inc.hasWakeTimer
}

// putOffWakeTimer comes before the release for a client's pause. Whoever finds the actor released then finds the timer replaced,
// so one that was due, or is being fired, does not undo the pause.
func (a *localActor) putOffWakeTimer() error {
	if !a.inc.rec.Background || a.pause == nil || a.pause.Move {
		return nil
	}
	return a.node.cfg.Registry.SetWakeTimer(a.node.ctx, a.inc.activated, time.Now().Add(actor.WakeCheck))
}

// setWakeTimer follows a release. If it fails, the actor is woken up to actor.WakeCheck after its last checkpoint instead.
func (a *localActor) setWakeTimer() {
	n := a.node
	rec := a.inc.rec
	if rewound := a.inc.halted && rec.Head.Build != ""; !rec.Background || rewound { // A rewind's own step has made the timer due.
		return
	}
	at := a.inc.wakeAt
	if a.inc.halted {
		at = time.Time{}
	}
	set := func() { _ = n.cfg.Registry.SetWakeTimer(n.ctx, rec, at) }
	if a.pause != nil {
		set() // The client may end its pause as soon as it has the answer. That makes the timer due, and must come last.
	} else {
		n.work.Go(set)
	}
}
