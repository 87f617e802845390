package actor

import (
	"cmp"
	"slices"
)

// Without returns the parts of ranges that are in none of others.
func Without(ranges, others []SeqRange) (rest []SeqRange) {
	others = slices.SortedFunc(slices.Values(others), func(a, b SeqRange) int { return cmp.Compare(a.First, b.First) })
	for _, r := range ranges {
		for _, other := range others {
			if other.Last < r.First || other.First > r.Last {
				continue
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
