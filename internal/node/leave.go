package node

import (
	"errors"
	"time"
)

// flushFor is how long finished answers get to reach slow clients, once the actor is saved. It is a judgement.
const flushFor = time.Second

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
	if (v.open > 0 || v.Calls.InUse > 0) && !deadline.IsZero() && v.ReachedOrSetAlarm(deadline) {
		if a.pause != nil {
			a.pause.overran.Store(true)
		}
		a.inc.interruptExchanges(v, func(*exchange) bool { return true })
	}
	return false
}

// interruptExchanges ends the exchanges for which due returns true.
// An answer that the guest has finished is spared until flushFor after the save, so that it can reach its client.
func (inc *incarnation) interruptExchanges(v view, due func(*exchange) bool) {
	saved := !inc.dirty && inc.save == nil
	flushed := saved && v.ReachedOrSetAlarm(inc.savedAt.Add(flushFor))
	inc.node.mu.Lock()
	defer inc.node.mu.Unlock()
	for x := range inc.exchanges {
		if (flushed || x.working) && due(x) {
			x.cancel(errPutToSleep)
		}
	}
}
