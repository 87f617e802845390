package index

import (
	"errors"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

func leafOf(locs *[pageset.Group]Loc) *Leaf {
	var sparse pageset.Sparse[Loc]
	for i, loc := range locs {
		sparse.Set(uint32(i), loc)
	}
	return newLeaf(sparse.All())
}

func inOrder() *[pageset.Group]Loc {
	locs := new([pageset.Group]Loc)
	for i := range locs {
		locs[i] = Loc{Place{3, 64 + 4105*uint32(i), 4105}, 0, 1}
	}
	return locs
}

func TestPagesStoredInOrderAreOneRun(t *testing.T) {
	if n := len(leafOf(inOrder()).encode()); n > 16 {
		t.Fatalf("the leaf takes %d bytes", n)
	}
}

func FuzzLeaf(f *testing.F) {
	locs := inOrder()
	f.Add(leafOf(locs).encode())
	locs[5] = Loc{}
	locs[6] = Loc{Place{1, 900, 70}, 14, 16}
	locs[7] = Loc{Place{1, 900, 70}, 15, 16}
	f.Add(leafOf(locs).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		leaf, err := decodeLeaf(data)
		if err != nil {
			if !errors.Is(err, actor.ErrDamaged) {
				t.Fatal(err)
			}
			return
		}
		var locs [pageset.Group]Loc
		for i, loc := range leaf.All() {
			locs[i] = loc
		}
		again, err := decodeLeaf(leafOf(&locs).encode())
		if err != nil {
			t.Fatal(err)
		}
		pages, _ := leaf.summary()
		for i := range uint32(pageset.Group) {
			if loc := locs[i]; again.Get(i) != loc || leaf.Get(i) != loc || pages.Has(i) == loc.IsZero() || !loc.IsZero() && loc.Slot >= loc.Pages {
				t.Fatalf("page %d is at %v, and then at %v", i, loc, again.Get(i))
			}
		}
	})
}
