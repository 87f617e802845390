package workset

import (
	"slices"
	"sync"

	"github.com/torpor-dev/torpor/internal/checkpoint/pageset"
)

const (
	firstPages = mib / 2
	earlyPages = 4 * mib
)

// Tracker records one stay. It is safe for concurrent use.
type Tracker struct {
	mu     sync.Mutex
	before History
	used   pageset.Set
	order  []uint32 // the earliest pages, as they came
	early  []uint32 // all that was used at the last Learn that saw no sweep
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
}

// Mark counts pages as touched.
func (t *Tracker) Mark(pages []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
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
	s := Stay{All: t.used.Sorted(), Early: t.early}
	s.First = slices.Sorted(slices.Values(t.order[:min(len(t.order), firstPages)]))
	if !t.before.IsSweep(len(s.All), stored) {
		t.early = s.All
	} else if len(t.early) < len(t.order) {
		s.Early = slices.Sorted(slices.Values(t.order))
	}
	return t.before.Add(s, stored)
}
