package workset

import (
	"slices"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

const (
	// minHits is the fewest misses from which a period is recognized. With 16, the few pages of a language's runtime
	// matched periods whose other pages were random, and `torpor bench full` fetched a tenth more.
	minHits = 32
	// Misses that lie close together are one piece of evidence, so only the first in each region of regionPages pages
	// counts. That is the length of the benchmark's runs, which matched periods at random while each of their misses
	// counted.
	regionPages = 16
	// A sweep is fetched only after one in sweepShare of its pages was missed. The benchmark's compiler
	// misses one in fifty of a workspace's memory, and then needs no more.
	sweepShare = 20
)

// A Threshold says how much evidence a Matcher needs before it fetches a period.
type Threshold struct {
	// PagesPerHit is the most pages that are fetched for each miss that the period would have prevented.
	PagesPerHit int
	// Unusual is a multiple of the pages that a period usually touches. A period that is four times the usual size
	// and covers a third of the space is hit by any miss, so it is fetched only after this many pages were missed.
	Unusual float64
}

// A Matcher tells from the misses of a period which earlier periods it is like. It is not safe for concurrent use.
type Matcher struct {
	tracker   *Tracker
	threshold Threshold
	typical   int // typical is how many pages a period usually touches.

	left        recall      // left has the remembered pages that have been neither predicted nor returned by Miss.
	unfetched   int         // unfetched counts all such stored pages, whether or not they are remembered.
	sizes       [slots]int  // sizes counts the pages of each slot in left.
	hits        [slots]int  // hits counts the misses that lay in each slot's period, since the last match.
	misses      int         // misses counts all the misses since the last match.
	missedPages int         // missedPages counts the pages that were loaded for misses in this whole period.
	regions     pageset.Set // regions has the regions that have had a miss.
}

// NewMatcher returns a matcher for a space that stores so many pages. It leaves out
// the sorted pages that are being fetched anyway, and those for which isStored is false.
func (t *Tracker) NewMatcher(threshold Threshold, stored int, fetched []uint32, isStored func(page uint32) bool) *Matcher {
	before := t.Before()
	m := &Matcher{tracker: t, threshold: threshold, typical: before.typical(), unfetched: stored - len(fetched)}
	earlier := before.recall
	for i, page := range earlier.pages {
		for len(fetched) > 0 && fetched[0] < page {
			fetched = fetched[1:]
		}
		predicted := len(fetched) > 0 && fetched[0] == page
		if !predicted && isStored(page) {
			m.left.append(page, earlier.periods[i])
			countSlots(&m.sizes, earlier.periods[i])
		}
	}
	return m
}

// Miss says that the guest waits for a page, and that count pages are being loaded for it.
// It returns the sorted pages that have become worth fetching, if any. It returns no page twice.
func (m *Matcher) Miss(page uint32, count int) []uint32 {
	m.missedPages += count
	if !m.regions.Add(page / regionPages) {
		return nil
	}
	m.misses++
	if m.misses > 32*minHits {
		// Old misses fade, so that a later request of the same period can be recognized too.
		m.misses /= 2
		for slot := range slots {
			m.hits[slot] /= 2
		}
	}
	i, recalled := slices.BinarySearch(m.left.pages, page)
	if !recalled {
		return nil
	}
	countSlots(&m.hits, m.left.periods[i])

	best := -1
	for slot := range slots {
		if m.convincing(slot) && (best < 0 || m.density(slot) > m.density(best)) {
			best = slot
		}
	}
	if best < 0 {
		return nil
	}
	m.tracker.noteMatch(1 << best)
	return m.take(m.like(best))
}

// like returns the slot best, and the slots that have three quarters of their pages in common with it. No two runs of a
// tool touch exactly the same pages, so those slots are fetched too.
func (m *Matcher) like(best int) (like slotSet) {
	var shared [slots]int
	for _, periods := range m.left.periods {
		if periods>>best&1 != 0 {
			countSlots(&shared, periods)
		}
	}
	for slot, size := range m.sizes {
		if size > 0 && 4*shared[slot] >= 3*size {
			like |= 1 << slot
		}
	}
	return like
}

// convincing reports whether the misses so far justify fetching the rest of a slot's period.
func (m *Matcher) convincing(slot int) bool {
	hits := m.hits[slot]
	size := m.sizes[slot]
	if hits < max(minHits, size/m.threshold.PagesPerHit) {
		return false
	}
	if size < m.typical/3 {
		return false // Any two periods differ by this much, so this was not another kind of request.
	}
	// share is the part of the misses that lay in the slot. chance is the part that would have, if they fell at random.
	share := float64(hits) / float64(m.misses)
	chance := float64(size) / float64(max(m.unfetched, size))
	if chance > 1.0/3 {
		sweep := size > 4*m.typical
		unusual := float64(m.missedPages) >= m.threshold.Unusual*float64(m.typical) && m.missedPages >= size/sweepShare
		return sweep && unusual && share >= 3.0/4
	}
	return share >= 1.0/3+chance
}

// density returns a slot's hits for each page that it would fetch.
func (m *Matcher) density(slot int) float64 {
	return float64(m.hits[slot]) / float64(max(m.sizes[slot], 1))
}

// take removes and returns the pages of some slots, and starts the counts afresh.
func (m *Matcher) take(set slotSet) (taken []uint32) {
	old := m.left
	m.left = recall{pages: old.pages[:0], periods: old.periods[:0]}
	m.sizes = [slots]int{}
	m.hits = [slots]int{}
	m.misses = 0
	for i, page := range old.pages {
		periods := old.periods[i]
		if periods&set != 0 {
			taken = append(taken, page)
			continue
		}
		m.left.append(page, periods)
		countSlots(&m.sizes, periods)
	}
	m.unfetched -= len(taken)
	return taken
}
