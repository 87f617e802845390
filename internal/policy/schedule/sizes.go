package schedule

import "cmp"

// firstGuess is the size of an actor when none of its kind has run here. It is a judgement.
const firstGuess = 128 << 20

// Sizes guesses how much RAM an actor will take once it is woken: as much as last
// time, or else as much as the larger of its kind lately. The zero value is ready.
// It is not safe for concurrent use.
type Sizes[K comparable] struct {
	actors recent[K, int64]
	kinds  recent[string, int64]
}

// Observe notes what an actor holds, having done its work.
func (s *Sizes[K]) Observe(k K, kind string, bytes int64) {
	if s.actors.get(k) != bytes {
		s.actors.put(k, bytes)
		s.kinds.put(kind, max(bytes, s.kinds.get(kind)/8*7))
	}
}

// Expect returns how much RAM an actor is likely to take.
func (s *Sizes[K]) Expect(k K, kind string) int64 {
	return cmp.Or(s.actors.get(k), s.kinds.get(kind), firstGuess)
}

// Knows reports whether Expect goes by the actor's own past.
func (s *Sizes[K]) Knows(k K) bool { return s.actors.get(k) != 0 }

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
