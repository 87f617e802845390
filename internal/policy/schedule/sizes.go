package schedule

import "cmp"

// firstGuess is the size of an actor when none of its kind has run here. It is a judgement.
const firstGuess = 128 << 20

// Sizes guesses how much RAM an actor will take once it is woken: as much as last
// time, or else as much as the larger of its kind lately. The zero value is ready.
// It is not safe for concurrent use.
type Sizes[K comparable] struct {
	actors recent[K, size]
	kinds  recent[string, int64]
	// shares has about the largest part of an earlier size that a kind's wakes from packs have lately needed.
	shares recent[string, float64]
}

// mostDiscount bounds what is taken off an actor's own size because its kind's wakes have needed less. Its request may touch all
// that it has, and a few such wakes at once must not take the node far past its bound. It is a judgement.
const mostDiscount = 32 << 20

// size is what an actor held when it was last observed.
type size struct {
	bytes     int64
	fromPacks bool // fromPacks is set if it had been woken from its packs for that work.
}

// Observe notes what an actor holds, having done its work.
func (s *Sizes[K]) Observe(k K, kind string, bytes int64) { s.observe(k, kind, size{bytes: bytes}) }

// ObserveFromPacks is Observe for an actor that has not slept since a wake from its own packs.
func (s *Sizes[K]) ObserveFromPacks(k K, kind string, bytes int64) {
	if before := s.actors.get(k); before.bytes > 0 && !before.fromPacks {
		share := min(float64(bytes)/float64(before.bytes), 1)
		s.shares.put(kind, max(share, cmp.Or(s.shares.get(kind), 1)*7/8))
	}
	s.observe(k, kind, size{bytes: bytes, fromPacks: true})
}

func (s *Sizes[K]) observe(k K, kind string, latest size) {
	if s.actors.get(k) != latest {
		s.actors.put(k, latest)
		s.kinds.put(kind, max(latest.bytes, s.kinds.get(kind)/8*7))
	}
}

// ExpectFromPacks is Expect for a wake from the actor's own packs. That loads only what it touches,
// and not all that the actor came to hold in its boot, or in many requests.
func (s *Sizes[K]) ExpectFromPacks(k K, kind string) int64 {
	if last := s.actors.get(k); last.bytes > 0 && !last.fromPacks {
		return max(int64(float64(last.bytes)*cmp.Or(s.shares.get(kind), 1)), last.bytes-mostDiscount)
	}
	return s.Expect(k, kind)
}

// Expect returns how much RAM an actor is likely to take.
func (s *Sizes[K]) Expect(k K, kind string) int64 {
	return cmp.Or(s.actors.get(k).bytes, s.kinds.get(kind), firstGuess)
}

// Knows reports whether Expect goes by the actor's own past.
func (s *Sizes[K]) Knows(k K) bool { return s.actors.get(k).bytes != 0 }

// recent is a bounded map. Once young has generation keys, it replaces old, whose keys are forgotten.
type recent[K comparable, V any] struct{ young, old map[K]V }

func (r *recent[K, V]) get(k K) V {
	if v, ok := r.young[k]; ok {
		return v
	}
	return r.old[k]
}

func (r *recent[K, V]) put(k K, v V) {
	if r.young == nil || len(r.young) >= generation {
		r.old = r.young
		r.young = map[K]V{}
	}
	r.young[k] = v
}
