package node

import (
	"cmp"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// A guest's outbound calls are a hold. This file follows them, and has an actor that must leave its node go between two of them.
// policy/lifecycle/calls.go makes the decisions, and docs/waiting.md describes the result.

// shortRequest is how long a request may wait because its guest's new calls are held back. It is a judgement.
const shortRequest = time.Second

var errBetweenCalls = errors.New("the actor has left its node, between two outbound calls")

// outboundCalls is what the instance last said of its guest's outbound calls.
type outboundCalls struct {
	inUse, held int
	unfinished  int
	unread      int
	last        time.Time
	changed     <-chan struct{}
}

// readCalls asks the instance about its calls. It is called without the node's lock.
func (a *localActor) readCalls() {
	inc := a.inc
	if inc == nil || a.instance == nil {
		return
	}
	if inc.halted {
		inc.outboundCalls = outboundCalls{}
		inc.calls = lifecycle.Calls{}
		return
	}
	c := &inc.outboundCalls
	c.inUse, c.changed = a.instance.Outbound()
	c.held = a.instance.HeldCalls()
	c.last = a.instance.LastAnswered()
	c.unread = 0
	if c.inUse > 0 && a.mayWaitToLeave() {
		c.unread = a.instance.Unread()
	}
	// A stopped guest's kernel takes in what no task waits for. One that is to be lowered keeps its sentry, and those bytes with it.
	if a.stopped() && !a.aside() && a.instance.ArrivedSinceCut() {
		inc.progress.Dirty = true
	}
	// A background actor needs no longer gap: it stays awake for its connections, and is woken for its timers.
	if !inc.rec.Background {
		c.unfinished = a.instance.Unfinished()
		a.askForWork()
	}
}

// mayWaitToLeave reports whether a pause, a move, a drain or a shutdown wants the actor off this node, and has not been told to hurry.
func (a *localActor) mayWaitToLeave() bool {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	return !a.node.impatient && (a.pause != nil || !a.departureLocked().Deadline.IsZero())
}

// askForWork keeps a gap between two calls from ending while a tool, or a pause before the next call, goes on.
func (a *localActor) askForWork() {
	period, ask := a.inc.calls.ShouldAskForWork(time.Now())
	if !ask {
		return
	}
	var work lifecycle.Work
	_ = a.interruptibly(func() error { // If the incarnation has ended, the next view says so.
		work = a.instance.StartedWithin(period, lifecycle.LongestPause)
		return nil
	})
	a.inc.calls.NoteWork(work, time.Now())
}

// followCallsLocked brings the facts about the incarnation's calls up to date.
func (a *localActor) followCallsLocked(f *lifecycle.Facts) {
	inc := a.inc
	c := &inc.calls
	c.InUse = inc.outboundCalls.inUse
	c.Held = inc.outboundCalls.held
	c.Unread = inc.outboundCalls.unread
	c.MayComeBack = a.node.cfg.ComeBack != nil
	c.Limit = cmp.Or(inc.callsUntil, inc.lastBusy.Add(inc.spec.MaxBusy))
	if inc.working > 0 {
		c.Limit = f.Now.Add(inc.spec.MaxBusy)
	}

	last := inc.outboundCalls.last
	unattended := inc.working == 0 && last.After(inc.lastBusy)
	c.NoteUse(last, unattended)
	if !inc.abandonedFrom.IsZero() && last.After(inc.abandonedFrom) && !inc.halted {
		c.BeginStep(last, f.Now)
	}
	inc.abandonedFrom = time.Time{}
	c.NoteUnfinished(inc.outboundCalls.unfinished, f.Now)
	if f.Computing() || f.OwedTurn() || f.GivingWay {
		c.ExtendGap(f.Now)
	}

	inc.inCall = c.InUse > 0
	c.Departure = a.departureLocked()
	if a.reboot == nil && a.pause == nil {
		c.Departure.CallDeadline = a.node.callDeadline
	}
	c.Attended = false
	if !c.Departure.Deadline.IsZero() {
		for x := range inc.exchanges {
			old := x.working && f.ReachedOrSetAlarm(x.queued.Add(shortRequest))
			c.Attended = c.Attended || old
		}
	}
}

// departureLocked returns the earliest of the drain, the shutdown and the move that want the actor off this node.
// A client's own pause and a reboot wait for no call, so with those it returns the zero value.
func (a *localActor) departureLocked() (first lifecycle.Departure) {
	n := a.node
	if a.reboot != nil || a.pause != nil && !a.pause.Move {
		return lifecycle.Departure{}
	}
	all := [3]lifecycle.Departure{{Began: n.drain.began, Deadline: n.drain.deadline}, {Deadline: n.closeDeadline}}
	if a.pause != nil {
		all[2] = lifecycle.Departure{Began: a.pause.queued, Deadline: a.pause.deadline}
	}
	for _, d := range all {
		if !d.Deadline.IsZero() && (first.Deadline.IsZero() || d.Deadline.Before(first.Deadline)) {
			first = d
		}
	}
	return first
}

// holdCalls has the guest's new calls wait, or lets them go on.
func (a *localActor) holdCalls(hold bool) {
	a.inc.calls.Holding = hold
	a.instance.HoldCalls(hold)
}

// endStreamsBetweenCalls ends the streams that could go on only after a call that is held back.
func (inc *incarnation) endStreamsBetweenCalls(v view) {
	inc.node.mu.Lock()
	defer inc.node.mu.Unlock()
	for x := range inc.exchanges {
		if x.working && !x.keeping && x.hasHadItsTimeLocked(v) {
			x.cancel(errBetweenCalls)
		}
	}
}

// markHeld has work under a hold count as unsaved, so that it is saved in time and its loss is counted as a rollback.
// It is for a hold that no request began. It returns false if the incarnation has ended.
func (a *localActor) markHeld() bool {
	inc := a.inc
	if !inc.rec.Unsaved && !a.apply(ownership.Hold(inc.rec)) {
		return false
	}
	if inc.save != nil {
		inc.save.checkpoint.Busy = true
	}
	inc.progress.DueBy(time.Now().Add(inc.checkpointEvery()))
	return true
}

// marked reports whether markHeld would change nothing.
func (inc *incarnation) marked() bool {
	return inc.rec.Unsaved && (inc.save == nil || inc.save.checkpoint.Busy) && !inc.progress.DueAt.IsZero()
}

// answerMarkRequest is for gate.Questions.Traffic. If the mark fails, the incarnation ends, and so the traffic is not confirmed.
func (a *localActor) answerMarkRequest(done chan struct{}) {
	defer close(done)
	allSaved := !a.inc.progress.Dirty && a.inc.save == nil
	if !allSaved && !a.inc.staysUnsaved() {
		a.markHeld()
	}
}

// staysUnsaved reports whether the record says that there is unsaved work, and will still say so after the save in progress.
func (inc *incarnation) staysUnsaved() bool {
	return inc.rec.Unsaved && (inc.save == nil || inc.save.checkpoint.Busy || inc.rec.Seq > inc.save.checkpoint.Seq)
}
