package fusefile

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// A burst of writes leaves the server with 50 MiB or more of buffers. It makes so little garbage that the collector would
// free them only after minutes, and they count towards the node's bound on RAM meanwhile. These values are judgements.
const (
	trimEvery  = 2 * time.Second
	trimGrowth = 16 << 20
)

// trimHeap gives spare buffers back to the host at each tick, if the heap has grown by trimGrowth since it last did.
func trimHeap(ticks <-chan time.Time) {
	var trimmedTo uint64
	for range ticks {
		if heapHeld() > trimmedTo+trimGrowth {
			runtime.GC() // It takes two collections to empty a sync.Pool.
			debug.FreeOSMemory()
			trimmedTo = heapHeld()
		}
		trimmedTo = min(trimmedTo, heapHeld())
	}
}

// heapHeld returns the bytes that the Go runtime has taken from the host, and not given back.
func heapHeld() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}
