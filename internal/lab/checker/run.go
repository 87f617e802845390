package checker

import (
	"fmt"
	"slices"
	"time"
)

// checkRecovery requires a durable audit of each remaining actor after the last fault. In a harmless run, it also requires
// that no actor was rolled back, unless it was asked to crash.
func (l *actorHistory) checkRecovery() {
	if l.h.Run.Harmless && len(l.crashes) == 0 {
		if i := slices.IndexFunc(l.views, func(op *Op) bool { return op.Rollbacks > 0 }); i >= 0 {
			l.fail(ErrHarm, "see %s", l.views[i])
		}
	}
	var quiet Time
	for _, f := range l.h.Faults {
		quiet = max(quiet, f.End)
	}
	audited := slices.ContainsFunc(l.answered, func(n *linkNode) bool {
		return n.op.Work.Audit && n.op.Durable && n.op.Sent >= quiet
	})
	if !audited && l.deleted == never && len(l.ops) > 0 {
		l.fail(ErrRecovery, "it gave no durable answer after the last fault; its last was %s", l.ops[len(l.ops)-1])
	}
}

// checkStrength fails a run that had too few answers, no report to the witness, or no fault that struck live work.
func checkStrength(h *History, actors []*actorHistory) (found []error) {
	s := summarize(h, actors)
	if s.Answers < max(h.Run.MinAnswers, 1) {
		found = append(found, fmt.Errorf("%w: %d requests were answered, and it takes %d", ErrWeak, s.Answers, max(h.Run.MinAnswers, 1)))
	}
	if s.Witnessed == 0 {
		found = append(found, fmt.Errorf("%w: no guest reached the witness", ErrWeak))
	}
	if s.Struck == 0 && !h.Run.Calm {
		found = append(found, fmt.Errorf("%w: none of %d faults struck live work", ErrWeak, len(h.Faults)))
	}
	return found
}

// Summary says what a run covered.
type Summary struct {
	Ops, Answers, Replays, Pauses, Witnessed int
	// Outcomes counts errors by code, and WokeFrom counts answers.
	Outcomes, WokeFrom map[string]int
	Faults, Struck     int
	Rollbacks, Lost    int
	Failovers          []Failover
}

// Failover times a node's death, up to the next answers of the actors that it
// rolled back and that a client was waiting for.
type Failover struct {
	Node        string
	Alone       bool // no other fault came with it
	Actors      int
	First, Last time.Duration
}

// Summarize counts what h covered.
func Summarize(h *History) Summary { return summarize(h, index(h, new([]error))) }

func summarize(h *History, actors []*actorHistory) Summary {
	faults := slices.DeleteFunc(slices.Clone(h.Faults), func(f Fault) bool { return f.Kind == FaultNoSaves }) // it only marks others
	s := Summary{Ops: len(h.Ops), Faults: len(faults), Outcomes: map[string]int{}, WokeFrom: map[string]int{}}
	for _, op := range h.Ops {
		switch {
		case op.Code != "":
			s.Outcomes[op.Code]++
		case op.Failure != "":
			s.Outcomes[string(op.Failure)]++
		case op.Replayed:
			s.Replays++
		case op.Kind == Pause:
			s.Pauses++
		}
	}
	s.Witnessed = len(filter(h.Outputs, func(out Output) bool { return out.Via == ViaWitness }))
	for _, l := range actors {
		s.Answers += len(l.answered)
		s.Lost += len(filter(l.requests, func(n *linkNode) bool { return n.lostBy != nil }))
		for _, n := range l.answered {
			s.WokeFrom[n.op.WokeFrom]++
		}
		s.Rollbacks += l.rollbacks()
	}
	for _, f := range faults {
		if slices.ContainsFunc(actors, func(l *actorHistory) bool { return l.struckBy(f) }) {
			s.Struck++
		}
		if f.Kind == FaultKill && f.Node {
			var took []time.Duration
			for _, l := range actors {
				if d := l.failover(f); d != never {
					took = append(took, d)
				}
			}
			together := filter(h.Faults, func(g Fault) bool { return g.overlaps(f.Start, f.End) })
			if len(took) > 0 {
				s.Failovers = append(s.Failovers, Failover{f.Target, len(together) == 1, len(took), slices.Min(took), slices.Max(took)})
			}
		}
	}
	return s
}

// minRebuildJump is more rollbacks than any run has. Only a rebuild of the registry raises a count by so much.
const minRebuildJump = 1e9

// rollbacks returns how often the actor was rolled back. The jump of a rebuild counts as one.
func (l *actorHistory) rollbacks() (n int) {
	var count uint64
	for _, op := range l.views {
		if op.Rollbacks >= count+minRebuildJump {
			n++
		} else if op.Rollbacks > count {
			n += int(op.Rollbacks - count)
		}
		count = max(count, op.Rollbacks)
	}
	return n
}

// lastBefore returns the last answer that came before t, or nil.
func (l *actorHistory) lastBefore(t Time) *linkNode {
	for _, n := range slices.Backward(l.answered) {
		if n.op.Answered < t {
			return n
		}
	}
	return nil
}

// struckBy reports whether f found the actor with work in hand, on the node
// that it struck if it struck one, and whether clients went on asking meanwhile.
func (l *actorHistory) struckBy(f Fault) bool {
	n := l.lastBefore(f.Start)
	if n == nil || n.op.Durable || f.Node && n.op.Node != f.Target {
		return false
	}
	return f.Start < n.op.Ended+max(n.op.Work.Hold, l.h.Run.CheckpointEvery) &&
		slices.ContainsFunc(l.ops, func(op *Op) bool { return op.Kind == Call && f.overlaps(op.Sent, op.Ended) })
}

// failover returns how long after f the actor answered again, or never unless
// f rolled it back and clients were asking from when the lease had to end.
func (l *actorHistory) failover(f Fault) time.Duration {
	n := l.lastBefore(f.Start)
	if n == nil || n.op.Node != f.Target || len(l.crashes) > 0 {
		return never
	}
	next := l.nextAnswer(n.Seq)
	for next != nil && next.op.Node == f.Target && next.op.Rollbacks == n.op.Rollbacks {
		next = l.nextAnswer(next.Seq) // it was on its way
	}
	if next == nil || next.op.Rollbacks == n.op.Rollbacks || !l.askedFor(f.Start+l.h.Run.Lease, next.op.Sent) {
		return never
	}
	return next.op.Answered - next.op.Work.Sleep - f.Start
}

// askedFor reports whether some call was waiting, with only short gaps, from one time to another.
func (l *actorHistory) askedFor(from, to Time) bool {
	const gap = 250 * time.Millisecond
	for _, op := range l.ops {
		if op.Kind == Call && op.Sent <= from+gap {
			from = max(from, op.Ended)
		}
	}
	return from >= to
}

func (s Summary) String() string {
	return fmt.Sprintf("%d ops: %d answers %v, %d replays, %d pauses, others %v; %d reports to the witness; "+
		"%d of %d faults struck live work; %d rollbacks lost %d requests",
		s.Ops, s.Answers, s.WokeFrom, s.Replays, s.Pauses, s.Outcomes, s.Witnessed, s.Struck, s.Faults, s.Rollbacks, s.Lost)
}
