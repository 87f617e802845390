package node

import (
	"context"
	"errors"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// Only a response proves that a request has run. Whatever cuts an exchange ends its lifetime, and one with no response
// passes noResponse. So the marks are made there, and not by a pause, a reboot or any other cause:
//
//   - A request that ends with no response has an unknown outcome for good. Its guest may never read it, or may finish it at any time.
//     The ledger says so at once, and the next commit adds it to the record's InPart.
//   - A response that the node cuts off is in Streaming of the next checkpoint, which holds the guest in its middle.
//     A crash from there, or a loss of that memory, adds it to InPart.
//
// actor.Record.Fate reads the marks.

// unfinished has the marks that no commit has yet.
type unfinished struct {
	unanswered []actor.Seq
	cutOff     []*exchange
}

// noteUnanswered follows a request that has ended with no response. No cut can hold its end before this returns.
func (x *exchange) noteUnanswered() {
	x.unanswered.Store(true)
	if x.reached.Load() {
		x.updateQuietly(func() { x.inc.unfinished.unanswered = append(x.inc.unfinished.unanswered, x.entry.Seq) })
	}
	if !x.concurrent && x.inc.ctx.Err() == nil { // fixEpoch sees to a concurrent one.
		x.instance.Ledger().Add(x.finalEntry(x.entry.Epoch))
	}
}

// noteEndLocked is part of the two steps that hide a response from a cut, and that may come in either order: the exchange's removal
// from the incarnation, and the end of its work. So a cut finds one that is cut off either as a stream or among the marks.
// A client that leaves has cut nothing off that it wants.
func (x *exchange) noteEndLocked() {
	cause := context.Cause(x.lifetime)
	if cause != nil && !errors.Is(cause, errClientGone) && x.isStreamLocked() && !x.brokenOff.Swap(true) {
		x.inc.unfinished.cutOff = append(x.inc.unfinished.cutOff, x)
	}
}

// markUnfinished comes just before a cut, and gives its checkpoint the marks.
func (a *localActor) markUnfinished(s *save, v view) {
	inc := a.inc
	a.node.mu.Lock()
	s.marks = unfinished{slices.Clone(inc.unfinished.unanswered), slices.Clone(inc.unfinished.cutOff)}
	a.node.mu.Unlock()
	unanswered := slices.Clone(s.marks.unanswered)
	var cutOff []actor.Seq
	for _, x := range s.marks.cutOff {
		cutOff = append(cutOff, x.entry.Seq)
		a.instance.Ledger().Add(x.finalEntry(x.epoch))
	}
	if v.Leaving() || v.Frozen { // The guest gets no further, and may yet need another checkpoint.
		s.marks.cutOff = nil
	}
	if inc.halted {
		for _, x := range s.split { // These have yet to notice their end.
			if x.reached.Load() {
				unanswered = append(unanswered, x.entry.Seq)
			}
		}
		if inc.rec.Head == inc.activated.Head {
			s.checkpoint.Streaming = slices.Concat(s.checkpoint.Streaming, inc.activated.Streaming)
		}
	}
	s.checkpoint.Unanswered = rangesOf(unanswered)
	s.checkpoint.Streaming = actor.Disjoint(slices.Concat(s.checkpoint.Streaming, rangesOf(cutOff)))
}

// forget removes the marks that a commit has. Those are the first ones, since only one cut is saved at a time.
func (u *unfinished) forget(committed unfinished) {
	u.unanswered = slices.Delete(u.unanswered, 0, len(committed.unanswered))
	u.cutOff = slices.Delete(u.cutOff, 0, len(committed.cutOff))
}

// rangesOf sorts seqs, and returns their ranges.
func rangesOf(seqs []actor.Seq) []actor.SeqRange {
	slices.Sort(seqs)
	return ownership.Ranges(slices.Compact(seqs))
}

// stillStreaming returns the Streaming of a release that needs no new checkpoint.
// It leaves out the responses that the guest had finished, and that the node has read to their ends since the cut.
func (inc *incarnation) stillStreaming() []actor.SeqRange {
	var whole []actor.Seq
	for seq, x := range inc.streamsAtCut {
		if !x.brokenOff.Load() {
			whole = append(whole, seq)
		}
	}
	return actor.Without(inc.rec.Streaming, rangesOf(whole))
}

// ofUnknownOutcome returns the entry for a request that the guest may or may not have carried out.
func ofUnknownOutcome(entry actor.Entry) actor.Entry {
	entry.Undone = true
	entry.Reach = actor.UndoneInPart
	return entry
}
