package pager

import (
	"math/rand/v2"
	"testing"
)

func TestDigestsAgainstAnArray(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sums digests
	var want, got [blockPages]digest
	for step := range uint64(5000) {
		if random.IntN(40) == 0 {
			kept := random.Uint64()
			sums.keepOnly(kept)
			for i := range want {
				if kept>>i&1 == 0 {
					want[i] = digest{}
				}
			}
		} else if random.IntN(20) == 0 {
			sums.reserve(random.Uint64() & random.Uint64())
		} else {
			i := random.IntN(blockPages)
			want[i] = digest{step, 1}
			sums.put(i, want[i])
		}
		for first := 0; first < blockPages; first += piecePages {
			sums.copyTo(got[first:first+piecePages], first)
		}
		if got != want {
			t.Fatalf("after step %d the digests are %v, want %v", step, got, want)
		}
	}
}
