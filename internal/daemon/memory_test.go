package daemon

import "testing"

// A stranger's idle connections alone may hold 256 MiB.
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

func TestALargeNodeSetsAsideUnderAQuarterOfItsBound(t *testing.T) {
	t.Parallel()
	var d daemon
	for d.Memory = 6 << 30; d.Memory <= 1<<40; d.Memory += 1 << 30 {
		if aside := d.heapMemory() + volumeServerMemory + d.warmMemory() + d.margin(); aside > d.Memory/4 {
			t.Fatalf("a node of %d GiB sets aside %d MiB", d.Memory>>30, aside>>20)
		}
	}
}
