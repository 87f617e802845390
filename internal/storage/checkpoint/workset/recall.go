package workset

import (
	"math/bits"
	"slices"

	"github.com/torpor-dev/torpor/internal/support/varint"
)

// journal/matched-working-sets.md says how these bounds were chosen.
const (
	// slots is how many periods are kept. It allows two each for the seven tools of the benchmark's coding agent.
	slots = 16
	// A period is forgotten after maxAge later periods, unless one of them matches it.
	maxAge = 64
	// maxRuns bounds what a recall adds to every manifest, at about four bytes a run.
	maxRuns = 32 << 10
	// maxRecalled bounds the pages, and so the RAM, of a recall.
	maxRecalled = 2 * maxPeriod
)

// A slotSet has a bit for each slot.
type slotSet = uint16

// A recall remembers the pages of some earlier periods, each period in a slot of its own. It prefers periods that
// differ, so that a rare kind of request is still remembered after many common ones. A recall never changes.
type recall struct {
	pages   []uint32  // pages is sorted.
	periods []slotSet // periods has, for each page, the slots whose periods touched it.
	// ages counts, for each slot, the periods since its own was added or matched, itself included. An empty slot has 0.
	ages [slots]uint8
}

// add returns the recall after one more period, which touched the sorted pages used and was matched with some slots.
func (r recall) add(used []uint32, matched slotSet) recall {
	used = used[:min(len(used), maxPeriod)]
	var expired slotSet
	for slot, age := range r.ages {
		switch {
		case age == 0:
		case matched>>slot&1 != 0:
			r.ages[slot] = 2
		case age == maxAge:
			expired |= 1 << slot
		default:
			r.ages[slot]++
		}
	}
	if expired != 0 {
		r = r.without(expired)
	}
	slot := r.slotFor(used)
	r = r.without(1<<slot).with(used, slot)
	for len(r.pages) > maxRecalled || r.runs() > maxRuns {
		r = r.without(1 << r.oldest())
	}
	return r
}

// roundOut returns the sorted pages, with all the others of their aligned groups of grain pages. grain is a power of two, or 0.
func roundOut(pages []uint32, grain uint32) []uint32 {
	if grain <= 1 {
		return pages
	}
	var whole []uint32
	for i, page := range pages {
		if i > 0 && page/grain == pages[i-1]/grain {
			continue
		}
		for within := range grain {
			whole = append(whole, page/grain*grain+within)
		}
	}
	return whole
}

// slotFor chooses the slot for a new period. A period replaces one that is nearly the same. Failing
// that it takes an empty slot, or the slot of a period that is half the same, or the oldest.
func (r recall) slotFor(used []uint32) int {
	var sizes, shared [slots]int
	rest := used
	for i, page := range r.pages {
		for len(rest) > 0 && rest[0] < page {
			rest = rest[1:]
		}
		countSlots(&sizes, r.periods[i])
		if len(rest) > 0 && rest[0] == page {
			countSlots(&shared, r.periods[i])
		}
	}
	closest := 0
	likeness := 0.0 // This is the Jaccard index of the new period and the closest one.
	for slot := range slots {
		union := sizes[slot] + len(used) - shared[slot]
		if share := float64(shared[slot]) / float64(union); share > likeness {
			closest = slot
			likeness = share
		}
	}
	empty := slices.Index(r.ages[:], 0)
	switch {
	case likeness >= 7.0/8:
		return closest
	case empty >= 0:
		return empty
	case likeness >= 1.0/2:
		return closest
	}
	return r.oldest()
}

// countSlots adds one to the count of each slot of a set.
func countSlots(counts *[slots]int, set slotSet) {
	for ; set != 0; set &= set - 1 {
		counts[bits.TrailingZeros16(set)]++
	}
}

// oldest returns the slot that was added or matched longest ago.
func (r recall) oldest() int { return slices.Index(r.ages[:], slices.Max(r.ages[:])) }

// without returns the recall with some slots emptied.
func (r recall) without(emptied slotSet) recall {
	next := recall{pages: make([]uint32, 0, len(r.pages)), periods: make([]slotSet, 0, len(r.pages)), ages: r.ages}
	for slot := range slots {
		if emptied>>slot&1 != 0 {
			next.ages[slot] = 0
		}
	}
	for i, page := range r.pages {
		if periods := r.periods[i] &^ emptied; periods != 0 {
			next.append(page, periods)
		}
	}
	return next
}

// with returns the recall with a period, which touched the sorted pages used, in an empty slot.
func (r recall) with(used []uint32, slot int) recall {
	most := len(r.pages) + len(used)
	next := recall{pages: make([]uint32, 0, most), periods: make([]slotSet, 0, most), ages: r.ages}
	next.ages[slot] = 1
	for i, page := range r.pages {
		for len(used) > 0 && used[0] < page {
			next.append(used[0], 1<<slot)
			used = used[1:]
		}
		periods := r.periods[i]
		if len(used) > 0 && used[0] == page {
			periods |= 1 << slot
			used = used[1:]
		}
		next.append(page, periods)
	}
	for _, page := range used {
		next.append(page, 1<<slot)
	}
	return next
}

func (r *recall) append(page uint32, periods slotSet) {
	r.pages = append(r.pages, page)
	r.periods = append(r.periods, periods)
}

// continues reports whether the page at index i is in the same run as the one before it.
func (r recall) continues(i int) bool {
	return i > 0 && r.pages[i] == r.pages[i-1]+1 && r.periods[i] == r.periods[i-1]
}

func (r recall) runs() (n int) {
	for i := range r.pages {
		if !r.continues(i) {
			n++
		}
	}
	return n
}

// encode writes the ages, and then each run of pages as its length, the gap before it, and its slots. A length of 0 ends the runs.
func (r recall) encode(w *varint.Writer) {
	for _, age := range r.ages {
		w.Uint(uint64(age))
	}
	var next uint32
	for start, end := 0, 1; start < len(r.pages); end++ {
		if end < len(r.pages) && r.continues(end) {
			continue
		}
		w.Len(end - start)
		w.Uint32(r.pages[start] - next)
		w.Uint(uint64(r.periods[start]))
		next = r.pages[end-1] + 1
		start = end
	}
	w.Len(0)
}

func decodeRecall(in *varint.Reader) (r recall) {
	var filled slotSet
	for slot := range slots {
		r.ages[slot] = uint8(in.Uint(maxAge))
		if r.ages[slot] != 0 {
			filled |= 1 << slot
		}
	}
	var next uint64
	for {
		count := in.Uint(uint64(maxRecalled - len(r.pages)))
		if count == 0 {
			return r
		}
		next += uint64(in.Uint32())
		periods := slotSet(in.Uint(1<<slots - 1))
		if !in.Require(next+count <= 1<<32 && periods&^filled == 0) {
			return recall{}
		}
		for range count {
			r.append(uint32(next), periods)
			next++
		}
	}
}

// ranked returns the pages as sorted lists: those of most periods, those of several, and those of one.
func (r recall) ranked() [][]uint32 {
	kept := 0
	for _, age := range r.ages {
		if age != 0 {
			kept++
		}
	}
	var most, several, one []uint32
	for i, page := range r.pages {
		switch n := bits.OnesCount16(r.periods[i]); {
		case 2*n > kept:
			most = append(most, page)
		case n > 1:
			several = append(several, page)
		default:
			one = append(one, page)
		}
	}
	return [][]uint32{most, several, one}
}
