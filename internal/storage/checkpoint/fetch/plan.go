package fetch

import (
	"cmp"
	"slices"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

// These bounds are judgements, for the reasons that are given.
const (
	maxSpan    = 1 << 20   // A longer read is split, so that its parts run in parallel.
	maxDecoded = 4 << 20   // maxDecoded bounds what one span, or one batch of spans, decodes to.
	maxGap     = 256 << 10 // No span reads across a wider gap. It is about what a slow link carries in one round trip.
	cheapGap   = 32 << 10  // A gap this narrow costs less to carry than a request costs to serve.
	freeWaste  = 64 << 10  // Any plan may read this many unwanted bytes, however few it wants.

	// A batch of spans is kept small, because a fault on one of its frames waits for them all.
	maxRanges = 32
	maxBatch  = 512 << 10
)

// Want is a frame to read.
type Want struct {
	pack.Ref
	Size int // Size is how many bytes the frame decodes to, or 0 if that is small and not known.
	// PackSize is the size of the frame's pack, or 0 if a fault on this frame says nothing of the frames around it.
	PackSize int
	Keep     bool // Keep says that the frame is worth a place in the RAM cache.
	// Alone says that the fetch of this frame is not shared with other Reads. It is for
	// a save, which must neither wait for a guest's stalled read nor slow one down.
	Alone bool
	// Borrow says that the caller needs the data only during its Deliver, so that a buffer can be used again. It excludes Keep.
	Borrow bool
	Tag    int // Tag is for the caller's own use.

	span int // span says in which span of its batch the frame was planned.
}

// Span is frames of one pack, in order, that are read as one range.
type Span []Want

// Bounds returns the range of the pack that the span covers.
func (s Span) Bounds() (off, n int) {
	end := 0
	for i := range s {
		end = max(end, s[i].End())
	}
	return int(s[0].Offset), end - int(s[0].Offset)
}

// Plan sorts wants, and divides them into the spans that Read asks for.
func Plan(wants []Want) (spans []Span) {
	for _, near := range bridge(wants, 0.2, 0.2) {
		_, length := near.Bounds()
		// A long span is split into equal parts, so that none is tiny.
		share := length/(length/maxSpan+1) + pack.FrameSize
		for len(near) > 0 {
			end, decoded := 1, near[0].Size
			for ; end < len(near) && near[end].End()-int(near[0].Offset) <= share; end++ {
				decoded += near[end].Size
				if decoded > maxDecoded {
					break
				}
			}
			spans = append(spans, near[:end:end])
			near = near[end:]
		}
	}
	return spans
}

// batches divides sorted spans into those that can share a request, up to limit in each. A bucket takes one at a time.
func batches(spans []Span, limit int) (all [][]Span) {
	for len(spans) > 0 {
		end := 0
		length := 0
		decoded := 0
		for ; end < min(len(spans), limit) && spans[end][0].Pack == spans[0][0].Pack; end++ {
			_, n := spans[end].Bounds()
			length += n
			for _, w := range spans[end] {
				decoded += w.Size
			}
			if end > 0 && (length > maxBatch || decoded > maxDecoded || spans[0][0].Pack.IsCold()) {
				break
			}
		}
		all = append(all, spans[:end:end])
		spans = spans[end:]
	}
	return all
}

// compressedFirst puts first the batches that are compressed. They take
// longest to decode, and are likely a program's own state, without which it cannot begin.
func compressedFirst(all [][]Span) [][]Span {
	var dense, rest [][]Span
	for _, batch := range all {
		length, decoded := 0, 0
		for _, span := range batch {
			for _, w := range span {
				length += int(w.Length)
				decoded += w.Size
			}
		}
		if decoded > length+length/8 {
			dense = append(dense, batch)
		} else {
			rest = append(rest, batch)
		}
	}
	return append(dense, rest...)
}

// join returns the wants of a batch, each marked with its span for replan.
func join(batch []Span) []Want {
	for i, span := range batch {
		for j := range span {
			span[j].span = i
		}
	}
	return slices.Concat(batch...)
}

// replan is like Plan, for what is left of a joined batch. It bridges no gap that the first plan left open.
func replan(wants []Want) (spans []Span) {
	for len(wants) > 0 {
		end := 1
		for end < len(wants) && wants[end].span == wants[0].span {
			end++
		}
		spans = append(spans, Plan(wants[:end:end])...)
		wants = wants[end:]
	}
	return spans
}

// Neighbours sorts wants, and divides them into those that lie near enough together to be left where they are.
func Neighbours(wants []Want) []Span { return bridge(wants, 1.0/3, 2.0/3) }

// bridge sorts wants, and joins them into spans across the narrowest gaps first. It stops when the unwanted bytes come
// to share of the wanted ones. While the gaps are no wider than cheapGap, it goes on to cheapShare.
func bridge(wants []Want, share, cheapShare float64) []Span {
	slices.SortFunc(wants, func(a, b Want) int {
		if a.Pack == b.Pack {
			return cmp.Compare(a.Offset, b.Offset)
		}
		return a.Pack.Compare(b.Pack)
	})
	gap := func(i int) int { return int(wants[i].Offset) - wants[i-1].End() }
	joined := make([]bool, len(wants)) // joined says which wants are in the same span as the one before.
	var bridges []int
	wanted := 0
	for i := range wants {
		wanted += int(wants[i].Length)
		if i == 0 || wants[i].Pack != wants[i-1].Pack {
			continue
		}
		if g := gap(i); g <= 0 {
			joined[i] = true
		} else if g <= maxGap {
			bridges = append(bridges, i)
		}
	}
	slices.SortStableFunc(bridges, func(i, j int) int { return cmp.Compare(gap(i), gap(j)) })
	waste := -freeWaste
	for _, i := range bridges {
		waste += gap(i)
		affordable := waste <= int(share*float64(wanted))
		cheap := gap(i) <= cheapGap && waste <= int(cheapShare*float64(wanted))
		if !affordable && !cheap {
			break
		}
		joined[i] = true
	}

	var spans []Span
	for start := 0; start < len(wants); {
		end := start + 1
		for end < len(wants) && joined[end] {
			end++
		}
		spans = append(spans, wants[start:end:end])
		start = end
	}
	return spans
}
