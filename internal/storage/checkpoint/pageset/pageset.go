// Package pageset holds sets of page numbers, in groups of 512.
package pageset

import (
	"iter"
	"maps"
	"math/bits"
	"slices"
)

// Group is the number of pages that one Bits, and one leaf of the index, covers.
const Group = 512

// Bits is a set of pages within one group.
type Bits [Group / 64]uint64

// Range returns the pages from lo up to, but not including, hi.
func Range(lo, hi uint32) (b Bits) {
	for w := range b {
		from := max(int(lo)-w*64, 0)
		to := min(int(hi)-w*64, 64)
		if from < to {
			b[w] = ^uint64(0) >> (64 - (to - from)) << from
		}
	}
	return b
}

// Has reports whether i is in the set.
func (b *Bits) Has(i uint32) bool { return b[i/64]>>(i%64)&1 != 0 }

// Add puts i in the set.
func (b *Bits) Add(i uint32) { b[i/64] |= 1 << (i % 64) }

// Remove takes i out of the set.
func (b *Bits) Remove(i uint32) { b[i/64] &^= 1 << (i % 64) }

// Empty reports whether the set has no pages.
func (b Bits) Empty() bool { return b == Bits{} }

// Or returns the union.
func (b Bits) Or(c Bits) Bits {
	for w := range b {
		b[w] |= c[w]
	}
	return b
}

// And returns the intersection.
func (b Bits) And(c Bits) Bits { return b.Minus(b.Minus(c)) }

// Minus returns the pages of b that are not in c.
func (b Bits) Minus(c Bits) Bits {
	for w := range b {
		b[w] &^= c[w]
	}
	return b
}

// Len counts the pages.
func (b Bits) Len() (n int) {
	for _, word := range b {
		n += bits.OnesCount64(word)
	}
	return n
}

// All yields the pages in order.
func (b Bits) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for w, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(w*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// Runs yields the first page and the length of each run, in order. It ends a run at every 64th page.
func (b Bits) Runs() iter.Seq2[uint32, uint32] {
	return func(yield func(first, count uint32) bool) {
		for w, word := range b {
			for word != 0 {
				first := bits.TrailingZeros64(word)
				count := bits.TrailingZeros64(^(word >> first))
				if !yield(uint32(w*64+first), uint32(count)) {
					return
				}
				word &= ^uint64(0) << (first + count)
			}
		}
	}
}

// Set is a set of any pages. The zero Set is empty.
type Set struct {
	groups map[uint32]*Bits
	n      int
}

// Add puts page in the set, and reports whether it is new.
func (s *Set) Add(page uint32) bool {
	b := s.groups[page/Group]
	if b == nil {
		if s.groups == nil {
			s.groups = map[uint32]*Bits{}
		}
		b = new(Bits)
		s.groups[page/Group] = b
	}
	if b.Has(page % Group) {
		return false
	}
	b.Add(page % Group)
	s.n++
	return true
}

// Remove takes page out of the set, and reports whether it was there.
func (s *Set) Remove(page uint32) bool {
	if !s.Has(page) {
		return false
	}
	s.groups[page/Group].Remove(page % Group)
	s.n--
	return true
}

// Has reports whether page is in the set.
func (s *Set) Has(page uint32) bool {
	b := s.groups[page/Group]
	return b != nil && b.Has(page%Group)
}

// Len counts the pages.
func (s *Set) Len() int { return s.n }

// Sorted lists the pages.
func (s *Set) Sorted() []uint32 {
	pages := make([]uint32, 0, s.n)
	for _, g := range slices.Sorted(maps.Keys(s.groups)) {
		for i := range s.groups[g].All() {
			pages = append(pages, g*Group+i)
		}
	}
	return pages
}
