package daemon

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
)

// It is not parallel, since Go has one limit for the whole process.
func TestAHeapWithGapsKeepsItsRoomForGarbage(t *testing.T) {
	defer debug.SetMemoryLimit(math.MaxInt64)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	objects := make([][]byte, 64<<10)
	for i := range objects {
		objects[i] = make([]byte, 4<<10)
	}
	for i := 0; i < len(objects); i += 2 {
		objects[i] = nil
	}
	runtime.GC()
	d := &daemon{}
	d.limitHeap()
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(goal)
	live := d.liveHeap.Load()
	if room := int64(goal[0].Value.Uint64()) - live; room < live/4 {
		t.Errorf("with %d MiB live, the heap is collected after %d MiB more", live>>20, room>>20)
	}
	runtime.KeepAlive(objects)
}
