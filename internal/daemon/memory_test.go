package daemon

import "testing"

// KNO-6. A stranger's idle connections alone may hold 256 MiB.
func TestOnlyALargeRegistryIsBlamedForALargeHeap(t *testing.T) {
	var d daemon
	d.Memory = 640 << 20
	if d.registryIsTooLarge(100 << 20) {
		t.Error("it is full though the heap is small")
	}
	d.liveHeap.Store(300 << 20)
	if d.registryIsTooLarge(1<<20) || !d.registryIsTooLarge(100<<20) {
		t.Error("with a large heap, only a large registry must be full")
	}
}
