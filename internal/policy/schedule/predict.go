package schedule

import (
	"math"
	"slices"
	"time"
)

// Policy guesses how long it is until an actor's next request.
type Policy[K comparable] interface {
	Next(k K, now time.Time) time.Duration
}

// These values are judgements.
const (
	// generation bounds how many actors are remembered. A history is kept after its actor has left RAM.
	generation = 1 << 14
	// burst is the longest gap that does not count: no actor is put to sleep within one.
	burst = 50 * time.Millisecond
	// prior stands in for the gaps of an actor that has shown none. It is about a model's time to think.
	prior = 10 * time.Second

	// Hints that come closer together than this count as one.
	sameHint = 5 * time.Second
	// An actor's hints are doubted after so many in a row with no request. A model's last answer in a turn calls no tool, so one is usual.
	idleHints = 3
	// Requests have a rhythm once so many gaps in a row are alike.
	rhythmGaps = 3
)

// Predictor is a Policy that learns from each actor's recent gaps between requests.
// The zero value is ready. It is not safe for concurrent use.
type Predictor[K comparable] struct{ histories recent[K, *history] }

// history is what a Predictor knows of one actor.
type history struct {
	// last is the time of the latest request.
	last time.Time
	// gaps is a ring of the latest gaps between requests, with zeros where it is unused. The next gap goes at index next.
	gaps [8]time.Duration
	next int

	onlyHints bool      // onlyHints is set if there has been no request. last is then the time of the first hint.
	hints     int       // hints counts the hints since the last request.
	hintedAt  time.Time // hintedAt is when the latest of those was counted.
}

// Observe notes a request.
func (p *Predictor[K]) Observe(k K, now time.Time) {
	h := p.histories.get(k)
	if h == nil {
		h = new(history)
	} else if gap := now.Sub(h.last); gap > burst && !h.onlyHints {
		h.gaps[h.next] = gap
		h.next = (h.next + 1) % len(h.gaps)
	}
	h.last = now
	h.onlyHints = false
	h.hints = 0
	p.histories.put(k, h)
}

// Hint notes a client's word that a request is coming, and reports whether to trust it.
func (p *Predictor[K]) Hint(k K, now time.Time) (trusted bool) {
	h := p.histories.get(k)
	if h == nil {
		h = &history{last: now, onlyHints: true}
	}
	if h.hints == 0 || now.Sub(h.hintedAt) > sameHint {
		h.hints++
		h.hintedAt = now
	}
	p.histories.put(k, h)
	return h.hints <= idleHints
}

// Due returns when an actor's next request will come if its latest gaps were within an eighth of one another, or else zero.
func (p *Predictor[K]) Due(k K) time.Time {
	h := p.histories.get(k)
	if h == nil {
		return time.Time{}
	}
	var latest [rhythmGaps]time.Duration
	for i := range latest {
		latest[i] = h.gaps[(h.next+len(h.gaps)-1-i)%len(h.gaps)]
	}
	shortest := slices.Min(latest[:])
	longest := slices.Max(latest[:])
	if shortest == 0 || longest-shortest > shortest/8 {
		return time.Time{}
	}
	return h.last.Add(shortest)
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
		gap += gap / 8 // This slack keeps a request that is a little late from being written off.
		if gap > idle {
			left = append(left, gap-idle)
		}
	}
	best := time.Duration(math.MaxInt64)
	for _, limit := range left {
		var waited, caught time.Duration
		for _, d := range left {
			waited += min(d, limit)
			if d <= limit {
				caught++
			}
		}
		best = min(best, waited/caught)
	}
	return best
}
