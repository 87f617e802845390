package workset

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/support/varint"
)

var testPrice = Threshold{PagesPerHit: 512, Unusual: 0.5}

func union(lists ...[]uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// replay has a guest touch pages in a random order after a history. It returns its misses, and what the matcher fetched.
func replay(h History, pages []uint32) (misses int, matched []uint32) {
	predicted := h.Predict()
	m := NewTracker(h).NewMatcher(testPrice, stored, predicted, func(uint32) bool { return true })
	present := predicted
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(len(pages)) {
		if _, ok := slices.BinarySearch(present, pages[i]); ok {
			continue
		}
		misses++
		if like := m.Miss(pages[i], 1); len(like) > 0 {
			matched = union(matched, like)
			present = union(present, like)
		}
	}
	return misses, matched
}

func TestARareRequestIsRecognizedFromItsFirstMisses(t *testing.T) {
	base := span(0, 10*mib)
	server := span(20_000, 100*mib)
	search := span(60_000, 20*mib)
	periods := [][]uint32{base, base, union(base, server), union(base, search)}
	h := after(t, append(periods, slices.Repeat([][]uint32{base}, 40)...)...)
	for name, tool := range map[string][]uint32{"server": server, "search": search} {
		misses, matched := replay(h, union(base, tool))
		if misses > 60 || !slices.Equal(matched, tool) {
			t.Errorf("%s: %d misses, and %d pages were fetched for its %d", name, misses, len(matched), len(tool))
		}
	}
}

func TestRandomMissesMatchNothing(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	period := func() []uint32 {
		pages := span(0, 16*mib)
		for range 4 * mib {
			pages = append(pages, rng.Uint32N(stored))
		}
		return union(pages)
	}
	h := after(t, span(0, stored))
	for i := range 40 {
		pages := period()
		if _, matched := replay(h, pages); i > 0 && len(matched) > 0 {
			t.Fatalf("period %d fetched %d pages on a guess", i, len(matched))
		}
		h = h.Add(AwakePeriod{All: pages}, stored)
	}
}

func TestASweepThatHasHappenedBeforeIsNoticedEarly(t *testing.T) {
	usual, all := span(0, 20*mib), span(0, stored)
	misses, _ := replay(after(t, usual, usual, all, usual, usual), all)
	if misses > stored/sweepShare {
		t.Errorf("%d misses", misses)
	}
}

func TestARecallIsBoundedAndForgets(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	var r recall
	for range 40 {
		var pages []uint32
		for range 5000 {
			pages = append(pages, rng.Uint32())
		}
		r = r.add(union(pages), 0)
		var w varint.Writer
		r.encode(&w)
		if len(w) > 8*maxRuns {
			t.Fatalf("it takes %d bytes", len(w))
		}
		if back := decodeRecall(varint.NewReader(w)); !slices.Equal(back.pages, r.pages) || !slices.Equal(back.periods, r.periods) {
			t.Fatal("it changed when it was stored")
		}
	}
	for range maxAge {
		r = r.add(span(7, 10), 0)
	}
	if !slices.Equal(r.pages, span(7, 10)) {
		t.Errorf("%d pages are still remembered", len(r.pages))
	}
}

func TestAGuessedReadIsNotAUse(t *testing.T) {
	tracker := NewTracker(after(t, span(100, 2)))
	tracker.Guess(span(0, 4))
	tracker.MarkRead(span(2, 4))
	tracker.MarkRead(span(3, 1)) // the kernel has dropped it, and the guest wants it
	recent := tracker.Recent()
	if !slices.Equal(recent[0], span(3, 3)) || !slices.Equal(union(recent[1:]...), span(100, 2)) || tracker.Guessed() != 2 {
		t.Errorf("the recent pages are %v, and %d were guessed", recent, tracker.Guessed())
	}
}
