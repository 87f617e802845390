package schedule

import (
	"slices"
	"time"
)

// lengthsKept is how many requests in a row must have been long, for the next of their kind to count as long. It is a judgement.
const lengthsKept = 12

// Lengths guesses for how long a request will compute before its response begins. A guess that is too high makes a short
// request wait behind long ones, so it goes by the shortest of late. The zero value is ready. It is not safe for concurrent use.
type Lengths[K comparable] struct {
	actors recent[K, time.Duration]
	kinds  recent[string, [lengthsKept]time.Duration]
}

// Observe notes for how long a request has computed.
func (l *Lengths[K]) Observe(k K, kind string, length time.Duration) {
	latest := l.kinds.get(kind)
	copy(latest[1:], latest[:])
	latest[0] = length
	l.kinds.put(kind, latest)
	l.actors.put(k, max(length, 1))
}

// Least returns the shortest of the kind's latest requests and the actor's own last one. It is zero until the kind has had enough.
func (l *Lengths[K]) Least(k K, kind string) time.Duration {
	latest := l.kinds.get(kind)
	least := slices.Min(latest[:])
	if own := l.actors.get(k); own > 0 {
		return min(own, least)
	}
	return least
}
