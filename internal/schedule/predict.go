package schedule

import (
	"math"
	"time"
)

// Policy guesses how long it is until an actor's next request.
type Policy[K comparable] interface {
	Next(k K, now time.Time) time.Duration
}

const (
	// generation bounds the histories kept. They outlive an actor's stay in RAM.
	generation = 1 << 14
	// burst is the longest gap that does not count: no actor is put to sleep within one.
	burst = 50 * time.Millisecond
	// prior stands in for the gaps of an actor that has shown none. It is about a model's time to think.
	prior = 10 * time.Second
)

// Predictor is a Policy that learns from each actor's recent gaps between requests.
// The zero value is ready. It is not safe for concurrent use.
type Predictor[K comparable] struct{ histories recent[K, *history] }

type history struct {
	last time.Time
	gaps [8]time.Duration // a ring; zero where unused
	next int
}

// Observe notes a request.
func (p *Predictor[K]) Observe(k K, now time.Time) {
	h := p.histories.get(k)
	if h == nil {
		h = new(history)
	} else if gap := now.Sub(h.last); gap > burst {
		h.gaps[h.next], h.next = gap, (h.next+1)%len(h.gaps)
	}
	h.last = now
	p.histories.put(k, h)
}

// Next supposes that the present gap will be like one of the actor's earlier gaps
// that lasted at least as long, or else as long again as it has been. It returns
// the time waited for each request that holding on to the actor would catch, at
// the best moment to give up.
func (p *Predictor[K]) Next(k K, now time.Time) time.Duration {
	h := p.histories.get(k)
	if h == nil {
		return prior
	}
	idle := now.Sub(h.last)
	left := append(make([]time.Duration, 0, len(h.gaps)+1), prior+2*idle)
	for _, gap := range h.gaps {
		if gap += gap / 8; gap > idle { // slack, so that one that is a little late is not written off
			left = append(left, gap-idle)
		}
	}
	best := time.Duration(math.MaxInt64)
	for _, limit := range left {
		var waited, caught time.Duration
		for _, d := range left {
			if waited += min(d, limit); d <= limit {
				caught++
			}
		}
		best = min(best, waited/caught)
	}
	return best
}
