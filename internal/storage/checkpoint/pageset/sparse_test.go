package pageset

import (
	"math/rand/v2"
	"testing"
)

func TestSparseAgainstAnArray(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sparse Sparse[int]
	var want [Group]int
	for step := 1; step < 5000; step++ {
		i := random.Uint32N(Group)
		if random.IntN(50) == 0 {
			end := i + random.Uint32N(Group-i+1)
			sparse.Delete(Range(i, end))
			clear(want[i:end])
		} else {
			sparse.Set(i, step)
			want[i] = step
		}
		var listed [Group]int
		for i, v := range sparse.All() {
			listed[i] = v
		}
		for i, v := range want {
			pages := sparse.Pages()
			if sparse.Get(uint32(i)) != v || listed[i] != v || pages.Has(uint32(i)) != (v != 0) {
				t.Fatalf("after step %d, page %d has %d and is listed with %d, want %d", step, i, sparse.Get(uint32(i)), listed[i], v)
			}
		}
	}
}
