package checker

import "slices"

// checkHeld is promise 5: by a second after its wait, a request has been
// delivered or refused. A router that is itself dead or frozen owes nothing.
func (l *actorHistory) checkHeld() {
	for _, op := range l.ops {
		if n := l.delivered[op]; n != nil && op.Refused() && retryable(op) {
			l.fail(ErrHeld, "%s was refused, yet delivered as seq %d", op, n.Seq)
		}
		if op.Kind != Call && op.Kind != Pause || l.h.stalled(op.Router, op.Sent, op.Ended) {
			continue
		}
		switch {
		case op.Status == 0 && (op.Failure == Broken || op.Failure == Unreachable):
			l.fail(ErrHeld, "%s was dropped by a router that no fault struck: %s", op, op.Detail)
		case op.Failure == TimedOut && !l.h.faultNear(op.Ended):
			l.fail(errLateAnswer, "%s hung", op)
		case op.Kind == Call && op.Wrote > 0:
			l.checkDeadline(op)
		}
	}
}

func retryable(op *Op) bool { return op.Code == "not_delivered" || op.Code == "overloaded" }

// faultNear reports whether a fault was in force at t, or shortly before.
func (h *History) faultNear(t Time) bool {
	return slices.ContainsFunc(h.Faults, func(f Fault) bool { return f.overlaps(t-faultAftermath, t) })
}

// checkDeadline checks that a call was delivered or refused within its wait and the grace period.
func (l *actorHistory) checkDeadline(op *Op) {
	deadline := op.Wrote + op.Wait + grace + l.h.lag(op.Wrote, op.Ended)
	if op.Ended <= deadline {
		return
	}
	if n := l.delivered[op]; n != nil {
		skew := l.h.Run.Skew
		began := n.Made - n.AuditTime
		byClock := l.notBefore(n) > deadline || began-skew > deadline+normalDelay && l.undisturbed(op.Sent, op.Ended)
		byClock = byClock || l.h.Run.Strict && began-skew > max(deadline, l.mayBeStoppedUntil(op, deadline))
		// Server-Timing may cover a wake that began before the request came. The guest can vouch for that.
		agree := l.h.clocksAgree(op.Ended)
		byTiming := op.Wrote+op.Held > deadline && !(agree && n.Made+skew <= deadline)
		if byTiming || byClock && agree {
			l.fail(errLateAnswer, "%s, with a wait of %v, was delivered late: held %v, begun at %v", op, op.Wait, op.Held, began)
		}
		return
	}
	if op.Answered <= deadline || op.Replayed || usesUpID(op) {
		return // the id had been delivered, and its answer may take any time
	}
	// An unconfirmed attempt may have been delivered in time and lost unseen,
	// unless its id was still free afterwards.
	free := slices.ContainsFunc(l.byKey[op.Key], func(o *Op) bool { return o.Sent > op.Answered && l.delivered[o] != nil })
	if op.Refused() || free {
		l.fail(errLateAnswer, "%s, with a wait of %v, was answered after %v", op, op.Wait, op.Answered-op.Wrote)
	}
}

// mayBeStoppedUntil returns until when faults may have kept a guest from reading op, if op was delivered by its deadline.
// A guest needs its own node to run, and the store for its pages. A fault of another node or of the registry does not stop it.
func (l *actorHistory) mayBeStoppedUntil(op *Op, deadline Time) (until Time) {
	for _, f := range l.h.Faults {
		elsewhere := f.Registry || f.Node && op.Node != "" && op.Node != f.Target
		if !elsewhere && f.Kind != FaultNoSaves && f.overlaps(op.Sent, deadline) {
			until = max(until, f.End+faultAftermath)
		}
	}
	return until
}

// notBefore returns a time before which n cannot have been delivered, because the last request was still at work.
func (l *actorHistory) notBefore(n *linkNode) Time {
	if n.base == nil {
		return 0
	}
	return n.base.Made + n.base.op.Work.Sleep - l.h.Run.Skew
}
