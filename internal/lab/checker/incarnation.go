package checker

import (
	"slices"
	"sort"
)

// checkIncarnation is promise 3: nothing gets out that was made after its
// incarnation was fenced. What was made before may arrive at any time.
func (l *actorHistory) checkIncarnation() {
	for _, n := range l.requests {
		if n.revived {
			l.fail(ErrIncarnation, "%s builds on %s, though %s had already run without that", n, n.base, n.base.lostBy)
		}
		if n.lostBy != nil && n.op.Sent > n.lostBy.seen {
			l.fail(ErrIncarnation, "%s ran in an old incarnation after the next had run %s", n, n.lostBy)
		}
	}
	gone := never
	for _, op := range l.ops {
		if op.Kind == Delete && op.OK() {
			gone = min(gone, op.Answered)
		}
	}
	kept := l.durableRequests()
	for _, out := range l.outputs {
		n := l.nodes[out.Link]
		if n == nil || !l.h.clocksAgree(out.Seen) {
			continue
		}
		made := out.Made - l.h.Run.Skew
		if made > gone {
			l.fail(ErrIncarnation, "its %s of %v got out, though it was deleted by %v", out.Via, out.Made, gone)
		}
		if next := successor(n, kept); next != nil && made > next.seen {
			l.fail(ErrIncarnation, "the %s of %s was made at %v and got out, though the next incarnation had run %s by %v",
				out.Via, n, out.Made, next, next.seen)
		}
	}
}

// durableRequests returns the requests, in order, that the last durable answer includes.
func (l *actorHistory) durableRequests() []*linkNode {
	for _, last := range slices.Backward(l.answered) {
		if last.op.Durable {
			return filter(l.requests, last.includes)
		}
	}
	return nil
}

// successor returns a request that ran in a later incarnation than the one that made n, or nil.
func successor(n *linkNode, kept []*linkNode) *linkNode {
	if !n.Tick {
		return n.lostBy
	}
	// A tick has no seq, and a restored guest may go on ticking. But once a
	// request that is kept for good has run, no rightful guest lacks it.
	i := sort.Search(len(kept), func(i int) bool { return !n.includes(kept[i]) })
	if i == len(kept) || kept[i].includes(n) {
		return nil
	}
	return kept[i]
}
