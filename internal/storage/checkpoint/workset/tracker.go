package workset

import (
	"slices"
	"sync"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

// The tracker remembers the order of a period's first pages. These bounds are in pages, and are judgements.
const (
	firstPages = mib / 2 // firstPages bounds History.First.
	earlyPages = 4 * mib // earlyPages bounds the pages whose order is remembered.
)

// Tracker records the pages that one awake period touches. It is safe for concurrent use.
type Tracker struct {
	// Grain, if it is set before use, makes the recall remember pages in aligned groups of this many.
	Grain uint32

	mu     sync.Mutex
	before History
	used   pageset.Set
	maybe  pageset.Set // maybe has the pages of MarkMaybe.
	order  []uint32    // order has the earliest pages, in the order of their first use.
	early  []uint32    // early has all that had been used at the last Learn that saw no sweep.

	matched  slotSet     // matched has the earlier periods that this one has been found to be like.
	expected pageset.Set // expected has the pages that are about to be read on a guess.
	guessed  int64       // guessed counts the reads of such pages. Restart does not reset it.
}

// NewTracker starts a period that follows those in before.
func NewTracker(before History) *Tracker { return &Tracker{before: before} }

// Before returns the history as it was when the period began.
func (t *Tracker) Before() History {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.before
}

// Restart forgets the period so far, and starts one that follows those in before.
func (t *Tracker) Restart(before History) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.before = before
	t.used = pageset.Set{}
	t.maybe = pageset.Set{}
	t.order = nil
	t.early = nil
	t.matched = 0
	t.expected = pageset.Set{}
}

// Mark counts pages as touched.
func (t *Tracker) Mark(pages []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.markLocked(pages)
}

// MarkMaybe notes pages that may have been touched. The recall remembers them, but no prediction does.
func (t *Tracker) MarkMaybe(pages []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, page := range pages {
		t.maybe.Add(page)
	}
}

// Guess says that pages are about to be read on a guess.
func (t *Tracker) Guess(pages []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, page := range pages {
		t.expected.Add(page)
	}
}

// MarkRead is like Mark, for pages that have been read. The first read of a page after a Guess does not count, because
// otherwise each period would inherit all the pages of those that it was matched with. MarkRead may change pages.
func (t *Tracker) MarkRead(pages []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	used := slices.DeleteFunc(pages, t.expected.Remove)
	t.guessed += int64(len(pages) - len(used))
	t.markLocked(used)
}

// Guessed returns how many reads MarkRead has not counted.
func (t *Tracker) Guessed() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.guessed
}

func (t *Tracker) noteMatch(like slotSet) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.matched |= like
}

// Recent returns the pages of this period and of the remembered ones, as sorted lists with the likeliest first.
// No page is in two lists. The last list has the pages that only one earlier period has touched.
func (t *Tracker) Recent() [][]uint32 {
	t.mu.Lock()
	defer t.mu.Unlock()
	lists := [][]uint32{t.used.Sorted()}
	for _, pages := range t.before.recall.ranked() {
		lists = append(lists, slices.DeleteFunc(pages, t.used.Has))
	}
	return lists
}

func (t *Tracker) markLocked(pages []uint32) {
	ordered := t.used.Len()+len(pages) <= earlyPages // The pages of one call have no order among them.
	for _, page := range pages {
		if t.used.Add(page) && ordered {
			t.order = append(t.order, page)
		}
	}
}

// Learn returns the history with this period in it, for a space that stores so many pages. However often a period is
// saved, it counts once.
func (t *Tracker) Learn(stored int) History {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := AwakePeriod{All: t.used.Sorted(), maybe: t.maybe.Sorted(), Early: t.early, matched: t.matched, grain: t.Grain}
	s.First = slices.Sorted(slices.Values(t.order[:min(len(t.order), firstPages)]))
	if !t.before.IsSweep(len(s.All), stored) {
		t.early = s.All
	} else if len(t.early) < len(t.order) {
		s.Early = slices.Sorted(slices.Values(t.order))
	}
	return t.before.Add(s, stored)
}
