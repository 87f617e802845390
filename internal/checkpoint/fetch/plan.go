package fetch

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/torpor-dev/torpor/internal/checkpoint/pack"
)

const (
	maxSpan    = 1 << 20   // longer reads are split, to run in parallel
	maxDecoded = 4 << 20   // bounds what one span decodes to
	maxGap     = 256 << 10 // about what a slow link carries in one round trip
	freeWaste  = 64 << 10
)

// Want is a frame to read.
type Want struct {
	pack.Ref
	Size int  // what it decodes to, or 0 if that is small and not known
	Keep bool // it is worth a place in RAM
	Tag  int  // for the caller's use
}

// Span is frames of one pack, in order, that are read with one request.
type Span []Want

// Bounds returns the range of the pack that the span covers.
func (s Span) Bounds() (off, n int) {
	end := 0
	for i := range s {
		end = max(end, s[i].End())
	}
	return int(s[0].Offset), end - int(s[0].Offset)
}

// Plan sorts wants, and divides them into spans. It bridges the narrowest gaps
// first, until the bytes that nobody wants come to a third of those wanted.
func Plan(wants []Want) []Span {
	slices.SortFunc(wants, func(a, b Want) int {
		if a.Pack == b.Pack {
			return cmp.Compare(a.Offset, b.Offset)
		}
		return cmp.Or(bytes.Compare(a.Pack.Owner[:], b.Pack.Owner[:]), cmp.Compare(a.Pack.Fence, b.Pack.Fence), cmp.Compare(a.Pack.N, b.Pack.N))
	})
	gap := func(i int) int { return int(wants[i].Offset) - wants[i-1].End() }
	joined := make([]bool, len(wants)) // to the one before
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
	spare := freeWaste + wanted/3
	for _, i := range bridges {
		if spare -= gap(i); spare < 0 {
			break
		}
		joined[i] = true
	}

	var spans []Span
	for start := 0; start < len(wants); {
		end, decoded := start+1, wants[start].Size
		for ; end < len(wants) && joined[end]; end++ {
			decoded += wants[end].Size
			if wants[end].End()-int(wants[start].Offset) > maxSpan || decoded > maxDecoded {
				break
			}
		}
		spans = append(spans, wants[start:end:end])
		start = end
	}
	return spans
}
