package checker

import (
	"fmt"
	"slices"
	"time"
)

// clockMargin is taken off both ends of a stretch in which a guest ran. The guests of one node share a clock, so it is far below Run.Skew.
const clockMargin = 20 * time.Millisecond

// checkOutboundCalls judges the calls that a guest made after a request, with no client.
// What a crash does to them is judged by promises 1 and 3, since each call is also a tick.
func (l *actorHistory) checkOutboundCalls() {
	calls := filter(l.h.Calls, func(c OutboundCall) bool { return c.Actor == l.actor })
	for _, c := range calls {
		l.callIsAHold(c)
	}
	for _, n := range l.answered {
		next := l.nextAnswer(n.Seq)
		if n.op.Work.Calls == 0 || next == nil || next.op.Rollbacks != n.op.Rollbacks {
			continue
		}
		// A node that is cut off may lose a connection and keep the actor.
		if !l.h.Run.Gentle && !l.undisturbed(n.op.Sent, next.op.Ended) {
			continue
		}
		for i := range n.op.Work.Calls {
			attempts := filter(calls, func(c OutboundCall) bool { return c.Op == n.Op && c.N == i })
			if len(attempts) > 1 {
				l.fail(ErrCalls, "the server got call %d of %s at %v, and again at %v", i, n.op, attempts[0].Seen, attempts[1].Seen)
			}
			// Only in a gentle run does the client wait for the last call, before it sends the next request.
			if l.h.Run.Gentle && (len(attempts) == 0 || attempts[0].Seen > next.op.Sent) {
				l.fail(ErrCalls, "call %d of %s was not made until %s woke the actor", i, n.op, next.op)
				break
			}
		}
	}
}

// callIsAHold checks that no GET found the actor asleep while the server had yet to answer its call.
func (l *actorHistory) callIsAHold(c OutboundCall) {
	if !l.h.Run.Gentle && !l.undisturbed(c.Seen, c.Answered) || l.busy(c.Seen, c.Answered, endsHold) {
		return
	}
	for _, get := range l.views {
		if get.Kind == Get && c.Seen < get.Sent && get.Ended < c.Answered && get.State == "asleep" {
			l.fail(ErrCalls, "%s found it asleep in the middle of call %d of op %d", get, c.N, c.Op)
		}
	}
}

// stretch is a time in which an actor's code surely ran.
type stretch struct {
	Span
	actor Actor
}

// withoutWorker is for how long a guest may compute without a worker, while its wake is loading its pages.
const withoutWorker = 100 * time.Millisecond

// stretchesByNode returns when the answered requests computed, and needed a worker.
// That is before a response begins, so it was on the node that answered.
func stretchesByNode(actors []*actorHistory) map[string][]stretch {
	byNode := map[string][]stretch{}
	for _, l := range actors {
		for _, out := range l.outputs {
			n := l.nodes[out.Link]
			if n == nil || !n.op.OK() || !l.h.clocksAgree(out.Seen) {
				continue
			}
			var excused time.Duration
			if n.op.WokeFrom == "disk" || n.op.WokeFrom == "remote" {
				excused = withoutWorker
			}
			for _, s := range out.Ran {
				inner := Span{Start: s.Start + max(excused, clockMargin), End: s.End - clockMargin}
				excused -= s.End - s.Start
				if inner.Start < inner.End {
					byNode[n.op.Node] = append(byNode[n.op.Node], stretch{inner, l.actor})
				}
			}
		}
	}
	return byNode
}

// checkWorkers checks that no node ever ran more actors at once than it has workers.
func checkWorkers(h *History, actors []*actorHistory) (found []error) {
	for node, stretches := range stretchesByNode(actors) {
		for _, first := range stretches {
			running := map[Actor]bool{}
			for _, s := range stretches {
				if s.Start <= first.Start && first.Start < s.End {
					running[s.actor] = true
				}
			}
			if len(running) > h.Run.Workers {
				found = append(found, fmt.Errorf("%w: %s ran %v at %v, on %d workers", ErrWorkers, node, running, first.Start, h.Run.Workers))
			}
		}
	}
	return found
}

// checkWaitingStrength fails a run that was meant to have actors that wait and take turns, and had none.
func checkWaitingStrength(h *History) []error {
	computed := slices.ContainsFunc(h.Ops, func(op Op) bool { return op.OK() && op.Work.Compute > 0 })
	if h.Run.Workers > 0 && (!computed || len(h.Calls) == 0) {
		return []error{fmt.Errorf("%w: no request computed, or no guest made an outbound call", ErrWeak)}
	}
	return nil
}
