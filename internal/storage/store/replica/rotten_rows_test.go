package replica_test

import (
	"os"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestARottenRowOfAnIndexIsNoObject(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 3)
	st := c.Store("")
	key := store.Object{Kind: store.KindKey, Number: 1 << 20}
	segment := store.Object{Kind: store.KindSegment, Number: 4}
	pruned := store.Object{Kind: store.KindSegment, Number: 2}
	for _, o := range []store.Object{key, segment, pruned} {
		Must(t, store.PutObject(t.Context(), st, o, make([]byte, 64<<10)))
	}
	_, err := st.Delete(t.Context(), pruned.ID())
	Must(t, err)
	rotten := c.Servers[0]
	Must(t, rotten.Punch(t.Context()))

	// These are true names that only one server has. The needle of the first is damaged.
	damaged := store.Object{Kind: store.KindSegment, Number: 5}
	sound := store.Object{Kind: store.KindSegment, Number: 6}
	for _, o := range []store.Object{damaged, sound} {
		Must(t, rotten.Put(t.Context(), o.ID(), Pack(o.ID(), 1000)))
	}
	Rot(t, rotten.File(seaweed.CatalogVolume, ".dat"), damaged.ID(), 500)

	index, err := os.OpenFile(rotten.File(seaweed.CatalogVolume, ".idx"), os.O_RDWR, 0)
	Must(t, err)
	defer index.Close()
	for row := range int64(3) {
		_, err := index.WriteAt([]byte{1}, 16*row+4)
		Must(t, err)
	}

	want := store.SortObjects([]store.Object{key, segment, damaged, sound})
	for _, when := range []string{"while the server runs", "after its restart"} {
		got, err := c.Store("").Objects(t.Context())
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%s, listed %v and not %v: %v", when, got, want, err)
		}
		rotten.Kill()
		rotten.Start()
	}
}
