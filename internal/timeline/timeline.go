// Package timeline keeps an actor's latest stays in its record.
//
// They ride on the steps of the lease, so they cost no transaction, outlive any node, and
// cannot disagree with the record. Nothing but people reads them: the times are from
// whichever node made the step, and a timeline that cannot be decoded starts afresh.
package timeline

import (
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lease"
)

// Every request rewrites the record, so these are small.
const (
	maxStays = 12
	apart    = 4 // so many of the latest are never folded together
	maxCause = 100
)

// End is how a stay ended.
type End uint8

// The ends. They are stored, in three bits.
const (
	open     End = iota
	Slept        // it was saved and released
	Crashed      // the guest exited, or ran out of memory
	Failed       // its node could not go on with it
	NodeLost     // its node's lease ran out
	restored     // the registry was rebuilt from the store
	unknown      // a step ended it without saying so
	rebooted     // a reboot saved its files, and gave up its memory
)

var endNames = [8]string{"", "slept", "crashed", "failed", "node_lost", "restored", "unknown", "rebooted"}

type stay struct {
	node         string
	wakes        [len(actor.Tiers)]uint64
	began, ended int64 // Unix seconds

	// It had the epochs and the requests after these, up to and including those.
	afterEpoch, lastEpoch actor.Epoch
	afterSeq, lastSeq     actor.Seq
	checkpoints           uint64
	head                  actor.Epoch

	end        End
	rolledBack bool
	lost       uint64 // of its last requests
}

type log struct {
	stays []stay
	cause string // of the latest stay that crashed or failed
}

// Activated notes in a lease.Activate that the actor wakes from a tier.
func Activated(s lease.Step, tier string, now time.Time) lease.Step {
	r := &s.Record
	l := decode(r.Timeline)
	if last := l.current(); last != nil {
		last.end, last.lastEpoch, last.lastSeq, last.head = unknown, r.Epoch-1, r.Seq, r.Head.Epoch
	}
	next := stay{node: r.Holder.Node, began: now.Unix(), afterEpoch: r.Epoch - 1, afterSeq: r.Seq}
	next.reach(*r, now)
	next.woke(tier)
	l.stays = append(l.stays, next)
	l.shorten()
	r.Timeline = l.encode()
	return s
}

// Thawed notes a wake within an incarnation. The registry hears of it with the next step.
func Thawed(r actor.Record) actor.Record {
	l := decode(r.Timeline)
	if last := l.current(); last != nil {
		last.woke("memory")
		r.Timeline = l.encode()
	}
	return r
}

// Committed notes the checkpoint, and the release if there is one, in a step that follows before.
func Committed(before actor.Record, s lease.Step, now time.Time) lease.Step {
	l := decode(before.Timeline)
	if last := l.current(); last != nil {
		if last.reach(s.Record, now); s.Record.Head != before.Head {
			last.checkpoints++
		}
		if !s.Record.Held() {
			last.end = Slept
		}
		s.Record.Timeline = l.encode()
	}
	return s
}

// Rebooted is Committed for a lease.Reboot.
func Rebooted(before actor.Record, s lease.Step, now time.Time) lease.Step {
	l := decode(before.Timeline)
	if last := l.current(); last != nil {
		last.reach(s.Record, now)
		last.checkpoints++
		last.end = rebooted
		s.Record.Timeline = l.encode()
	}
	return s
}

// Abandoned notes why an incarnation was given up, and what that lost, in a step that follows before.
func Abandoned(before actor.Record, s lease.Step, end End, cause string, now time.Time) lease.Step {
	l := decode(before.Timeline)
	if last := l.current(); last != nil {
		last.reach(before, now)
		if last.end, last.rolledBack = end, before.Unsaved; before.Unsaved {
			last.lost = uint64(before.Seq - before.Settled)
		}
		if last.hasCause() {
			l.cause = strings.ToValidUTF8(cause[:min(len(cause), maxCause)], "")
		}
		s.Record.Timeline = l.encode()
	}
	return s
}

// Rebuilt notes, in what lease.Rebuild made of before, that the rest of the timeline is from the store's catalog.
func Rebuilt(before, after actor.Record, now time.Time) actor.Record {
	l := decode(before.Timeline)
	if len(l.stays) == 0 {
		return after
	}
	if last := l.current(); last != nil {
		last.end, last.lastEpoch, last.lastSeq = unknown, before.Epoch, before.Seq
	}
	mark := stay{began: now.Unix(), afterEpoch: after.Epoch - 1, afterSeq: after.Seq, end: restored, rolledBack: true}
	mark.reach(after, now)
	l.stays = append(l.stays, mark)
	l.shorten()
	after.Timeline = l.encode()
	return after
}

// current returns the stay that has not ended, or nil.
func (l *log) current() *stay {
	if n := len(l.stays); n > 0 && l.stays[n-1].end == open {
		return &l.stays[n-1]
	}
	return nil
}

func (s *stay) reach(r actor.Record, now time.Time) {
	s.ended, s.lastEpoch, s.lastSeq, s.head = max(s.began, now.Unix()), r.Epoch, r.Seq, r.Head.Epoch
}

func (s *stay) woke(tier string) { s.wakes[max(0, slices.Index(actor.Tiers[:], tier))]++ }

func (s *stay) hasCause() bool { return s.end == Crashed || s.end == Failed }

func (s *stay) follows(earlier stay) bool { return s.afterEpoch == earlier.lastEpoch }

// shorten makes room for moves and crashes. It folds older stays together if nothing
// but sleep came between them, and then forgets the oldest, bar the latest rollback.
func (l *log) shorten() {
	if i := len(l.stays) - apart - 1; i > 0 {
		if a, b := l.stays[i-1], &l.stays[i]; a.node == b.node && a.end == Slept && b.end == Slept && b.follows(a) {
			b.began, b.afterEpoch, b.afterSeq, b.checkpoints = a.began, a.afterEpoch, a.afterSeq, a.checkpoints+b.checkpoints
			for tier, n := range a.wakes {
				b.wakes[tier] += n
			}
			l.stays = slices.Delete(l.stays, i-1, i)
		}
	}
	if len(l.stays) > maxStays {
		oldest := 0
		if l.stays[0].rolledBack && !slices.ContainsFunc(l.stays[1:], func(s stay) bool { return s.rolledBack }) {
			oldest = 1
		}
		l.stays = slices.Delete(l.stays, oldest, oldest+1)
	}
	if !slices.ContainsFunc(l.stays, func(s stay) bool { return s.hasCause() }) {
		l.cause = ""
	}
}

// Stays returns an actor's timeline, oldest first.
func Stays(r actor.Record) []actor.Stay {
	l := decode(r.Timeline)
	if last := l.current(); last != nil {
		if last.lastEpoch, last.lastSeq, last.head = r.Epoch, r.Seq, r.Head.Epoch; !r.Held() {
			last.end = unknown
		}
	}
	out := make([]actor.Stay, len(l.stays))
	for i, s := range slices.Backward(l.stays) {
		o := actor.Stay{Node: s.node, Began: time.Unix(s.began, 0).UTC(), Wakes: map[string]uint64{}, FirstEpoch: s.afterEpoch + 1, LastEpoch: s.lastEpoch,
			Checkpoints: s.checkpoints, Checkpoint: s.head, End: endNames[s.end], RolledBack: s.rolledBack}
		for tier, n := range s.wakes {
			if n > 0 {
				o.Wakes[actor.Tiers[tier]] = n
			}
		}
		if i > 0 && s.follows(l.stays[i-1]) && l.stays[i-1].node != s.node {
			o.MovedFrom = l.stays[i-1].node
		}
		if s.end != open {
			o.Ended = time.Unix(s.ended, 0).UTC()
		}
		if s.lastSeq > s.afterSeq {
			o.Requests = &actor.SeqRange{First: s.afterSeq + 1, Last: s.lastSeq}
		}
		if s.lost > 0 {
			o.Lost = &actor.SeqRange{First: s.lastSeq - actor.Seq(s.lost) + 1, Last: s.lastSeq}
		}
		if s.hasCause() {
			o.Cause, l.cause = l.cause, ""
		}
		out[i] = o
	}
	return out
}
