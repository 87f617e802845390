package volume

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/sandbox/volume/readahead"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/volumetest"
)

// watched counts the kernel's reads of each block. It is also an readahead.Source.
type watched struct {
	*volumetest.Disk
	damaged uint32 // if not zero

	mu    sync.Mutex
	reads map[uint32]int
}

var errDamaged = errors.New("damaged")

func watch(disk *volumetest.Disk) *watched {
	return &watched{Disk: disk.Clone(), reads: map[uint32]int{}}
}

func (w *watched) ReadAt(p []byte, off int64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range len(p) / blockSize {
		n := uint32(off/blockSize) + uint32(i)
		w.reads[n]++
		if n != 0 && n == w.damaged {
			return errDamaged
		}
	}
	return w.Disk.ReadAt(p, off)
}

func (w *watched) Load(ctx context.Context, blocks []uint32, fn func(uint32, []byte) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	data := make([]byte, blockSize)
	for _, n := range blocks {
		if n != 0 && n == w.damaged {
			return errDamaged
		}
		if err := errors.Join(w.Disk.ReadAt(data, int64(n)*blockSize), fn(n, data)); err != nil {
			return err
		}
	}
	return nil
}

func (w *watched) counts() map[uint32]int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.reads)
}

// habit is a disk, the files that a guest reads at each wake, and the blocks that this takes.
type habit struct {
	host   *Host
	disk   *volumetest.Disk
	files  map[string][]byte
	blocks []uint32
}

func newHabit(t *testing.T) habit {
	h := habit{host: newHost(t), files: map[string][]byte{"big": random(8 << 20), "holes": make([]byte, 999*blockSize)}}
	disk := build(t, h.host, testSize)
	v := attach(t, h.host, disk, testSize)
	for i := range 40 {
		must(t, os.Mkdir(in(v, i), 0o755))
		h.files[fmt.Sprint(i, "/small")] = random(5000 * i)
	}
	for name, data := range h.files {
		if name != "holes" {
			must(t, os.WriteFile(in(v, name), data, 0o644))
		}
	}
	// So many extents need a tree.
	f, err := os.Create(in(v, "holes"))
	must(t, err)
	for off := 0; off < len(h.files["holes"]); off += 2 * blockSize {
		block := h.files["holes"][off:][:blockSize]
		copy(block, random(blockSize))
		_, err := f.WriteAt(block, int64(off))
		must(t, err)
	}
	must(t, f.Close())
	h.disk = cut(t, v, disk)

	first := watch(h.disk)
	h.check(t, attach(t, h.host, first, testSize))
	h.blocks = slices.Sorted(maps.Keys(first.counts()))
	return h
}

func (h habit) check(t *testing.T, v *Volume) {
	t.Helper()
	for name, data := range h.files {
		wantFile(t, in(v, name), data)
	}
}

func planAndRead(t *testing.T, v *Volume, src readahead.Source, blocks []uint32) error {
	plan, err := readahead.NewPlan(t.Context(), src, testSize, readahead.Blocks{Constant: blocks, Latest: blocks})
	if err != nil {
		return err
	}
	return v.ReadAhead(plan)
}

// A block that went to the wrong cache, or to none, is read again when the guest comes for it.
func TestWhatIsReadAheadIsNotReadAgain(t *testing.T) {
	h := newHabit(t)
	w := watch(h.disk)
	v := attach(t, h.host, w, testSize)
	mounted := w.counts()
	must(t, planAndRead(t, v, w, h.blocks))
	h.check(t, v)
	for block, n := range w.counts() {
		if n > max(mounted[block], 1) {
			t.Fatalf("block %d was read %d times", block, n)
		}
	}
}

func TestReadAheadLeavesSomeForTheGuestToAskFor(t *testing.T) {
	h := newHabit(t)
	w := watch(h.disk)
	v := attach(t, h.host, w, testSize)
	always := h.blocks
	for wake := range 30 {
		must(t, planAndRead(t, v, w, always))
		// The unmount waits for the reads.
		must(t, v.mount.Close())
		must(t, errors.Join(v.Root.Close(), v.Unlinked.Close()))
		read := w.counts()
		v.Close()
		always = slices.DeleteFunc(slices.Clone(always), func(n uint32) bool { return read[n] == 0 })
		if wake == 0 && len(always) < len(h.blocks)*2/3 {
			t.Fatalf("only %d of %d blocks were read ahead", len(always), len(h.blocks))
		}
		w = watch(h.disk)
		v = attach(t, h.host, w, testSize)
	}
	if len(always) > len(h.blocks)/2 {
		t.Errorf("%d of %d blocks still look used after 30 wakes of an idle guest", len(always), len(h.blocks))
	}
}

func TestReadAheadOfDamageDoesNotFailTheVolume(t *testing.T) {
	h := newHabit(t)
	for range 4 {
		w := watch(h.disk)
		w.damaged = h.blocks[len(h.blocks)-1]
		v := attach(t, h.host, w, testSize)
		if err := planAndRead(t, v, w, h.blocks); err != nil && !errors.Is(err, errDamaged) {
			t.Fatal(err)
		}
		wantFile(t, in(v, "hello"), []byte("world"))
		must(t, v.SyncAndTrim())
	}
}

// The hints may be stale, so that old data lies in the device's cache where new folders and files go.
func TestAWrongReadAheadChangesNothing(t *testing.T) {
	h := newHabit(t)
	w := watch(h.disk)
	v := attach(t, h.host, w, testSize)
	must(t, planAndRead(t, v, w, h.blocks[len(h.blocks)/4:])) // with no inodes, all pass for metadata
	var racing sync.WaitGroup
	racing.Go(func() {
		for range 20 {
			if err := planAndRead(t, v, w, h.blocks); err != nil {
				t.Error(err)
			}
		}
	})
	for name := range h.files {
		must(t, os.Remove(in(v, name)))
	}
	must(t, v.SyncAndTrim())
	clear(h.files)
	for i := range 1000 {
		name := fmt.Sprint(i%40, "/", i)
		must(t, os.Mkdir(in(v, name), 0o755))
		h.files[name+"/new"] = random(9000)
		must(t, os.WriteFile(in(v, name, "/new"), h.files[name+"/new"], 0o644))
	}
	racing.Wait()
	h.check(t, v)
	disk := cut(t, v, w.Disk)
	disk.Fsck(t, testSize)
	h.check(t, attach(t, h.host, disk, testSize))
}

func TestALayoutReadsEveryBlockAndDropsItAgain(t *testing.T) {
	h := newHabit(t)
	w := watch(h.disk)
	v := attach(t, h.host, w, testSize)
	mounted := w.counts()
	layout, err := readahead.NewLayout(t.Context(), w, testSize, h.blocks)
	must(t, err)
	var plans []*readahead.Plan
	for batch := range slices.Chunk(h.blocks, 500) {
		plan, err := layout.Plan(t.Context(), batch)
		must(t, err)
		must(t, v.ReadAhead(plan))
		plans = append(plans, plan)
	}
	// The kernel reads in the background, so the only sign that it has finished is that every block has been asked for.
	for deadline := time.Now().Add(time.Minute); len(w.counts()) < len(h.blocks); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("only %d of %d blocks were read ahead", len(w.counts()), len(h.blocks))
		}
	}
	h.check(t, v)
	for block, n := range w.counts() {
		if n > max(mounted[block], 1) {
			t.Fatalf("block %d was read %d times", block, n)
		}
	}

	for _, plan := range plans {
		must(t, v.DropReadAhead(plan))
	}
	h.check(t, v)
	again := 0
	for _, n := range w.counts() {
		if n > 1 {
			again++
		}
	}
	if again < len(h.blocks)*3/4 {
		t.Errorf("only %d of %d blocks had been dropped", again, len(h.blocks))
	}
}
