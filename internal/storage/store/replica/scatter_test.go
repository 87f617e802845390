package replica_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// BenchmarkScattered reads 32 pages of each of 64 packs, with 48 requests open, as a scattered wake does.
// journal/locality.md has the figures from: go test -run - -bench Scattered -benchtime 10x
func BenchmarkScattered(b *testing.B) {
	const size, pages = 4 << 20, 32
	c := NewCluster(b, 3)
	st, server := beside(b, c), c.Servers[0]
	ids := make([]actor.PackID, 64)
	for i := range ids {
		ids[i] = NewID()
		Must(b, server.Put(b.Context(), ids[i], Pack(ids[i], size)))
	}
	var ranges []store.Range
	for i := range pages {
		ranges = append(ranges, store.Range{Off: 100 + i*size/pages, N: 4096})
	}
	run := func(name string, each int, read func(actor.PackID, []store.Range) ([]byte, error)) {
		b.Run(name, func(b *testing.B) {
			measure(b, c, func(int) {
				var wg sync.WaitGroup
				for first := range 48 {
					wg.Go(func() {
						for i := first * each; i < len(ids)*pages; i += 48 * each {
							if _, err := read(ids[i/pages], ranges[i%pages:][:each]); err != nil {
								b.Error(err)
							}
						}
					})
				}
				wg.Wait()
			})
		})
	}
	run("bridged", pages, func(id actor.PackID, _ []store.Range) ([]byte, error) { return server.Get(b.Context(), id, 0, -1) })
	run("one-by-one", 1, func(id actor.PackID, r []store.Range) ([]byte, error) {
		return st.Read(b.Context(), id, r[0].Off, r[0].N, nil)
	})
	for _, each := range []int{4, 16, 32} {
		run(fmt.Sprint(each, "-ranges"), each, func(id actor.PackID, r []store.Range) ([]byte, error) {
			return server.GetRanges(b.Context(), id, r)
		})
	}
	run("direct", 1, func(id actor.PackID, r []store.Range) ([]byte, error) {
		return st.Read(b.Context(), id, r[0].Off, r[0].N, func([]byte) error { return nil })
	})
}
