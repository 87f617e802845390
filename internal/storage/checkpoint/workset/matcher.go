package workset

import (
	"slices"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

const (
	// leastHits is the fewest misses from which a stay is recognized. With 16, the few pages of a language's
	// runtime matched stays whose other pages were random, and `torpor bench full` fetched a tenth more.
	leastHits = 32
	// Misses that lie close together are one piece of evidence, so only the first in each region of this many pages counts.
	// It is the length of the benchmark's runs, which matched stays at random while each of their misses counted.
	regionPages = 16
	// A sweep is fetched only after one in sweepShare of its pages was missed. The benchmark's compiler
	// misses one in fifty of a workspace's memory, and then needs no more.
	sweepShare = 20
)

// A Threshold says how much evidence a Matcher needs before it fetches a stay.
type Threshold struct {
	// PagesPerHit is the most pages that are fetched for each miss that the stay would have prevented.
	PagesPerHit int
	// Unusual is a multiple of the pages that a stay usually touches. A stay that is four times the usual size
	// and covers a third of the space is hit by any miss, so it is fetched only after this many pages were missed.
	Unusual float64
}

// A Matcher tells from the misses of a stay which earlier stays it is like. It is not safe for concurrent use.
type Matcher struct {
	tracker *Tracker
	price   Threshold
	typical int

	left        recall      // the pages that have been neither predicted nor returned
	unfetched   int         // all the stored pages that have been neither, whether or not they are recalled
	sizes       [slots]int  // the pages of each stay in left
	hits        [slots]int  // the misses in each stay since the last match
	misses      int         // since the last match
	missedPages int         // in the whole stay
	regions     pageset.Set // those that have had a miss
}

// NewMatcher returns a matcher for a space that stores so many pages. It leaves out
// the sorted pages that are being fetched anyway, and those for which isStored is false.
func (t *Tracker) NewMatcher(price Threshold, stored int, fetched []uint32, isStored func(page uint32) bool) *Matcher {
	before := t.Before()
	m := &Matcher{tracker: t, price: price, typical: before.typical(), unfetched: stored - len(fetched)}
	earlier := before.recall
	for i, page := range earlier.pages {
		for len(fetched) > 0 && fetched[0] < page {
			fetched = fetched[1:]
		}
		predicted := len(fetched) > 0 && fetched[0] == page
		if !predicted && isStored(page) {
			m.left.append(page, earlier.stays[i])
			countSlots(&m.sizes, earlier.stays[i])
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
	if m.misses > 32*leastHits {
		// Old misses fade, so that a later request of the same stay can be recognized too.
		m.misses /= 2
		for slot := range slots {
			m.hits[slot] /= 2
		}
	}
	i, recalled := slices.BinarySearch(m.left.pages, page)
	if !recalled {
		return nil
	}
	countSlots(&m.hits, m.left.stays[i])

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

// like returns a slot, and the slots that have three quarters of their pages in common with it.
// No two runs of a tool are alike, so those are fetched too.
func (m *Matcher) like(best int) (like slotSet) {
	var shared [slots]int
	for _, stays := range m.left.stays {
		if stays>>best&1 != 0 {
			countSlots(&shared, stays)
		}
	}
	for slot, size := range m.sizes {
		if size > 0 && 4*shared[slot] >= 3*size {
			like |= 1 << slot
		}
	}
	return like
}

// convincing reports whether the misses so far justify fetching the rest of a slot's stay.
func (m *Matcher) convincing(slot int) bool {
	hits, size := m.hits[slot], m.sizes[slot]
	if hits < max(leastHits, size/m.price.PagesPerHit) {
		return false
	}
	if size < m.typical/3 {
		return false // any two stays differ by this much, so it is no other kind of request
	}
	share := float64(hits) / float64(m.misses)
	chance := float64(size) / float64(max(m.unfetched, size))
	if chance > 1.0/3 {
		sweep := size > 4*m.typical
		unusual := float64(m.missedPages) >= m.price.Unusual*float64(m.typical) && m.missedPages >= size/sweepShare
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
	m.left = recall{pages: old.pages[:0], stays: old.stays[:0]}
	m.sizes = [slots]int{}
	m.hits = [slots]int{}
	m.misses = 0
	for i, page := range old.pages {
		stays := old.stays[i]
		if stays&set != 0 {
			taken = append(taken, page)
			continue
		}
		m.left.append(page, stays)
		countSlots(&m.sizes, stays)
	}
	m.unfetched -= len(taken)
	return taken
}
