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

// after returns the history of some periods, each saved twice and then stored.
func after(t *testing.T, periods ...[]uint32) (h History) {
	for _, pages := range periods {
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
		periods [][]uint32
		want    []uint32
	}{
		"the first period teaches":         {[][]uint32{usual}, usual},
		"a first fill does not":            {[][]uint32{all}, nil},
		"nor a fill and a full check":      {[][]uint32{all, all, usual}, usual},
		"nor a later full check":           {[][]uint32{usual, all}, usual},
		"but three in a row do":            {[][]uint32{usual, all, all, all}, all},
		"short periods erase nothing":      {[][]uint32{usual, brief, nil, brief}, usual},
		"unless they become the rule":      {append([][]uint32{usual}, slices.Repeat([][]uint32{brief}, 4)...), brief},
		"new pages that never come back":   {[][]uint32{plus(0), plus(1), plus(2), plus(3)}, usual},
		"a move to other pages is learned": {[][]uint32{usual, usual, usual, other, other, other, other}, slices.Concat(usual[:20*mib/8], other)},
	} {
		if got := after(t, c.periods...).Predict(); !slices.Equal(got, c.want) {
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
		name   string
		period func(i int) []uint32
	}{
		{"a fifth new", steady},
		{"with sweeps and short periods", func(i int) []uint32 {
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
			period := slices.Compact(slices.Sorted(slices.Values(load.period(i))))
			if i > 0 && len(period) < stored {
				touched += float64(len(period))
				union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(past[max(i-4, 0):]...))))
				for rule, guess := range [][]uint32{past[i-1], union, h.Predict()} {
					fetched[rule] += float64(len(guess))
					for _, page := range period {
						if _, hit := slices.BinarySearch(guess, page); !hit {
							fetched[rule]++
							missed[rule]++
						}
					}
				}
			}
			h = h.Add(AwakePeriod{All: period}, stored)
			past = append(past, period)
		}
		for rule, name := range []string{"last period", "last four", "ours"} {
			t.Logf("%-28s %-10s fetched %.2f x touched, missed %.0f%%", load.name, name, fetched[rule]/touched, 100*missed[rule]/touched)
		}
		if fetched[2] > 2*touched {
			t.Errorf("%s: fetched more than twice what was touched", load.name)
		}
	}
}
