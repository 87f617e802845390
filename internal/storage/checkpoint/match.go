package checkpoint

import (
	"slices"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/workset"
)

// grains says, for each of the guest's spaces, how many neighbouring pages are remembered as one. Page by page, the
// awake periods of a real heap take 30,000 runs in each manifest. A disk's neighbouring blocks belong to other files, so
// the disk is remembered exactly.
var grains = [guestSpaces]uint32{index.Memory: 4, index.Disk: 1}

// matchThresholds says, for each of the guest's spaces, how much evidence it takes to fetch the rest of an earlier awake period.
// Most files are small and each takes a request, so the disk needs more. journal/matched-working-sets.md has the
// figures.
var matchThresholds = [guestSpaces]workset.Threshold{
	index.Memory: {PagesPerHit: 256, Unusual: 0.5},
	index.Disk:   {PagesPerHit: 32, Unusual: 2},
}

// Miss says that the guest waits for a page that was not predicted, and that count pages are being loaded for it. When
// the misses show which earlier awake periods are like this one, Miss returns the rest of their pages, sorted. It does
// no I/O.
func (s *Space) Miss(page uint32, count int) []uint32 {
	s.matching.Lock()
	defer s.matching.Unlock()
	return s.matcherLocked().Miss(page, count)
}

// prepareMatcher makes the matcher ahead of the first miss, because that takes 8 ms for a coding agent's workspace.
func (s *Space) prepareMatcher() {
	s.matching.Lock()
	defer s.matching.Unlock()
	s.matcherLocked()
}

// matcherLocked returns the matcher, which it makes if need be.
//
// Preconditions: s.matching is held.
func (s *Space) matcherLocked() *workset.Matcher {
	if s.matcher == nil {
		s.matcher = s.newMatcher()
	}
	return s.matcher
}

func (s *Space) newMatcher() *workset.Matcher {
	s.im.mu.RLock()
	stored := s.im.parent.index
	s.im.mu.RUnlock()
	fetched := s.working()
	if s.id == index.Disk {
		fetched = s.Constant() // The rest of a disk's working set is fetched only as far as the engine's cache.
	}
	isStored := func(page uint32) bool { return stored.Has(s.id, page) }
	return s.tracker.NewMatcher(matchThresholds[s.id], stored.Count(s.id), fetched, isStored)
}

// Recent returns the pages that this awake period and the remembered ones have used, as sorted lists with the likeliest
// first. No page is in two lists. It does no I/O.
func (s *Space) Recent() [][]uint32 {
	lists := s.tracker.Recent()
	s.im.mu.RLock()
	defer s.im.mu.RUnlock()
	for i, pages := range lists {
		lists[i] = slices.DeleteFunc(pages, func(n uint32) bool { return !s.hasLocked(n) })
	}
	return lists
}

// Recalled counts the pages that the remembered awake periods have used. It does no I/O.
func (s *Space) Recalled() int { return s.tracker.Before().Recalled() }

// hasLocked reports whether a page holds anything but zeros.
func (s *Space) hasLocked(n uint32) bool {
	for _, c := range s.im.layersLocked() {
		if p, changed := c.pages[s.id].Get(n); changed {
			return p != nil
		}
	}
	return s.im.parent.index.Has(s.id, n)
}

// Guess says that these pages are about to be read on a guess. The next ReadAt of each does not count as a use.
func (s *Space) Guess(pages []uint32) { s.tracker.Guess(pages) }

// Guessed returns how many pages ReadAt has read on a guess.
func (s *Space) Guessed() int64 { return s.tracker.Guessed() }
