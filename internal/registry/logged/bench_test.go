package logged

import (
	"fmt"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// BenchmarkReap times the reap of all of a dead node's actors, with the seal. Each has unsaved requests, in entries of ten.
func BenchmarkReap(b *testing.B) {
	for _, size := range []struct{ actors, requests int }{{1, 10}, {256, 100}, {1, 50_000}} {
		b.Run(fmt.Sprintf("%d actors with %d requests", size.actors, size.requests), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				g := startRig(b)
				var dead []actor.Record
				for i := range size.actors {
					a := g.activate(actor.ID(fmt.Sprint("a", i)))
					for range size.requests / 10 {
						a.deliver(10)
					}
					dead = append(dead, a.stored())
				}
				g.check(g.session.Leave(g.ctx))
				b.StartTimer()
				var reaping sync.WaitGroup
				for _, rec := range dead {
					reaping.Go(func() {
						if reaped, err := g.other.Steps().Reap(g.ctx, rec); err != nil || int(reaped.Seq) != size.requests {
							b.Errorf("the reap found %d requests: %v", reaped.Seq, err)
						}
					})
				}
				reaping.Wait()
			}
		})
	}
}
