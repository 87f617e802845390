package checkpoint

import (
	"math"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
)

// A fault costs as much as a sweep of many pages, so a guest that will fault often is better served by a sweep of all its
// memory. But a sweep fetches far more, and slows a guest that needs little. The rule counts faults, and does not time them: a
// loaded node then decides as an idle one does. journal/sweeps.md has the measurements.
const (
	// Each processor, up to sweepProcessors, sweeps pagesPerFault pages from this machine's disk while one fault is served.
	pagesPerFault   = 32
	sweepProcessors = 8
	// A sweep from other machines costs farCost times as many faults on a link with no delay, or on one that has not been measured.
	farCost = 4
	// The faults of a small guest are soon over, and a sweep would multiply the bytes of a crowd of them. So a guest is
	// judged as if it had at least leastPages, and is not swept for fewer than minSweepFaults.
	leastPages     = 400 << 20 / pageSize
	minSweepFaults = 128
	// No period of a guest with fewer than leastHeavyPages is heavy. An ordinary request uses much of such a guest.
	leastHeavyPages = leastPages / 4
	// A page of a working set counts for prefetchCost pages of a sweep. It lies apart from the others, and a guest
	// whose working set is large has many faults beside it. Where the bytes are slow to come, it counts for two.
	prefetchCost = 4
	// An awake period is heavy if its prefetch and its faults, with no sweep, would have cost heavySweeps sweeps.
	heavySweeps = 1.2
	// That estimate is low, and a sweep is as good from evenSweeps on. An actor whose last three periods all came to that has
	// no light ones to spoil, so all three count as heavy.
	evenSweeps = 0.75
)

// SweepAfter returns how many faults this awake period should have before all of the space is loaded. It does no I/O.
//
// That is none if two of the last three periods were heavy. Otherwise the faults must have cost a third of a sweep,
// and either be twice as many as the actor's light periods have, or have cost a whole one.
// While the link to the packs has no room, they must have cost a whole sweep over it. If that cost is not known, it is math.MaxInt.
func (s *Space) SweepAfter() int {
	after, heavy, _ := s.judgeSweep()
	if heavy >= 2 {
		return 0
	}
	return after
}

// IsAlwaysSwept reports whether the last three awake periods were all heavy, and this machine's disk has the packs. It does no I/O.
func (s *Space) IsAlwaysSwept() bool {
	_, heavy, isNear := s.judgeSweep()
	return heavy >= 3 && isNear
}

// judgeSweep returns SweepAfter's answer for an actor that is not heavy, and counts the heavy periods.
func (s *Space) judgeSweep() (after, heavy int, isNear bool) {
	s.im.mu.RLock()
	parent := s.im.parent
	s.im.mu.RUnlock()
	count := parent.index.Count(s.id)
	stored := max(count, leastPages)
	cost := s.im.engine.sweepCost(stored)
	slowness := parent.reader.DiskSlowness()
	isNear = parent.isMostlyNear(parent.index.Packs)
	if !isNear {
		overLink := s.im.engine.linkCost(parent.index, stored)
		if room := parent.reader.LinkHasRoom; room == nil || !room() {
			return max(overLink, cost), 0, false
		}
		// A round trip makes each fault dearer too, so the sweep may be worth no more of them than a near one is.
		slowness = min(max(float64(overLink)/float64(cost), 1), farCost)
	}
	cost = int(float64(cost) * slowness)
	after = max(cost/3, minSweepFaults)
	even := 0
	for _, need := range s.tracker.Before().Needs(count) {
		prefetch := max(prefetchCost/slowness, 2) * float64(need.Pages) / float64(stored)
		sweeps := prefetch + float64(need.Faults)/float64(cost)
		if sweeps >= evenSweeps {
			even++
		}
		if sweeps >= heavySweeps {
			heavy++
		} else {
			after = max(after, min(2*need.Faults, cost))
		}
	}
	if even >= 3 {
		heavy = even
	}
	if count < s.im.engine.leastHeavy {
		heavy = 0
	}
	return after, heavy, isNear
}

// sweepCost returns how many faults take as long as a sweep of so many pages from this machine.
func (e *Engine) sweepCost(pages int) int {
	return pages / (pagesPerFault * min(e.processors, sweepProcessors))
}

// linkCost returns how many faults take as long as the link needs for so many of an index's pages, or math.MaxInt if that is not known.
func (e *Engine) linkCost(x *index.Index, pages int) int {
	var perFault, live int64
	if e.bytesPerFault != nil {
		perFault = e.bytesPerFault()
	}
	if perFault == 0 {
		return math.MaxInt
	}
	for _, p := range x.Packs {
		live += p.Live
	}
	perPage := min(live/int64(max(x.Count(index.Memory)+x.Count(index.Disk), 1)), pageSize)
	return int(int64(pages) * perPage / perFault)
}

// isMostlyNear reports whether this machine has three quarters of the bytes in some packs. It goes by a sample of them.
func (s *storedCheckpoint) isMostlyNear(packs []index.Pack) bool {
	const samples = 32
	var near, all int64
	for i := 0; i < len(packs); i += 1 + len(packs)/samples {
		all += packs[i].Live
		if s.isNear(packs[i]) {
			near += packs[i].Live
		}
	}
	return 4*near >= 3*all
}

func (s *storedCheckpoint) isNear(p index.Pack) bool { return s.reader.HasPack(p.ID, int(p.Size)) }
