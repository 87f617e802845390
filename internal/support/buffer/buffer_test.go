package buffer

import (
	"runtime"
	"testing"
)

func TestKeptBuffersOutliveCollections(t *testing.T) {
	p := NewPool(1<<20, 1)
	first, free := p.Get()
	second, _ := p.Get()
	if &first[0] == &second[0] {
		t.Fatal("one buffer was lent twice")
	}
	free()
	for range 3 {
		runtime.GC()
	}
	if again, _ := p.Get(); &again[0] != &first[0] {
		t.Error("the buffer was not kept")
	}
}

func TestGetReturnsTheLengthAskedFor(t *testing.T) {
	for _, n := range []int{0, 1, 4095, 4096, 4097, 5 << 20} {
		data, free := Get(n)
		if len(data) != n || cap(data) > max(2*n, 1) {
			t.Errorf("Get(%d) has length %d and capacity %d", n, len(data), cap(data))
		}
		free()
	}
}
