package fetch

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestALargeSweepMakesWayForTheFaultsOfOtherGuests(t *testing.T) {
	for faulting, want := range map[actor.UID]int64{{1}: usualDepth, {2}: politeDepth} {
		synctest.Test(t, func(t *testing.T) {
			var d sweepDisk
			ctx, end := d.begin(t.Context(), []Stretch{{Pack: actor.PackID{Owner: actor.UID{1}}}})
			defer end()
			d.noteFault(faulting)
			var begun atomic.Int64
			finish := make(chan error)
			const reads = usualDepth + 4
			for range reads {
				go d.do(ctx, 1, func() error { begun.Add(1); return <-finish })
			}
			synctest.Wait()
			if begun.Load() != want {
				t.Errorf("after a fault of %v, %d reads are in flight", faulting, begun.Load())
			}
			close(finish)
			synctest.Wait()
			if begun.Load() != reads {
				t.Errorf("only %d reads were ever made", begun.Load())
			}
		})
	}
}

func TestASlowDiskIsKnownForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d sweepDisk
		ctx, end := d.begin(t.Context(), nil)
		defer end()
		var reads sync.WaitGroup
		for range 6 * rateBytes / sweepBuffer {
			// Together they bring 200 MB/s.
			reads.Go(func() {
				d.do(ctx, sweepBuffer, func() error { time.Sleep(usualDepth * sweepBuffer * time.Second / 200e6); return nil })
			})
		}
		reads.Wait()
		if got := d.slowness(); got < 3 || got > 5 {
			t.Errorf("a disk of 200 MB/s is %.1f times as slow as a quick one", got)
		}
		time.Sleep(rateLife + time.Second)
		if got := d.slowness(); got != 1 {
			t.Errorf("long after, it is %.1f times as slow", got)
		}
	})
}
