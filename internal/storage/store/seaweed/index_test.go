package seaweed_test

import (
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

const indexedVolume = 7

// putInOneVolume puts n packs in indexedVolume, and returns the last.
func putInOneVolume(t testing.TB, s *Server, n int) (id actor.PackID) {
	for range n {
		for id = NewID(); seaweed.PlaceOf(id).Volume != indexedVolume; {
			id = NewID()
		}
		Must(t, s.Put(t.Context(), id, Pack(id, 1000)))
	}
	return id
}

// The index is as long as it would be with 280 million packs on 1,000 servers.
func BenchmarkRefresh(b *testing.B) {
	s := NewCluster(b, 1).Servers[0]
	putInOneVolume(b, s, 6500)
	b.Run("a whole listing", func(b *testing.B) {
		for b.Loop() {
			_, err := s.List(b.Context(), indexedVolume)
			Must(b, err)
		}
	})
	b.Run("only new rows", func(b *testing.B) {
		var index seaweed.Index
		for b.Loop() {
			_, _, err := s.Refresh(b.Context(), indexedVolume, &index)
			Must(b, err)
		}
	})
}

func TestAnIndexReadsOnlyItsNewRowsUntilTheFileIsAnother(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	s := NewCluster(t, 1).Servers[0]
	put := func(n int) actor.PackID { return putInOneVolume(t, s, n) }
	var index seaweed.Index
	expect := func(when string, wantChanged, wantRead int) {
		t.Helper()
		var listed map[seaweed.Key]bool
		Eventually(t, func() (err error) {
			listed, err = s.List(ctx, indexedVolume)
			return err
		})
		changed, read, err := s.Refresh(ctx, indexedVolume, &index)
		Must(t, err)
		if len(changed) != wantChanged || read != wantRead {
			t.Errorf("%s, %d keys changed and %d rows were read, and not %d and %d", when, len(changed), read, wantChanged, wantRead)
		}
		if !slices.Equal(index.Keys(), slices.Sorted(maps.Keys(listed))) {
			t.Errorf("%s, the index differs from a listing", when)
		}
	}
	last := put(10)
	expect("at first", 10, 10)
	expect("with no change", 0, 0)
	put(2)
	_, err := s.Delete(ctx, last)
	Must(t, err)
	expect("after two puts and a deletion", 3, 3)

	s.Kill()
	Must(t, os.RemoveAll(s.Config.Dir))
	s.Start()
	put(14)
	expect("on another disk with a longer file", 11+14, 14)
}
