package workset

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/support/varint"
)

const stored = 400 * mib

func span(first, count int) (pages []uint32) {
	for i := range count {
		pages = append(pages, uint32(first+i))
	}
	return pages
}

// after returns the history of some stays, each saved twice and then stored.
func after(t *testing.T, stays ...[]uint32) (h History) {
	for _, pages := range stays {
		tracker := NewTracker(h)
		tracker.Mark(pages)
		tracker.Learn(stored)
		var w varint.Writer
		tracker.Learn(stored).Encode(&w)
		in := varint.NewReader(w)
		h = Decode(in)
		if err := in.End("history"); err != nil {
			t.Fatal(err)
		}
	}
	return h
}

func TestPredictions(t *testing.T) {
	usual := span(1000, 20*mib)
	other := span(50_000, 20*mib)
	all := span(0, stored)
	brief := span(1000, 10)
	plus := func(n int) []uint32 { return slices.Concat(usual, span(20_000+n*1000, 1000)) }
	for name, c := range map[string]struct {
		stays [][]uint32
		want  []uint32
	}{
		"the first stay teaches":           {[][]uint32{usual}, usual},
		"a first fill does not":            {[][]uint32{all}, nil},
		"nor a fill and a full check":      {[][]uint32{all, all, usual}, usual},
		"nor a later full check":           {[][]uint32{usual, all}, usual},
		"but three in a row do":            {[][]uint32{usual, all, all, all}, all},
		"short stays erase nothing":        {[][]uint32{usual, brief, nil, brief}, usual},
		"unless they become the rule":      {append([][]uint32{usual}, slices.Repeat([][]uint32{brief}, 4)...), brief},
		"new pages that never come back":   {[][]uint32{plus(0), plus(1), plus(2), plus(3)}, usual},
		"a move to other pages is learned": {[][]uint32{usual, usual, usual, other, other, other, other}, slices.Concat(usual[:20*mib/8], other)},
	} {
		if got := after(t, c.stays...).Predict(); !slices.Equal(got, c.want) {
			t.Errorf("%s: predicted %d pages, want %d", name, len(got), len(c.want))
		}
	}
}

func TestASweepKeepsWhatItBeganWith(t *testing.T) {
	tracker := NewTracker(History{})
	tracker.Mark([]uint32{90_000})
	for _, page := range span(0, stored) {
		tracker.Mark([]uint32{page})
	}
	h := tracker.Learn(stored)
	if got := h.Predict(); len(got) != earlyPages || !slices.Contains(got, 90_000) || !slices.Contains(h.First, 90_000) {
		t.Fatalf("predicted %d pages", len(got))
	}
}

// TestAgainstSimplerRules prints the table in journal/working-sets.md.
func TestAgainstSimplerRules(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	some := func(n, among int) (pages []uint32) {
		for range n {
			pages = append(pages, span(16*rng.IntN(among), 16)...)
		}
		return pages
	}
	usual := some(256, 6400)
	steady := func(int) []uint32 { return slices.Concat(usual, some(64, 6400)) }
	for _, load := range []struct {
		name string
		stay func(i int) []uint32
	}{
		{"a fifth new", steady},
		{"with sweeps and short stays", func(i int) []uint32 {
			return [][]uint32{span(0, stored), steady(i), steady(i), usual[:64], steady(i), steady(i), steady(i), steady(i)}[i%8]
		}},
		{"two kinds of request", func(int) []uint32 { return slices.Concat(usual[:2048], span(30_000+4000*rng.IntN(2), 2048)) }},
		{"drifting", func(i int) []uint32 { return span(500*i, 5000) }},
		{"random in 64 MiB", func(int) []uint32 { return some(320, 1024) }},
	} {
		var h History
		var past [][]uint32
		var touched float64
		var fetched, missed [3]float64
		for i := range 64 {
			stay := slices.Compact(slices.Sorted(slices.Values(load.stay(i))))
			if i > 0 && len(stay) < stored {
				touched += float64(len(stay))
				union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(past[max(i-4, 0):]...))))
				for rule, guess := range [][]uint32{past[i-1], union, h.Predict()} {
					fetched[rule] += float64(len(guess))
					for _, page := range stay {
						if _, hit := slices.BinarySearch(guess, page); !hit {
							fetched[rule]++
							missed[rule]++
						}
					}
				}
			}
			h = h.Add(AwakePeriod{All: stay}, stored)
			past = append(past, stay)
		}
		for rule, name := range []string{"last stay", "last four", "ours"} {
			t.Logf("%-28s %-10s fetched %.2f x touched, missed %.0f%%", load.name, name, fetched[rule]/touched, 100*missed[rule]/touched)
		}
		if fetched[2] > 2*touched {
			t.Errorf("%s: fetched more than twice what was touched", load.name)
		}
	}
}
