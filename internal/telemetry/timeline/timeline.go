// Package timeline keeps an actor's latest incarnations in its record.
//
// The entries are written by the same transactions that change the actor's owner. So they cost no extra transaction,
// outlive any node, and cannot disagree with the record. No promise rests on them: the times are from
// whichever node made the step, and a timeline that cannot be decoded starts afresh.
package timeline

import (
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// Every request rewrites the record, so these are small.
const (
	maxEntries = 12
	// neverMerged is how many of the latest entries are always kept separate.
	neverMerged = 4
	maxCause    = 100
)

// End is how an entry ended.
type End uint8

// These are the ways in which an entry can end. The values are stored, in three bits.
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

// entry is the stored form of an actor.TimelineEntry.
type entry struct {
	node         string
	wakes        [len(actor.Tiers)]uint64
	began, ended int64 // Unix seconds

	// The entry covers the epochs above afterEpoch, up to and including lastEpoch. The same goes for the seqs of its requests.
	afterEpoch, lastEpoch actor.Epoch
	afterSeq, lastSeq     actor.Seq
	checkpoints           uint64
	head                  actor.Epoch

	end        End
	rolledBack bool
	// lost is how many of the entry's last requests a rollback undid.
	lost uint64
}

// log is a decoded timeline.
type log struct {
	entries []entry
	// cause is the error of the latest entry that crashed or failed.
	cause string
}

// Activated notes in a ownership.Activate that the actor wakes from a tier.
func Activated(s ownership.Step, tier string, now time.Time) ownership.Step {
	r := &s.Record
	l := decode(r.Timeline)
	if last := l.current(); last != nil {
		last.end = unknown
		last.lastEpoch = r.Epoch - 1
		last.lastSeq = r.Seq
		last.head = r.Head.Epoch
	}
	next := entry{node: r.Holder.Node, began: now.Unix(), afterEpoch: r.Epoch - 1, afterSeq: r.Seq}
	next.extendTo(*r, now)
	next.countWake(tier)
	l.entries = append(l.entries, next)
	l.shorten()
	r.Timeline = l.encode()
	return s
}

// Thawed notes a wake within an incarnation. The registry hears of it with the next step.
func Thawed(r actor.Record, tier string) actor.Record {
	l := decode(r.Timeline)
	if last := l.current(); last != nil {
		last.countWake(tier)
		r.Timeline = l.encode()
	}
	return r
}

// Committed notes the checkpoint, and the release if there is one, in a step that follows before.
func Committed(before actor.Record, s ownership.Step, now time.Time) ownership.Step {
	l := decode(before.Timeline)
	if last := l.current(); last != nil {
		last.extendTo(s.Record, now)
		if s.Record.Head != before.Head {
			last.checkpoints++
		}
		if !s.Record.Held() {
			last.end = Slept
		}
		s.Record.Timeline = l.encode()
	}
	return s
}

// Rebooted is Committed for a ownership.Reboot.
func Rebooted(before actor.Record, s ownership.Step, now time.Time) ownership.Step {
	l := decode(before.Timeline)
	if last := l.current(); last != nil {
		last.extendTo(s.Record, now)
		last.checkpoints++
		last.end = rebooted
		s.Record.Timeline = l.encode()
	}
	return s
}

// Abandoned notes why an incarnation was given up, and what that lost, in a step that follows before.
func Abandoned(before actor.Record, s ownership.Step, end End, cause string, now time.Time) ownership.Step {
	l := decode(before.Timeline)
	if last := l.current(); last != nil {
		last.extendTo(before, now)
		last.end = end
		last.rolledBack = before.Unsaved
		if before.Unsaved {
			last.lost = uint64(before.Seq - before.Settled)
		}
		if last.hasCause() {
			l.cause = strings.ToValidUTF8(cause[:min(len(cause), maxCause)], "")
		}
		s.Record.Timeline = l.encode()
	}
	return s
}

// Rebuilt notes, in what ownership.Rebuild made of before, that the rest of the timeline is from the store's catalog.
func Rebuilt(before, after actor.Record, now time.Time) actor.Record {
	l := decode(before.Timeline)
	if len(l.entries) == 0 {
		return after
	}
	if last := l.current(); last != nil {
		last.end = unknown
		last.lastEpoch = before.Epoch
		last.lastSeq = before.Seq
	}
	mark := entry{began: now.Unix(), afterEpoch: after.Epoch - 1, afterSeq: after.Seq, end: restored, rolledBack: true}
	mark.extendTo(after, now)
	l.entries = append(l.entries, mark)
	l.shorten()
	after.Timeline = l.encode()
	return after
}

// Forgotten notes the rollback of an ownership.CountRollback that follows before. The latest entry takes it, though it may have ended.
func Forgotten(before actor.Record, s ownership.Step, now time.Time) ownership.Step {
	if before.Held() {
		before.Unsaved = true
		return Abandoned(before, s, unknown, "", now)
	}
	l := decode(before.Timeline)
	if len(l.entries) == 0 {
		return s
	}
	last := &l.entries[len(l.entries)-1]
	last.rolledBack = true
	if last.end == Slept {
		last.end = unknown // The actor may have gone on from there. This also keeps the entry from being merged.
	}
	s.Record.Timeline = l.encode()
	return s
}

// current returns the entry that has not ended, or nil.
func (l *log) current() *entry {
	if n := len(l.entries); n > 0 && l.entries[n-1].end == open {
		return &l.entries[n-1]
	}
	return nil
}

// extendTo moves the end of the entry up to the state in r.
func (s *entry) extendTo(r actor.Record, now time.Time) {
	s.ended = max(s.began, now.Unix())
	s.lastEpoch = r.Epoch
	s.lastSeq = r.Seq
	s.head = r.Head.Epoch
}

func (s *entry) countWake(tier string) { s.wakes[max(0, slices.Index(actor.Tiers[:], tier))]++ }

func (s *entry) hasCause() bool { return s.end == Crashed || s.end == Failed }

// follows reports whether no epoch lies between the earlier entry and s.
func (s *entry) follows(earlier entry) bool { return s.afterEpoch == earlier.lastEpoch }

// shorten makes room for moves and crashes. It merges older entries if nothing but sleep came between them. Then it
// forgets the oldest entry, unless that is the latest rollback.
func (l *log) shorten() {
	if i := len(l.entries) - neverMerged - 1; i > 0 {
		a, b := l.entries[i-1], &l.entries[i]
		if a.node == b.node && a.end == Slept && b.end == Slept && b.follows(a) {
			b.began = a.began
			b.afterEpoch = a.afterEpoch
			b.afterSeq = a.afterSeq
			b.checkpoints = a.checkpoints + b.checkpoints
			for tier, n := range a.wakes {
				b.wakes[tier] += n
			}
			l.entries = slices.Delete(l.entries, i-1, i)
		}
	}
	if len(l.entries) > maxEntries {
		oldest := 0
		if l.entries[0].rolledBack && !slices.ContainsFunc(l.entries[1:], func(s entry) bool { return s.rolledBack }) {
			oldest = 1
		}
		l.entries = slices.Delete(l.entries, oldest, oldest+1)
	}
	if !slices.ContainsFunc(l.entries, func(s entry) bool { return s.hasCause() }) {
		l.cause = ""
	}
}

// LastAwake returns when an actor's latest incarnation began, was last saved or ended. It is zero if the actor has never run.
func LastAwake(r actor.Record) time.Time {
	entries := decode(r.Timeline).entries
	if len(entries) == 0 {
		return time.Time{}
	}
	return time.Unix(entries[len(entries)-1].ended, 0)
}

// Entries returns an actor's timeline, oldest first.
func Entries(r actor.Record) []actor.TimelineEntry {
	l := decode(r.Timeline)
	if last := l.current(); last != nil {
		last.lastEpoch = r.Epoch
		last.lastSeq = r.Seq
		last.head = r.Head.Epoch
		if !r.Held() {
			last.end = unknown
		}
	}
	out := make([]actor.TimelineEntry, len(l.entries))
	for i, s := range slices.Backward(l.entries) {
		o := actor.TimelineEntry{
			Node:        s.node,
			Began:       time.Unix(s.began, 0).UTC(),
			Wakes:       map[string]uint64{},
			FirstEpoch:  s.afterEpoch + 1,
			LastEpoch:   s.lastEpoch,
			Checkpoints: s.checkpoints,
			Checkpoint:  s.head,
			End:         endNames[s.end],
			RolledBack:  s.rolledBack,
		}
		for tier, n := range s.wakes {
			if n > 0 {
				o.Wakes[actor.Tiers[tier]] = n
			}
		}
		if i > 0 && s.follows(l.entries[i-1]) && l.entries[i-1].node != s.node {
			o.MovedFrom = l.entries[i-1].node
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
			o.Cause = l.cause
			l.cause = ""
		}
		out[i] = o
	}
	return out
}
