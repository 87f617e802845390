package pageset

import (
	"iter"
	"math/bits"
	"slices"
)

// Sparse has a value for some of the pages of one group. It takes memory only for those, since a guest may use
// one page of each group. The zero Sparse is empty.
type Sparse[V any] struct {
	pages  Bits
	values []V // values has one for each of pages, in order.
}

// Pages returns the pages that have a value.
func (s *Sparse[V]) Pages() Bits { return s.pages }

// Get returns the value of page i, or the zero value if it has none.
func (s *Sparse[V]) Get(i uint32) (v V) {
	if !s.pages.Has(i) {
		return v
	}
	return s.values[s.position(i)]
}

// Set gives page i a value.
func (s *Sparse[V]) Set(i uint32, v V) {
	if s.pages.Has(i) {
		s.values[s.position(i)] = v
		return
	}
	s.values = slices.Insert(s.values, s.position(i), v)
	s.pages.Add(i)
}

// Delete takes away the values of some pages.
func (s *Sparse[V]) Delete(pages Bits) {
	if s.pages.And(pages).Empty() {
		return
	}
	kept := s.values[:0]
	for i, v := range s.All() {
		if !pages.Has(i) {
			kept = append(kept, v)
		}
	}
	s.pages = s.pages.Minus(pages)
	clear(s.values[len(kept):])
	s.values = kept
	if len(kept) < cap(kept)/4 {
		s.values = slices.Clone(kept)
	}
}

// All yields the pages and their values, in order.
func (s *Sparse[V]) All() iter.Seq2[uint32, V] {
	return func(yield func(uint32, V) bool) {
		position := 0
		for i := range s.pages.All() {
			if !yield(i, s.values[position]) {
				return
			}
			position++
		}
	}
}

// position counts the pages before i that have a value.
func (s *Sparse[V]) position(i uint32) int {
	n := bits.OnesCount64(s.pages[i/64] & (1<<(i%64) - 1))
	for _, word := range s.pages[:i/64] {
		n += bits.OnesCount64(word)
	}
	return n
}
