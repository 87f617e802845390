package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// An actor may have to leave its node in the middle of a hold: for a drain, a move or a shutdown, or to make room.
// The step that releases it then writes the hold in its record, and whichever wake comes next goes on with it.
// So no node and no router ever has the only copy, and a pause of the sleeping actor ends the hold by one write.
//
// The node has the actor woken at once, or the router does if it is moving the actor. In case they are lost,
// the actor gets a timer in the registry before the release, which service/timer/wake.go fires.

// These times are judgements.
const (
	// handOverCheck is how long after a drain's release that timer is due.
	handOverCheck = 10 * time.Second
	// longestMove is how long a move may keep the actor asleep, before the timer wakes it on any node.
	longestMove = time.Minute
)

// comeBackDelay returns how long after a release that is made now the timer is due.
func (a *localActor) comeBackDelay() time.Duration {
	switch {
	case a.pause != nil: // If the timer woke the actor, the move would have to begin again.
		return min(max(time.Until(a.pause.deadline), handOverCheck), longestMove)
	case a.inc.gaveWay:
		return actor.WakeCheck
	}
	return handOverCheck
}

// holdToKeep returns the hold that a release would interrupt. A client's own pause leaves none.
func (a *localActor) holdToKeep() (hold actor.Hold) {
	inc := a.inc
	if inc.halted || a.pause != nil && !a.pause.Move {
		return hold
	}
	now := time.Now()
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	// The times are counted from now, since the wall clock may have been set since they were taken.
	if left := inc.askedHoldLocked().Sub(now); left > 0 {
		hold.Until = now.Add(left).UnixMilli()
	}
	if inc.jobs != nil && inc.jobs.forJobs.After(now) {
		hold.JobsUntil = now.Add(inc.jobs.forJobs.Sub(now)).UnixMilli()
	}
	if inc.gaveWay || inc.calls.InProgress(now) {
		hold.CallsUntil = now.Add(inc.calls.Limit.Sub(now)).UnixMilli()
	}
	return hold
}

// prepareRelease comes just before a release, and returns the hold that the record must keep.
// It returns false if there is to be no release, because the incarnation has ended or its pause has been given up.
func (a *localActor) prepareRelease(v view) (hold actor.Hold, ok bool) {
	hold = a.holdToKeep()
	if !hold.IsZero() {
		due := time.Now().Add(a.comeBackDelay())
		a.uploaded.Add(1) // This is progress, so a move gives the write a time of its own.
		if err := a.node.cfg.Registry.SetComeBackTimer(a.node.ctx, a.inc.activated, due, hold); err != nil {
			a.fail(err)
			return hold, false
		}
	}
	if err := a.putOffWakeTimer(); err != nil {
		a.fail(err)
		return hold, false
	}
	return hold, a.claimPause(v)
}

// handOverHold follows a release. If that has interrupted a hold, and no router is moving the actor, it has the actor resumed.
func (n *Node) handOverHold(a *localActor) {
	rec := a.inc.rec
	n.mu.Lock()
	defer n.mu.Unlock()
	if rec.GaveWay && !n.closingLocked() {
		n.comeBackLocked(a)
		return
	}
	if rec.Hold.IsZero() || a.pause != nil || a.reboot != nil && a.reboot.Reboot.Rebases() || n.cfg.HandOver == nil {
		return
	}
	n.handOvers++
	n.work.Go(func() {
		if err := n.cfg.HandOver(n.ctx, rec); err != nil {
			a.log.Warn("the actor sleeps in the middle of its hold, until its timer or a request wakes it", "error", err)
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		n.handOvers--
	})
}

// takeHold has an incarnation that has just begun go on with the hold in its record. If that fails, the incarnation ends.
func takeHold(a *localActor) {
	inc := a.inc
	hold := inc.activated.Hold
	now := time.Now()
	if !now.Before(hold.End()) {
		return
	}
	// A clock that is behind that of the last node cannot stretch the hold beyond the template's limit.
	onThisClock := func(unixMilli int64) time.Time {
		return now.Add(min(time.UnixMilli(unixMilli).Sub(now), inc.spec.MaxBusy))
	}
	if hold.CallsUntil != 0 {
		inc.callsUntil = onThisClock(hold.CallsUntil)
		lastRequest := inc.callsUntil.Add(-inc.spec.MaxBusy) // The record does not say when the last answer came.
		inc.calls.BeginStep(lastRequest, now)
	}
	a.node.mu.Lock()
	inc.holdUntil = onThisClock(hold.Until)
	if hold.JobsUntil != 0 {
		inc.holdForJobsLocked(onThisClock(hold.JobsUntil), a.notify)
	}
	a.node.mu.Unlock()
	a.markHeld()
}
