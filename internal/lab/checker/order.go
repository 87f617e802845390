package checker

import "time"

// checkOrder is promise 4: an id is delivered at most once, and requests keep their order.
func (l *actorHistory) checkOrder() {
	first := map[string]*linkNode{}
	seen := highest(l.requests, seenAt, func(n *linkNode) uint64 { return n.Seq })
	byRouter := map[string][]*linkNode{}
	for i, n := range l.requests {
		if twin := first[n.Key]; twin != nil {
			l.fail(ErrOrder, "id %q was delivered twice: as %s and as %s", n.Key, twin, n)
		}
		first[n.Key] = n
		if i > 0 && l.requests[i-1].Seq == n.Seq {
			l.fail(ErrOrder, "a seq was used twice: by %s and by %s", l.requests[i-1], n)
		}
		if n.base != nil && n.base.Seq > n.Seq {
			l.fail(ErrOrder, "%s was delivered after %s", n, n.base)
		}
		if prev := seen(n.op.Sent); prev != nil && prev.Seq > n.Seq {
			l.fail(ErrOrder, "%s was sent after %s had run", n, prev)
		}
		for _, op := range l.byKey[n.Key] {
			if usesUpID(op) && op.Answered < n.op.Sent {
				l.fail(ErrOrder, "%s spent the id, yet it was delivered as %s", op, n)
			}
		}
		byRouter[n.op.Router] = append(byRouter[n.op.Router], n)
	}
	gap := transit
	if l.h.Run.Strict {
		gap = orderGap
	}
	for _, n := range l.requests {
		if list := byRouter[n.op.Router]; list[0] == n {
			l.keepsOrder(list, gap)
		}
	}
	if l.h.Run.Strict && len(l.requests) > 0 { // Two routers' times each have a kernel's tick and a transit in them.
		l.keepsOrder(l.requests, 2*orderGap)
	}
}

// usesUpID reports whether op's error says that its request id can never be delivered again.
func usesUpID(op *Op) bool {
	return op.Code == "interrupted" || op.Code == "rolled_back" || op.Code == "already_ran"
}

// keepsOrder checks that none of some requests, which are sorted by seq, overtook one that had come over a gap earlier.
func (l *actorHistory) keepsOrder(requests []*linkNode, gap time.Duration) {
	latest := requests[0].op
	for _, n := range requests[1:] {
		op := n.op
		if op.Sent > latest.Sent {
			latest = op
		} else if op.Wrote > 0 && latest.Sent > op.Wrote+gap+l.h.lag(op.Wrote, latest.Sent) &&
			!l.h.stalled(op.Router, op.Sent, latest.Sent) {
			l.fail(ErrOrder, "%s overtook %s, which had come first", latest, op)
		}
	}
}
