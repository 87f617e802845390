package checker

// checkPause is promise 2: a pause holds all that was acknowledged before it,
// unless its own count has risen.
func (l *actorHistory) checkPause() {
	// With one count, the last acknowledged state includes the others.
	type ack struct {
		*linkNode
		op *Op
	}
	acks := map[uint64][]*ack{} // by count
	for _, n := range l.answered {
		if n.op.Failure == "" {
			acks[n.op.Rollbacks] = append(acks[n.op.Rollbacks], &ack{n, n.op})
		}
	}
	for _, out := range l.outputs {
		if n := l.nodes[out.Link]; n != nil && n.Tick && out.Via == ViaStream && n.op.OK() && n.op.Failure == "" {
			acks[n.op.Rollbacks] = append(acks[n.op.Rollbacks], &ack{n, n.op})
		}
	}
	last := map[uint64]func(Time) *ack{}
	for count, list := range acks {
		last[count] = highest(list, func(a *ack) Time { return a.op.Ended }, func(a *ack) uint64 { return uint64(a.in) })
	}
	for _, pause := range l.views {
		if pause.Kind != Pause || last[pause.Rollbacks] == nil {
			continue
		}
		a := last[pause.Rollbacks](pause.Sent)
		if a == nil {
			continue
		}
		if pause.Checkpoint < a.op.Epoch {
			l.fail(ErrPause, "the checkpoint of %s is older than %s", pause, a.op)
		}
		for _, n := range l.requests {
			if n.op.Sent > pause.Answered && !n.includes(a.linkNode) {
				l.fail(ErrPause, "%s came after %s, but %s ran without it", pause, a.linkNode, n)
				break
			}
		}
	}
}
