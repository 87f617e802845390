package workset

import (
	"slices"
	"sync"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

const (
	firstPages = mib / 2
	earlyPages = 4 * mib
)

// Tracker records one stay. It is safe for concurrent use.
type Tracker struct {
	// Grain, if set before use, is the size of the aligned groups of pages in which stays are kept apart.
	Grain uint32

	mu     sync.Mutex
	before History
	used   pageset.Set
	order  []uint32 // the earliest pages, as they came
	early  []uint32 // all that was used at the last Learn that saw no sweep

	matched  slotSet     // the earlier stays that this one has been found to be like
	expected pageset.Set // are about to be read on a guess
	guessed  int64       // how many of those have been read, in this stay or before a Restart
}

// NewTracker starts a stay that follows those in before.
func NewTracker(before History) *Tracker { return &Tracker{before: before} }

// Before returns the history as it was when the stay began.
func (t *Tracker) Before() History {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.before
}

// Restart forgets the stay so far, and starts one that follows those in before.
func (t *Tracker) Restart(before History) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.before = before
	t.used = pageset.Set{}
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

// Guess says that pages are about to be read on a guess.
func (t *Tracker) Guess(pages []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, page := range pages {
		t.expected.Add(page)
	}
}

// MarkRead is Mark for pages that have been read. The first read of a page after a Guess does
// not count, or else each stay would inherit all that it was matched with. MarkRead may change pages.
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

// Recent returns the pages of this stay and of the remembered ones, as sorted lists with the likeliest first.
// No page is in two lists. The last list has the pages that only one earlier stay has touched.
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
	ordered := t.used.Len()+len(pages) <= earlyPages // within one call there is no order
	for _, page := range pages {
		if t.used.Add(page) && ordered {
			t.order = append(t.order, page)
		}
	}
}

// Learn returns the history with this stay in it. However often a stay is saved, it counts once.
func (t *Tracker) Learn(stored int) History {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := AwakePeriod{All: t.used.Sorted(), Early: t.early, matched: t.matched, grain: t.Grain}
	s.First = slices.Sorted(slices.Values(t.order[:min(len(t.order), firstPages)]))
	if !t.before.IsSweep(len(s.All), stored) {
		t.early = s.All
	} else if len(t.early) < len(t.order) {
		s.Early = slices.Sorted(slices.Values(t.order))
	}
	return t.before.Add(s, stored)
}
