// Package workset learns which pages a wake will touch, from those that earlier awake periods touched.
// An awake period, or period for short, lasts from a wake until the guest gives up its pages again.
//
// A Tracker records the current period, and adds it to a History, which each manifest stores. The History predicts
// the next period's pages before its request is known. journal/working-sets.md compares that rule with others.
// A Matcher adds to the prediction once the guest's first misses show which earlier period this one is like:
// see journal/matched-working-sets.md.
//
// Two kinds of period are unusual, and must not displace what the others have taught. A sweep touches far more
// pages than is typical, as a full scan does. A short period touches far fewer, as a health check does.
package workset

import (
	"math/bits"
	"slices"

	"github.com/torpor-dev/torpor/internal/support/varint"
)

const (
	depth     = 8       // depth is how many periods are remembered. Each has one bit of a byte for each page.
	maxPeriod = 1 << 17 // maxPeriod is the most pages that are remembered of one period.
	// maxUnusual is how many unusual periods in a row are discounted. One more shows that the guest's behaviour has changed.
	maxUnusual = 2
	mib        = 256 // mib is one MiB, in pages.
)

// History is what the recent periods touched in one space. It never changes. The zero History knows nothing.
type History struct {
	pages   []uint32 // pages is sorted.
	periods []uint8  // periods says, for each page, which periods touched it. The highest bit is the latest period.
	sizes   []int    // sizes has the number of pages of each period, latest first.
	// sweeps and shorts count the periods of each kind that have just come in a row.
	sweeps, shorts int
	// First is the pages that the latest period began with, sorted. For a disk, they are what the mount reads.
	First []uint32

	recall recall
}

// AwakePeriod is the pages that one awake period has touched so far. Each list is sorted.
type AwakePeriod struct {
	All   []uint32
	Early []uint32 // Early is what the period had touched before it became a sweep, if it is one.
	First []uint32 // First is the pages that it began with.

	maybe   []uint32 // maybe is what it may have touched as well.
	matched slotSet  // matched has the earlier periods that it was found to be like.
	grain   uint32   // grain is the Tracker's Grain.
}

// typical is the lower median of the periods' sizes.
func (h History) typical() int {
	if len(h.sizes) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(h.sizes))[(len(h.sizes)-1)/2]
}

// IsSweep reports whether a period that touched n pages, in a space that stores so
// many, is a one-off such as a first fill or a full check.
func (h History) IsSweep(n, stored int) bool {
	most := n > stored/2
	if len(h.sizes) == 0 {
		return n > 128*mib || most && n > 16*mib
	}
	mostOfTheSpace := most && n > max(2*h.typical(), 4*mib)
	farAboveTypical := n > max(4*h.typical(), 64*mib)
	return mostOfTheSpace || farAboveTypical
}

// Add returns the history after one more period, for a space that stores so many pages.
func (h History) Add(s AwakePeriod, stored int) History {
	if len(s.First) > 0 {
		h.First = s.First
	}
	if len(s.All) > 0 {
		recalled := s.All
		if len(s.maybe) > 0 {
			recalled = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.All, s.maybe))))
		}
		h.recall = h.recall.add(roundOut(recalled, s.grain), s.matched)
	}
	used := s.All
	unusual := 0 // This counts the periods of this one's kind in a row, if it is an unusual kind.
	// A first period that touched most of the space was a boot, and says nothing of what is typical.
	onlyBoot := len(h.sizes) == 1 && h.sizes[0] > stored/2
	switch {
	case len(used) == 0:
		return h
	case h.IsSweep(len(used), stored):
		h.sweeps = min(h.sweeps+1, depth)
		h.shorts = 0
		unusual = h.sweeps
		if unusual <= maxUnusual {
			used = s.Early
		}
	case len(used) < h.typical()/4 && !onlyBoot:
		h.sweeps = 0
		h.shorts = min(h.shorts+1, depth)
		unusual = h.shorts
	default:
		h.sweeps = 0
		h.shorts = 0
	}
	used = used[:min(len(used), maxPeriod)]
	if 0 < unusual && unusual <= maxUnusual {
		return h.merge(used, 0) // It counts as a part of the period before, so that no page ages.
	}
	h.sizes = append([]int{len(used)}, h.sizes[:min(len(h.sizes), depth-1)]...)
	return h.merge(used, 1)
}

// merge ages every page by shift periods, and marks used as touched in the latest.
func (h History) merge(used []uint32, shift int) History {
	const latest = 1 << (depth - 1)
	old := h.pages
	oldPeriods := h.periods
	h.pages = make([]uint32, 0, len(old)+len(used))
	h.periods = make([]uint8, 0, len(old)+len(used))
	for (len(old) > 0 || len(used) > 0) && len(h.pages) < depth*maxPeriod {
		var page uint32
		var periods uint8
		if len(used) == 0 || len(old) > 0 && old[0] <= used[0] {
			page = old[0]
			periods = oldPeriods[0] >> shift
			old = old[1:]
			oldPeriods = oldPeriods[1:]
		} else {
			page = used[0]
		}
		if len(used) > 0 && used[0] == page {
			periods |= latest
			used = used[1:]
		}
		if periods != 0 {
			h.pages = append(h.pages, page)
			h.periods = append(h.periods, periods)
		}
	}
	return h
}

// scores ranks each pattern of periods by how many there are, and how recent. A
// page of rank 0 is not worth fetching.
func (h History) scores() (table [256]uint8) {
	weights := [depth]uint8{2, 3, 3, 4, 5, 7, 9, 12} // The oldest period comes first.
	novel := h.novelReturns()
	if novel {
		weights[depth-1] = 34 // The working set is moving, so the latest period outweighs all the others together.
	}
	for periods := range table {
		recent := bits.OnesCount8(uint8(periods) >> (depth - 2))
		if bits.OnesCount8(uint8(periods))+recent < 3 && (recent == 0 || !novel) {
			continue
		}
		for age, weight := range weights {
			table[periods] += weight * uint8(periods>>age&1)
		}
	}
	return table
}

// novelReturns guesses whether the pages that are new in the latest period will be touched again. It goes by what became
// of the pages that were new in the period before, unless there are now far more new pages.
func (h History) novelReturns() bool {
	var count [256]int
	for _, periods := range h.periods {
		count[periods]++
	}
	now := count[0b1000_0000]
	returned := count[0b1100_0000]
	gone := count[0b0100_0000]
	return len(h.sizes) < 3 || returned*4 >= gone || now > 2*(returned+gone)
}

// Predict returns, sorted, the pages that the next wake is likely to touch: the
// best ranked, up to an eighth more than a period is expected to use.
func (h History) Predict() []uint32 { return h.best(func(uint8) bool { return true }) }

// Stable returns those of Predict's pages that are worth moving together: three
// of the last four periods have touched them, or both if there have been two.
func (h History) Stable() []uint32 {
	need := min(max(len(h.sizes), 2), 3)
	return h.best(func(periods uint8) bool { return bits.OnesCount8(periods>>(depth-4)) >= need })
}

// Constant returns those of Predict's pages that each of the last three periods has
// touched, or both if there have been two. One period without a page takes it out.
func (h History) Constant() []uint32 {
	need := min(max(len(h.sizes), 2), 3)
	return h.best(func(periods uint8) bool { return bits.LeadingZeros8(^periods) >= need })
}

// Latest returns, sorted, the pages that the latest period touched.
func (h History) Latest() (pages []uint32) {
	for i, periods := range h.periods {
		if periods>>(depth-1) != 0 {
			pages = append(pages, h.pages[i])
		}
	}
	return pages
}

// Recalled counts the pages that the recall remembers.
func (h History) Recalled() int { return len(h.recall.pages) }

// best returns those of Predict's pages whose pattern of periods passes a test.
func (h History) best(test func(periods uint8) bool) (pages []uint32) {
	room := len(h.pages)
	if len(h.sizes) > 0 {
		room = max(h.typical(), h.sizes[0]) * 9 / 8
	}
	score := h.scores()
	var counts [256]int
	for _, periods := range h.periods {
		counts[score[periods]]++
	}
	// Every page that scores above the cutoff is taken, and as many at the cutoff as there is room for.
	cutoff := uint8(255)
	for ; cutoff > 1 && counts[cutoff] <= room; cutoff-- {
		room -= counts[cutoff]
	}
	for i, periods := range h.periods {
		if score[periods] == cutoff {
			room--
		}
		ranked := score[periods] > cutoff || score[periods] == cutoff && room >= 0
		if ranked && test(periods) {
			pages = append(pages, h.pages[i])
		}
	}
	return pages
}

// Resident returns the bytes of RAM that the history holds.
func (h History) Resident() int64 { return int64(5*cap(h.pages) + 6*cap(h.recall.pages)) }

// Encode appends the history to a manifest.
func (h History) Encode(w *varint.Writer) {
	w.Len(h.sweeps)
	w.Len(h.shorts)
	w.Len(len(h.sizes))
	for _, n := range h.sizes {
		w.Len(n)
	}
	encodeRuns(w, h.pages, h.periods)
	encodeRuns(w, h.First, make([]uint8, len(h.First)))
	h.recall.encode(w)
}

// Decode reads what Encode wrote.
func Decode(in *varint.Reader) (h History) {
	h.sweeps = int(in.Uint(depth))
	h.shorts = int(in.Uint(depth))
	for range in.Uint(depth) {
		h.sizes = append(h.sizes, int(in.Uint(maxPeriod)))
	}
	h.pages, h.periods = decodeRuns(in)
	h.First, _ = decodeRuns(in)
	h.recall = decodeRecall(in)
	return h
}

// encodeRuns writes each run of consecutive pages with one value as its length, the gap before it, and the value. A
// length of 0 ends the runs.
func encodeRuns(w *varint.Writer, pages []uint32, values []uint8) {
	var next uint32
	for start, end := 0, 1; start < len(pages); end++ {
		if end < len(pages) && pages[end] == pages[end-1]+1 && values[end] == values[start] {
			continue
		}
		w.Len(end - start)
		w.Uint32(pages[start] - next)
		w.Bytes(values[start : start+1])
		start = end
		next = pages[end-1] + 1
	}
	w.Len(0)
}

func decodeRuns(in *varint.Reader) (pages []uint32, values []uint8) {
	var next uint64
	for {
		count := in.Uint(uint64(depth*maxPeriod - len(pages)))
		if count == 0 {
			return pages, values
		}
		next += uint64(in.Uint32())
		value := in.Bytes(1)
		if !in.Require(next+count <= 1<<32) {
			return nil, nil
		}
		for range count {
			pages = append(pages, uint32(next))
			values = append(values, value[0])
			next++
		}
	}
}
