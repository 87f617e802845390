// Package workset learns which pages a wake will touch, from those that earlier stays touched.
// journal/working-sets.md compares its rule with others.
//
// That prediction is made before the request is known. A Matcher adds to it once the guest's
// first misses show which earlier stay this one is like: see journal/matched-working-sets.md.
package workset

import (
	"math/bits"
	"slices"

	"github.com/torpor-dev/torpor/internal/support/varint"
)

const (
	depth   = 8       // stays remembered: a bit for each, in a byte for each page
	maxStay = 1 << 17 // pages remembered of one stay
	// patience is how many odd stays in a row are passed over. The next one shows that the guest has changed its ways.
	patience = 2
	mib      = 256 // pages
)

// History is what the recent stays touched in one space. It never changes. The zero History knows nothing.
type History struct {
	pages []uint32 // sorted
	stays []uint8  // for each page; the highest bit is the latest stay
	sizes []int    // of the stays, latest first
	// sweeps and shorts count the stays of each kind that have just come in a row.
	sweeps, shorts int
	// First is the pages that the latest stay began with, sorted. For a disk, they are what the mount reads.
	First []uint32

	recall recall
}

// AwakePeriod is what one stay has touched so far. Each list is sorted.
type AwakePeriod struct {
	All   []uint32
	Early []uint32 // what it had touched before it became a sweep, if it is one
	First []uint32

	matched slotSet // the earlier stays that it was found to be like
	grain   uint32  // see Tracker.Grain
}

// typical is the lower median of the stays' sizes.
func (h History) typical() int {
	if len(h.sizes) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(h.sizes))[(len(h.sizes)-1)/2]
}

// IsSweep reports whether a stay that touched n pages, in a space that stores so
// many, is a one-off such as a first fill or a full check.
func (h History) IsSweep(n, stored int) bool {
	most := n > stored/2
	if len(h.sizes) == 0 {
		return n > 128*mib || most && n > 16*mib
	}
	return most && n > max(2*h.typical(), 4*mib) || n > max(4*h.typical(), 64*mib)
}

// Add returns the history after one more stay.
func (h History) Add(s AwakePeriod, stored int) History {
	if len(s.First) > 0 {
		h.First = s.First
	}
	if len(s.All) > 0 {
		h.recall = h.recall.add(roundOut(s.All, s.grain), s.matched)
	}
	used, odd := s.All, 0
	switch {
	case len(used) == 0:
		return h
	case h.IsSweep(len(used), stored):
		h.sweeps = min(h.sweeps+1, depth)
		h.shorts = 0
		if odd = h.sweeps; odd <= patience {
			used = s.Early
		}
	case len(used) < h.typical()/4 && (len(h.sizes) > 1 || h.sizes[0] <= stored/2): // a boot is no yardstick
		h.sweeps = 0
		h.shorts = min(h.shorts+1, depth)
		odd = h.shorts
	default:
		h.sweeps = 0
		h.shorts = 0
	}
	used = used[:min(len(used), maxStay)]
	if 0 < odd && odd <= patience {
		return h.merge(used, 0) // as a part of the stay before, so that nothing ages
	}
	h.sizes = append([]int{len(used)}, h.sizes[:min(len(h.sizes), depth-1)]...)
	return h.merge(used, 1)
}

// merge ages every page by shift stays, and marks used as touched in the latest.
func (h History) merge(used []uint32, shift int) History {
	const latest = 1 << (depth - 1)
	old, oldStays := h.pages, h.stays
	h.pages = make([]uint32, 0, len(old)+len(used))
	h.stays = make([]uint8, 0, len(old)+len(used))
	for (len(old) > 0 || len(used) > 0) && len(h.pages) < depth*maxStay {
		var page uint32
		var stays uint8
		if len(used) == 0 || len(old) > 0 && old[0] <= used[0] {
			page = old[0]
			stays = oldStays[0] >> shift
			old = old[1:]
			oldStays = oldStays[1:]
		} else {
			page = used[0]
		}
		if len(used) > 0 && used[0] == page {
			stays, used = stays|latest, used[1:]
		}
		if stays != 0 {
			h.pages = append(h.pages, page)
			h.stays = append(h.stays, stays)
		}
	}
	return h
}

// scores ranks each pattern of stays by how many there are, and how recent. A
// page of rank 0 is not worth fetching.
func (h History) scores() (table [256]uint8) {
	weights := [depth]uint8{2, 3, 3, 4, 5, 7, 9, 12} // oldest first
	novel := h.novelReturns()
	if novel {
		weights[depth-1] = 34 // the guest is on the move: the latest stay outweighs all the others
	}
	for stays := range table {
		recent := bits.OnesCount8(uint8(stays) >> (depth - 2))
		if bits.OnesCount8(uint8(stays))+recent < 3 && (recent == 0 || !novel) {
			continue
		}
		for age, weight := range weights {
			table[stays] += weight * uint8(stays>>age&1)
		}
	}
	return table
}

// novelReturns guesses whether the pages that are new in the latest stay will be
// touched again. It goes by those of the stay before, unless there are now far more.
func (h History) novelReturns() bool {
	var count [256]int
	for _, stays := range h.stays {
		count[stays]++
	}
	now := count[0b1000_0000]
	returned := count[0b1100_0000]
	gone := count[0b0100_0000]
	return len(h.sizes) < 3 || returned*4 >= gone || now > 2*(returned+gone)
}

// Predict returns, sorted, the pages that the next wake is likely to touch: the
// best ranked, up to an eighth more than a stay is expected to use.
func (h History) Predict() []uint32 { return h.best(func(uint8) bool { return true }) }

// Stable returns those of Predict's pages that are worth moving together: three
// of the last four stays have touched them, or both if there have been two.
func (h History) Stable() []uint32 {
	need := min(max(len(h.sizes), 2), 3)
	return h.best(func(stays uint8) bool { return bits.OnesCount8(stays>>(depth-4)) >= need })
}

// Constant returns those of Predict's pages that each of the last three stays has
// touched, or both if there have been two. One stay without a page takes it out.
func (h History) Constant() []uint32 {
	need := min(max(len(h.sizes), 2), 3)
	return h.best(func(stays uint8) bool { return bits.LeadingZeros8(^stays) >= need })
}

// Latest returns, sorted, the pages that the latest stay touched.
func (h History) Latest() (pages []uint32) {
	for i, stays := range h.stays {
		if stays>>(depth-1) != 0 {
			pages = append(pages, h.pages[i])
		}
	}
	return pages
}

// Recalled counts the pages of the stays that are kept apart.
func (h History) Recalled() int { return len(h.recall.pages) }

func (h History) best(test func(stays uint8) bool) (pages []uint32) {
	room := len(h.pages)
	if len(h.sizes) > 0 {
		room = max(h.typical(), h.sizes[0]) * 9 / 8
	}
	score := h.scores()
	var counts [256]int
	for _, stays := range h.stays {
		counts[score[stays]]++
	}
	// Every page above the bar is taken, and as many at the bar as there is room for.
	bar := uint8(255)
	for ; bar > 1 && counts[bar] <= room; bar-- {
		room -= counts[bar]
	}
	for i, stays := range h.stays {
		if score[stays] == bar {
			room--
		}
		if (score[stays] > bar || score[stays] == bar && room >= 0) && test(stays) {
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
	encodeRuns(w, h.pages, h.stays)
	encodeRuns(w, h.First, make([]uint8, len(h.First)))
	h.recall.encode(w)
}

// Decode reads what Encode wrote.
func Decode(in *varint.Reader) (h History) {
	h.sweeps, h.shorts = int(in.Uint(depth)), int(in.Uint(depth))
	for range in.Uint(depth) {
		h.sizes = append(h.sizes, int(in.Uint(maxStay)))
	}
	h.pages, h.stays = decodeRuns(in)
	h.First, _ = decodeRuns(in)
	h.recall = decodeRecall(in)
	return h
}

// encodeRuns writes each run of pages that have one value as its length, the gap before it, and the value. A length of 0 ends them.
func encodeRuns(w *varint.Writer, pages []uint32, values []uint8) {
	var next uint32
	for start, end := 0, 1; start < len(pages); end++ {
		if end < len(pages) && pages[end] == pages[end-1]+1 && values[end] == values[start] {
			continue
		}
		w.Len(end - start)
		w.Uint32(pages[start] - next)
		w.Bytes(values[start : start+1])
		start, next = end, pages[end-1]+1
	}
	w.Len(0)
}

func decodeRuns(in *varint.Reader) (pages []uint32, values []uint8) {
	var next uint64
	for {
		count := in.Uint(uint64(depth*maxStay - len(pages)))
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
