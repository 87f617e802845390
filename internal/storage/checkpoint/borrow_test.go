package checkpoint

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Large loads decode into buffers that are used again, and share their fetches with small loads, which keep what they decode.
func TestLoadsThatOverlapGetTheirOwnPages(t *testing.T) {
	const pages = 8 * largeRead
	r := newRig(t, 64*mib, 4096*mib)
	rng := newRand(7)
	want := prose(rng, pages)
	im := r.open(alice, actor.Root{})
	r.write(im.Memory, 0, want)
	r.save(im)
	for n := 0; n < pages; n += 5 { // so that the first frames are only partly live
		copy(want[n*pageSize:], noise(rng, 1))
		r.write(im.Memory, uint32(n), want[n*pageSize:][:pageSize])
	}
	im = r.open(alice, r.sleep(im))

	var loads sync.WaitGroup
	load := func(first uint32, count int) {
		var got atomic.Int64
		err := im.Memory.Load(t.Context(), pageRange(first, count), func(n uint32, data []byte) error {
			got.Add(int64(len(data) / pageSize))
			if !bytes.Equal(data, want[int(n)*pageSize:][:len(data)]) {
				return fmt.Errorf("the pages from %d on are wrong", n)
			}
			return nil
		})
		if err != nil || got.Load() != int64(count) {
			t.Errorf("a load of %d pages gave %d, and %v", count, got.Load(), err)
		}
	}
	for range 4 {
		loads.Go(func() { load(0, pages) })
	}
	for first := uint32(0); first < pages; first += 256 {
		loads.Go(func() { load(first, 3) })
	}
	loads.Wait()
}
