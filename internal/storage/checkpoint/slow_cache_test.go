package checkpoint

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
)

func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// stallCache makes every write of a stored pack to the disk cache wait, until the test ends. It puts a named pipe in
// the place of each pack's file.
func (r *rig) stallCache() {
	var paths []string
	for id := range r.st.packs {
		path := filepath.Join(r.cfg.Dir, "packs", fmt.Sprintf("%s-%d-%d", id.Owner, id.Fence, id.N))
		r.must(unix.Mkfifo(path, 0o600))
		paths = append(paths, path)
	}
	r.Cleanup(func() {
		for _, path := range paths {
			pipe, err := os.OpenFile(path, os.O_RDWR, 0) // With a reader at the pipe, writes fail and no longer wait.
			r.must(err)
			defer pipe.Close()
		}
		r.reader.WaitForCacheWrites()
	})
}

func TestWhatWaitsForAStalledDiskCacheStaysWithinTheEnginesMemory(t *testing.T) {
	const memory, size = 32 * mib, 48 * mib
	r := newRig(t, 2*size, memory)
	want := noise(newRand(1), size/pageSize)
	im := r.open(alice, actor.Root{})
	r.write(im.Disk, 0, want)
	root := r.sleep(im)
	r.stallCache()

	before := liveHeap()
	im = r.open(alice, root)
	for off := 0; off < size; off += mib {
		r.expect(im.Disk, uint32(off/pageSize), want[off:][:mib])
	}
	if grew := liveHeap() - before; grew > r.ramLimit+2*mib {
		t.Errorf("the heap grew by %d MiB, and the engine has %d MiB for frames", grew/mib, r.ramLimit/mib)
	}
	runtime.KeepAlive(want)
}
