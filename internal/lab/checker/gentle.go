package checker

import (
	"fmt"
	"slices"
	"time"
)

// slow is how long a request must outlast the start of a fault, to show that it was waited for.
const slow = 3 * time.Second

// checkGentle is for drains and orderly restarts. They may refuse a request in a way that can be
// retried, and a stopped router may refuse connections. But what was let in gets its whole answer.
func (l *actorHistory) checkGentle() {
	if !l.h.Run.Gentle {
		return
	}
	for _, op := range l.ops {
		switch {
		case l.h.killedDuring(op):
		case op.Failure == Unreachable && !l.h.stalled(op.Router, op.Sent, op.Ended),
			op.Failure == TimedOut,
			op.Failure == Broken && op.Status == 0,
			(op.Failure == Broken || op.Code == "interrupted") && !l.endedByClients(op):
			l.fail(ErrGentle, "%s: %s", op, op.Detail)
		}
	}
}

// killedDuring reports whether op was in progress at the moment when a node was killed, which is no orderly restart.
func (h *History) killedDuring(op *Op) bool {
	return slices.ContainsFunc(h.Faults, func(f Fault) bool {
		return f.Kind == FaultKill && f.Node && op.Sent <= f.Start+time.Second && f.Start <= op.Ended
	})
}

// endedByClients reports whether other requests may have ended op: a crash that was asked for, a deletion, or a pause or
// move whose wait ran out.
func (l *actorHistory) endedByClients(op *Op) bool {
	return op.Ended > l.deleted ||
		slices.ContainsFunc(l.crashes, func(s Span) bool { return s.overlaps(op.Sent-transit, op.Ended) }) ||
		slices.ContainsFunc(l.ops, func(p *Op) bool {
			return (p.Kind == Pause || p.Kind == Resume) && p.Sent+p.Wait <= op.Ended && op.Sent <= p.Ended
		})
}

// checkSlowRequests fails a gentle run in which no drain or restart had a slow request to wait for.
func checkSlowRequests(h *History) []error {
	waited := slices.ContainsFunc(h.Faults, func(f Fault) bool {
		return slices.ContainsFunc(h.Ops, func(op Op) bool {
			return op.OK() && op.Sent < f.Start && f.Start+slow < op.Ended && (op.Node == f.Target || slices.Contains(f.Routers, op.Router))
		})
	})
	if h.Run.Gentle && !waited {
		return []error{fmt.Errorf("%w: no slow request was in progress at a node that was drained or stopped", ErrWeak)}
	}
	return nil
}
