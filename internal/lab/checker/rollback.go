package checker

import "slices"

// checkRollback is promise 1: what a crash loses is announced, and it loses nothing that was safe.
func (l *actorHistory) checkRollback() {
	l.lossesAreCounted()
	l.lostTicksAreCounted()
	l.lossesAreListed()
	l.wholeAnswersAreNotInPart()
	l.epochsRise()
	l.countersRise()
	l.safeStaysSafe()
	l.savesAreTimely()
	l.overdueSavesStopDeliveries()
}

// lossesAreCounted checks that the count of rollbacks never falls, and that it rises with each crash that lost a request.
func (l *actorHistory) lossesAreCounted() {
	afterCrash := map[*linkNode]*linkNode{}
	for _, n := range l.requests {
		if n.lostBy != nil {
			afterCrash[n.lostBy] = n
		}
	}
	var least uint64
	var lost *linkNode
	for _, n := range l.requests {
		if afterCrash[n] != nil {
			least++
			lost = afterCrash[n]
		}
		if !n.op.OK() || n.op.Replayed {
			continue
		}
		if n.op.Rollbacks < least && lost != nil {
			l.fail(ErrRollback, "%s was lost, but the count of %s is below %d", lost, n.op, least)
		} else if n.op.Rollbacks < least {
			l.fail(ErrRollback, "the count fell from %d at %s", least, n.op)
		}
		least = n.op.Rollbacks
		lost = nil
	}
}

// lostTicksAreCounted looks for later work, of a hold or a stream, that went without the count rising.
func (l *actorHistory) lostTicksAreCounted() {
	for _, out := range l.outputs {
		tick := l.nodes[out.Link]
		if tick == nil || !tick.Tick || tick.base == nil || !tick.op.OK() || tick.op.Replayed {
			continue
		}
		if tick.op.Work.Stream > 0 && out.Via != ViaStream {
			continue // the stream may have been over
		}
		next := l.nextAnswer(tick.base.Seq)
		for next != nil && next.op.Sent < out.Seen {
			next = l.nextAnswer(next.Seq)
		}
		if next == nil || next.includes(tick) {
			continue
		}
		if next.op.Rollbacks != tick.op.Rollbacks {
			if out.Via == ViaStream {
				l.cutStreamIsListed(tick, next.op)
			}
			continue
		}
		if out.Via == ViaStream || !l.busy(tick.op.Sent, out.Seen, endsHold) {
			l.fail(ErrRollback, "%s got out at %v and was lost, but %s has the same count", tick, out.Seen, next.op)
		}
	}
}

// cutStreamIsListed checks that each GET after an answer that lacks a stream's tick lists that request as lost, or as undone in part.
func (l *actorHistory) cutStreamIsListed(tick *linkNode, lacking *Op) {
	for _, get := range l.views {
		if get.Kind == Get && get.Sent > lacking.Ended && !lists(get.Lost, tick.op.Seq) && !lists(get.InPart, tick.op.Seq) {
			l.fail(ErrRollback, "%s was streamed and then undone, but %s calls its request kept", tick, get)
			return
		}
	}
}

// wholeAnswersAreNotInPart checks that no GET lists a request as undone in part whose durable answer has ended.
func (l *actorHistory) wholeAnswersAreNotInPart() {
	for _, get := range filter(l.views, func(op *Op) bool { return len(op.InPart) > 0 }) {
		for _, n := range l.answered {
			if n.op.Durable && n.op.Failure == "" && !n.op.Replayed && lists(get.InPart, n.Seq) {
				l.fail(ErrRollback, "%s lists as undone in part the durable %s", get, n.op)
				return
			}
		}
	}
}

func lists(ranges []Range, seq uint64) bool {
	return slices.ContainsFunc(ranges, func(r Range) bool { return r.First <= seq && seq <= r.Last })
}

func endsHold(op *Op) bool { return op.Kind == Pause || op.Kind == Resume || op.Kind == Delete }

// lossesAreListed checks that a GET lists every request known to be lost, and none that survived.
func (l *actorHistory) lossesAreListed() {
	for _, get := range l.views {
		if get.Kind != Get {
			continue
		}
		for _, n := range l.requests {
			listed := lists(get.Lost, n.Seq)
			if listed && n.alive > get.Answered {
				l.fail(ErrRollback, "%s lists as lost %s, which lived on", get, n)
				break
			}
			if !listed && n.lostBy != nil && n.lostBy.seen < get.Sent {
				l.fail(ErrRollback, "%s does not list the lost %s", get, n)
				break
			}
		}
	}
}

// epochsRise checks that epochs never fall, that a crash ends an epoch and loses all of it or none, and that no request
// runs in an epoch that has been checkpointed.
func (l *actorHistory) epochsRise() {
	for i := 1; i < len(l.requests); i++ {
		prev, n := l.requests[i-1], l.requests[i]
		if n.Epoch < prev.Epoch || n.Epoch == prev.Epoch && !n.includes(prev) {
			l.fail(ErrRollback, "%s needs a higher epoch than %s", n, prev)
		}
		if n.Epoch == prev.Epoch && n.lostBy != nil && n.lostBy != prev.lostBy && n.includes(prev) {
			l.fail(ErrRollback, "half an epoch came back: %s was lost without %s", n, prev)
		}
	}
	newest := highest(l.views, answeredAt, func(op *Op) uint64 { return op.Checkpoint })
	for _, n := range l.requests {
		if v := newest(n.op.Sent); v != nil && v.Checkpoint > 0 && n.Epoch <= v.Checkpoint {
			l.fail(ErrRollback, "%s ran in an epoch that had ended by %s", n, v)
		}
	}
	for i := 1; i < len(l.answered); i++ {
		if prev, n := l.answered[i-1], l.answered[i]; n.op.Rollbacks > prev.op.Rollbacks && n.Epoch == prev.Epoch {
			l.fail(ErrRollback, "a crash came between %s and %s, in one epoch", prev.op, n.op)
		}
	}
}

// countersRise checks that no answer reports fewer rollbacks, or an older checkpoint, than one that came before it was
// asked for.
func (l *actorHistory) countersRise() {
	checkpoint := func(op *Op) uint64 { return op.Checkpoint }
	count := highest(l.views, answeredAt, func(op *Op) uint64 { return op.Rollbacks })
	committed := highest(l.views, answeredAt, checkpoint)
	// A GET may learn of a commit before the node that made it does.
	told := highest(filter(l.views, func(op *Op) bool { return op.Kind != Get }), answeredAt, checkpoint)
	for _, op := range l.views {
		if v := count(op.Sent); v != nil && op.Rollbacks < v.Rollbacks {
			l.fail(ErrRollback, "the count fell between %s and %s", v, op)
		}
		v := committed(op.Sent)
		if op.Kind == Call {
			v = told(op.Sent)
		}
		if v != nil && op.Checkpoint < v.Checkpoint {
			l.fail(ErrRollback, "the checkpoint fell between %s and %s", v, op)
		}
	}
}

// safeStaysSafe checks that no request is lost once a client has been told that it is in a checkpoint.
func (l *actorHistory) safeStaysSafe() {
	newest := map[uint64]*Op{} // by count
	for _, op := range l.views {
		// Promise 2 judges what pauses say.
		if v := newest[op.Rollbacks]; op.Kind != Pause && (v == nil || op.Checkpoint > v.Checkpoint) {
			newest[op.Rollbacks] = op
		}
	}
	for _, n := range l.answered {
		if v := newest[n.op.Rollbacks]; n.lostBy != nil && v != nil && v.Checkpoint >= n.Epoch {
			l.fail(ErrRollback, "%s was safe according to %s, but %s ran without it", n, v, n.lostBy)
		}
	}
	for _, op := range l.ops {
		if op.Kind != Call || !op.Durable || !op.OK() {
			continue
		}
		if n := l.nodes[op.Link]; n != nil && n.lostBy != nil {
			l.fail(ErrRollback, "%s was durable, but %s ran without it", op, n.lostBy)
		}
		if !op.Replayed && op.Checkpoint < op.Epoch {
			l.fail(ErrRollback, "the durable %s came before its checkpoint", op)
		}
	}
}

// savesAreTimely checks that, without faults, each answered request is in a checkpoint soon after --checkpoint-every.
func (l *actorHistory) savesAreTimely() {
	var longest Time
	for _, op := range l.ops {
		longest = max(longest, op.Work.Sleep)
	}
	for _, n := range l.answered {
		due := n.op.Ended + l.h.Run.CheckpointEvery + longest + normalDelay
		due += l.h.lag(n.op.Ended, due)
		v := l.nextView(due)
		if v == nil || n.op.Failure != "" || !l.undisturbed(n.op.Sent, due) {
			continue
		}
		if v.Rollbacks == n.op.Rollbacks && v.Checkpoint < n.Epoch || n.lostBy != nil && n.lostBy.op.Sent > due {
			l.fail(errLateSave, "%s was in no checkpoint by %v: see %s", n, due, v)
		}
	}
}

// overdueSavesStopDeliveries checks that no request is delivered while an acknowledged one has been unsaved for three
// times --checkpoint-every. That holds under any fault and needs no allowance: the node's count starts before
// the client has the answer, and a request is delivered after it is sent.
func (l *actorHistory) overdueSavesStopDeliveries() {
	const intervals = 3
	overdueAt := func(n *linkNode) Time { return n.op.Ended + intervals*l.h.Run.CheckpointEvery }
	for i, later := range l.answered {
		// An earlier answer is unsaved if its epoch is above the checkpoint that the later one reports.
		for _, earlier := range slices.Backward(l.answered[:i]) {
			if earlier.Epoch <= later.op.Checkpoint || earlier.op.Rollbacks != later.op.Rollbacks {
				break
			}
			if earlier.op.Failure == "" && overdueAt(earlier) < later.op.Sent && l.h.cannotBeSaved(earlier, later) {
				l.fail(ErrRollback, "%s was delivered although %s had been unsaved for too long", later.op, earlier.op)
				return
			}
		}
	}
}

// cannotBeSaved reports whether an answer was surely unsaved when a later one, which reports no checkpoint of it, was given.
// A checkpoint is reported only once the store's catalog has it, and a fault can delay that for long after the commit.
func (h *History) cannotBeSaved(earlier, later *linkNode) bool {
	return earlier.Epoch == later.Epoch || slices.ContainsFunc(h.Faults, func(f Fault) bool {
		return f.Kind == FaultNoSaves && f.Start < earlier.op.Sent && later.op.Sent < f.End
	})
}
