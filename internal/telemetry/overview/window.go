package overview

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// A Window moves a slice at a time, so it covers the last 55 to 60 s.
	slice      = 5 * time.Second
	slicesKept = 12
	// Bucket i holds the times that are nearest to quickest * 2^(i/perDoubling), so within 4.5%.
	quickest    = 100 * time.Microsecond
	perDoubling = 8
	buckets     = 176
)

// Window remembers how long the last minute's wakes took. The zero value is empty. It is safe for concurrent use.
type Window struct {
	mu     sync.Mutex
	slices [slicesKept]struct {
		number int64
		counts [len(actor.Tiers)][buckets]uint32
	}
}

// Histograms has counts by tier and bucket. Unlike percentiles, those of many nodes can be added up.
type Histograms [len(actor.Tiers)]map[uint8]int64

// Observe records how long a wake took. It does nothing if from is not one of actor.Tiers.
func (w *Window) Observe(from string, took time.Duration, now time.Time) {
	tier := slices.Index(actor.Tiers[:], from)
	if tier < 0 {
		return
	}
	bucket := min(buckets-1, int(math.Round(perDoubling*math.Log2(float64(max(took, quickest))/float64(quickest)))))
	number := now.UnixNano() / int64(slice)
	w.mu.Lock()
	defer w.mu.Unlock()
	s := &w.slices[uint64(number)%slicesKept]
	if s.number != number {
		s.number = number
		clear(s.counts[:])
	}
	s.counts[tier][bucket]++
}

// Read returns the wakes of the minute before now.
func (w *Window) Read(now time.Time) (h Histograms) {
	number := now.UnixNano() / int64(slice)
	w.mu.Lock()
	defer w.mu.Unlock()
	for tier := range h {
		h[tier] = map[uint8]int64{}
		for i := range w.slices {
			if s := &w.slices[i]; s.number <= number && s.number > number-slicesKept {
				for bucket, n := range &s.counts[tier] {
					if n > 0 {
						h[tier][uint8(bucket)] += int64(n)
					}
				}
			}
		}
	}
	return h
}

// histogram is the sum of some tiers' counts.
type histogram [math.MaxUint8 + 1]int64

func (h *histogram) add(counts map[uint8]int64) {
	for bucket, n := range counts {
		h[bucket] += n
	}
}

func (h *histogram) summary(from string) actor.Wakes {
	w := actor.Wakes{From: from}
	for _, n := range h {
		w.Count += n
	}
	w.P50 = h.nth((w.Count + 1) / 2)
	w.P99 = h.nth((w.Count*99 + 99) / 100)
	return w
}

// nth returns the time of the nth quickest wake, in milliseconds.
func (h *histogram) nth(rank int64) float64 {
	for bucket, n := range h {
		rank -= n
		if n > 0 && rank <= 0 {
			return math.Round(quickest.Seconds()*math.Exp2(float64(bucket)/perDoubling)*1e5) / 100
		}
	}
	return 0
}
