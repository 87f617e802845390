package actor

import (
	"cmp"
	"slices"
)

// Disjoint returns the same requests in order, and each only once. Ranges that merely touch stay apart.
func Disjoint(ranges []SeqRange) (tidy []SeqRange) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b SeqRange) int { return cmp.Compare(a.First, b.First) }) {
		if n := len(tidy); n > 0 && r.First <= tidy[n-1].Last {
			tidy[n-1].Last = max(tidy[n-1].Last, r.Last)
		} else {
			tidy = append(tidy, r)
		}
	}
	return tidy
}

// Without returns the parts of ranges that are in none of others.
func Without(ranges, others []SeqRange) (rest []SeqRange) {
	others = Disjoint(others)
	for _, r := range ranges {
		from, _ := slices.BinarySearchFunc(others, r.First, func(other SeqRange, seq Seq) int { return cmp.Compare(other.Last, seq) })
		for _, other := range others[from:] {
			if other.First > r.Last {
				break
			}
			if other.First > r.First {
				rest = append(rest, SeqRange{First: r.First, Last: other.First - 1})
			}
			r.First = other.Last + 1
		}
		if r.First <= r.Last {
			rest = append(rest, r)
		}
	}
	return rest
}

// Among reports whether one of the ranges has a request.
func Among(seq Seq, ranges []SeqRange) bool {
	return slices.ContainsFunc(ranges, func(r SeqRange) bool { return r.First <= seq && seq <= r.Last })
}
