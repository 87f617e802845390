package node

import (
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
)

// These times are judgements.
const (
	// flushFor is how long finished answers get to reach slow clients, once the actor is saved.
	flushFor = time.Second
	// closeGateWait is how long after its deadline a shutdown waits for an answer that is at the gate.
	closeGateWait = 30 * time.Second
	// responseWait is how long after its deadline a shutdown waits for the response to a concurrent request, which may be a long poll.
	responseWait = 30 * time.Second
)

var errPutToSleep = errors.New("the actor was put to sleep")

// stepLeave clears the way for a pause, or for the node's shutdown.
// Answers that are still open at the earlier of their two deadlines are interrupted.
func (a *localActor) stepLeave(v view) bool {
	deadline := v.closeDeadline
	if p := a.pause; p != nil {
		if p.giveUpIfHopeless(v) {
			return true
		}
		if deadline.IsZero() || p.deadline.Before(deadline) {
			deadline = p.deadline
		}
	}
	a.inc.cutSilentClients(v)
	if (v.open > 0 || v.Calls.InUse > 0) && !deadline.IsZero() && v.ReachedOrSetAlarm(deadline) {
		if a.pause != nil {
			a.pause.overran.Store(true)
		}
		a.inc.interruptExchanges(v, func(*exchange) bool { return true })
	}
	return false
}

// interruptExchanges ends the exchanges for which due returns true, unless they are spared.
func (inc *incarnation) interruptExchanges(v view, due func(*exchange) bool) {
	inc.node.mu.Lock()
	defer inc.node.mu.Unlock()
	for x := range inc.exchanges {
		if !due(x) {
			continue
		}
		if x.halfClosedLocked() { // The guest's own bytes may still get out.
			x.upstream.end()
		}
		if !x.sparedLocked(v) {
			x.cancel(errPutToSleep)
		}
	}
}

// sparedLocked reports whether an exchange whose time is up should still go on, because nothing but the node has held it up,
// or because it is about to end. The client of a request that has run must get its status.
func (x *exchange) sparedLocked(v view) bool {
	inc := x.inc
	switch {
	case x.atGate:
		return v.closeDeadline.IsZero() || x.awaitedWithoutLimitLocked() || !v.ReachedOrSetAlarm(v.closeDeadline.Add(closeGateWait))
	case x.working && x.began.IsZero() && !v.closeDeadline.IsZero():
		return x.awaitedByShutdownLocked(v)
	case x.working && x.mayBeLongPollLocked():
		return !v.ReachedOrSetAlarm(x.turn.Add(finishWait))
	case x.working && !x.keeping:
		return !v.ReachedOrSetAlarm(x.finishBy)
	}
	saved := !v.Inc.Dirty && inc.save == nil
	return !saved || !v.ReachedOrSetAlarm(later(inc.progress.SavedAt, x.passedGate).Add(flushFor))
}

// awaitedByShutdownLocked reports whether a shutdown still waits for a request that has not begun its response.
// If that were cut, the guest would finish it after its next wake, and the timers in its answer would go nowhere.
func (x *exchange) awaitedByShutdownLocked(v view) bool {
	if x.isTimerCall() || x.inc.node.impatient {
		return false
	}
	return x.awaitedWithoutLimitLocked() || !v.ReachedOrSetAlarm(v.closeDeadline.Add(responseWait))
}

// awaitedWithoutLimitLocked reports whether only the template's limit on a request, or StopWaiting, ends a shutdown's wait for this one.
func (x *exchange) awaitedWithoutLimitLocked() bool {
	return !x.concurrent && !x.isTimerCall() && !x.inc.node.impatient
}

// isTimerCall reports whether the request is a timer's call. A shutdown need not wait for one, since it is made again.
func (req *queuedRequest) isTimerCall() bool { return req.Header.Get(peer.HeaderTimer) != "" }
