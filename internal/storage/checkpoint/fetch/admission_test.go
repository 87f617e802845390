package fetch

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
)

func TestABufferGoesToTheSweepThatIsDueFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := &sweepRoom{buffers: 1}
		var order []string
		ask := func(ctx context.Context, name string, class iopriority.Class, pages int64) {
			go func() {
				if buf := room.take(ctx, dueTime(class, pages)); buf != nil {
					order = append(order, name)
					room.give(buf)
				}
			}()
			synctest.Wait()
		}
		calledOff, cancel := context.WithCancel(t.Context())
		ask(t.Context(), "background", iopriority.Background, 1)
		ask(t.Context(), "large", iopriority.Prefetch, 100_000)
		ask(calledOff, "called off", iopriority.Prefetch, 1)
		ask(t.Context(), "second large", iopriority.Prefetch, 100_000)
		ask(t.Context(), "small", iopriority.Prefetch, 1000)
		cancel()
		synctest.Wait()
		room.give([]byte{0})
		synctest.Wait()
		if want := []string{"small", "large", "second large", "background"}; !slices.Equal(order, want) {
			t.Errorf("the order was %q", order)
		}
	})
}

func TestNoSweepWaitsForTheBuffersOfAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := &sweepRoom{buffers: 1}
		hung := make(chan error)
		go room.read(t.Context(), 1, func() error { return <-hung })
		if room.take(t.Context(), dueTime(iopriority.Prefetch, 1)) != nil {
			t.Error("a sweep got a buffer that the disk has")
		}
		close(hung)
		synctest.Wait()
		room.give([]byte{0})
		if room.take(t.Context(), dueTime(iopriority.Prefetch, 1)) == nil {
			t.Error("sweeps did not go on after the disk had")
		}
	})
}
