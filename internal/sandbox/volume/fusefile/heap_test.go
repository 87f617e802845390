package fusefile

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/support/buffer"
)

func TestTheBuffersOfABurstAreGivenBack(t *testing.T) {
	const burst = 64 << 20
	var frees []func()
	for range burst / maxTransfer {
		_, free := buffer.Get(maxTransfer)
		frees = append(frees, free)
	}
	for _, free := range frees {
		free()
	}
	clear(frees)
	before := heapHeld()

	ticks := make(chan time.Time, 1)
	ticks <- time.Now()
	close(ticks)
	trimHeap(ticks)
	if after := heapHeld(); after > before-burst/2 {
		t.Errorf("the heap went from %d to %d MiB", before>>20, after>>20)
	}
}
