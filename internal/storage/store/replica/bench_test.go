package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// journal/store.md has the figures from: go test -run - -bench . -benchtime 200x

// measure times each call of op, and adds up the CPU time of this process and the servers.
func measure(b *testing.B, c *Cluster, op func(i int)) {
	var took []time.Duration
	before := c.CPUSeconds()
	for i := 0; b.Loop(); i++ {
		start := time.Now()
		op(i)
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	b.ReportMetric((c.CPUSeconds()-before)*1e3/float64(len(took)), "cpu-ms/op")
	b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "p99-ms")
}

func BenchmarkPacks(b *testing.B) {
	for _, size := range []int{256 << 10, 1 << 20, 4 << 20} {
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) {
			c := NewCluster(b, 4)
			st := c.Store("")
			data := Pack(NewID(), size)
			var ids []actor.PackID
			b.Run("put", func(b *testing.B) {
				measure(b, c, func(int) {
					ids = append(ids, NewID())
					Must(b, st.Put(b.Context(), ids[len(ids)-1], data))
				})
			})
			for _, name := range []string{"first-64KiB", "next-64KiB"} {
				b.Run(name, func(b *testing.B) {
					measure(b, c, func(i int) {
						_, err := st.Read(b.Context(), ids[i%len(ids)], rand.N(size-64<<10), 64<<10, nil)
						Must(b, err)
					})
				})
			}
			b.Run("whole", func(b *testing.B) {
				measure(b, c, func(i int) {
					_, err := st.Read(b.Context(), ids[i%len(ids)], 0, -1, nil)
					Must(b, err)
				})
			})
		})
	}
}

// BenchmarkFrozen times what a client pays when it first meets a frozen server, and afterwards.
func BenchmarkFrozen(b *testing.B) {
	c := NewCluster(b, 4)
	id := NewID()
	data := Pack(id, 1<<20)
	Must(b, c.Store("").Put(b.Context(), id, data))
	c.Order(c.Store(""), id.Owner)[0].Freeze()
	for _, verb := range []string{"put", "read"} {
		st := c.Store("")
		op := func(int) {
			if verb == "put" {
				Must(b, st.Put(b.Context(), actor.PackID{Owner: id.Owner, Fence: id.Fence, N: rand.Uint32()}, data))
			} else {
				_, err := st.Read(b.Context(), id, 0, 64<<10, nil)
				Must(b, err)
			}
		}
		start := time.Now()
		op(0)
		first := time.Since(start)
		b.Run(verb, func(b *testing.B) {
			measure(b, c, op)
			b.ReportMetric(first.Seconds()*1e3, "first-ms")
		})
	}
}

// BenchmarkOverload counts the needless work that 64 busy callers cause, when no server has failed.
func BenchmarkOverload(b *testing.B) {
	c := NewCluster(b, 4)
	st := c.Store("")
	data := Pack(NewID(), 1<<20)
	var wg sync.WaitGroup
	slots := make(chan struct{}, 64)
	for b.Loop() {
		slots <- struct{}{}
		wg.Go(func() {
			defer func() { <-slots }()
			id := NewID()
			err := st.Put(b.Context(), id, data)
			for i := 0; i < 16 && err == nil; i++ {
				_, err = st.Read(b.Context(), id, i<<16, 1<<16, nil)
			}
			if err != nil {
				b.Error(err)
			}
		})
	}
	wg.Wait()
	b.ReportMetric(100*float64(st.Stats().Detours)/float64(3*b.N), "%detours")
	b.ReportMetric(100*float64(st.Stats().Hedges)/float64(16*b.N), "%hedges")
}
