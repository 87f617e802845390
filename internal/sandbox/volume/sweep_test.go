package volume

import (
	"context"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/volume/volumetest"
)

const (
	treeFiles = 1500
	// treeFileSize is too large for Neighbours, and the kernel reads it at once.
	treeFileSize = 20 * blockSize
)

// A fileTree is an image with a folder of many files.
type fileTree struct {
	host     *Host
	disk     *volumetest.Disk
	contents [treeFiles][]byte
}

func newFileTree(t *testing.T) *fileTree {
	tree := &fileTree{host: newHost(t)}
	disk := build(t, tree.host, testSize)
	v := attach(t, tree.host, disk, testSize)
	must(t, os.Mkdir(in(v, "tree"), 0o755))
	for i := range treeFiles {
		tree.contents[i] = random(treeFileSize)
		must(t, os.WriteFile(in(v, "tree/", i), tree.contents[i], 0o644))
	}
	tree.disk = cut(t, v, disk)
	return tree
}

// sweptDisk is a readahead.SweepSource and a readahead.SweepRoom. It has no template.
type sweptDisk struct {
	*watched
	limit    int64
	allAfter int
	sweeps   atomic.Int64
	loaded   func() // loaded, if set, is called at the end of each Sweep.
}

func (d *sweptDisk) OwnCounts(size uint32) map[uint32]int {
	counts := map[uint32]int{}
	for _, block := range d.Blocks() {
		counts[block/size]++
	}
	return counts
}

func (d *sweptDisk) OwnSweepAfter() int { return d.allAfter }

func (d *sweptDisk) WithoutTemplate(_ context.Context, blocks []uint32) ([]uint32, error) {
	return blocks, nil
}

func (d *sweptDisk) Sweep(ctx context.Context, blocks []uint32, fn func(uint32, []byte) error) error {
	err := d.Load(ctx, blocks, fn)
	d.sweeps.Add(1)
	if d.loaded != nil {
		d.loaded()
	}
	return err
}

func (d *sweptDisk) Limit(int64) int64 { return d.limit }
func (d *sweptDisk) Take(int64)        {}
func (d *sweptDisk) IsBusy() bool      { return false }

func (tree *fileTree) source(limit int64) *sweptDisk {
	return &sweptDisk{watched: watch(tree.disk), limit: limit, allAfter: math.MaxInt}
}

func (tree *fileTree) attach(t *testing.T, disk *sweptDisk) *Volume {
	v := attach(t, tree.host, disk, testSize)
	v.ReadNeighbours(t.Context(), disk)
	v.SweepFiles(t.Context(), disk, disk)
	return v
}

// read checks one file in every step, from the first on.
func (tree *fileTree) read(t *testing.T, v *Volume, first, step int) {
	t.Helper()
	for i := first; i < treeFiles; i += step {
		wantFile(t, in(v, "tree/", i), tree.contents[i])
	}
}

// cachedFiles returns the numbers of the files that the page cache has in full.
func cachedFiles(t *testing.T, v *Volume) (numbers []int) {
	t.Helper()
	for i := range treeFiles {
		f, err := os.Open(in(v, "tree/", i))
		must(t, err)
		var stat unix.Cachestat_t
		must(t, unix.Cachestat(uint(f.Fd()), new(unix.CachestatRange), &stat, 0))
		f.Close()
		if stat.Cache == treeFileSize/blockSize {
			numbers = append(numbers, i)
		}
	}
	return numbers
}

func awaitSweeps(t *testing.T) {
	t.Helper()
	eventually(t, "the sweep ended", func() bool { return !running("readahead.(*Sweeper).") })
}

func TestManyMissesSweepTheFilesWhichAreCountedAndDropped(t *testing.T) {
	tree := newFileTree(t)
	v := tree.attach(t, tree.source(1<<30))
	tree.read(t, v, 0, 4)
	awaitSweeps(t)
	cached := len(cachedFiles(t, v))
	if cached < treeFiles*9/10 {
		t.Fatalf("%d files of %d are cached", cached, treeFiles)
	}
	pages, inodes := v.Swept()
	if pages+v.Cached() < int64(cached)*treeFileSize || inodes == 0 {
		t.Errorf("%d bytes of pages and %d of inodes are counted, for %d files", pages+v.Cached(), inodes, cached)
	}

	v.ForgetCached()
	if pages, _ := v.Swept(); pages != 0 {
		t.Errorf("%d bytes are counted after a drop", pages)
	}
	if left := len(cachedFiles(t, v)); left > treeFiles*3/10 { // Those that we have read remain. The kernel may keep a few new pages.
		t.Errorf("%d files are cached after a drop", left)
	}
	tree.read(t, v, 1, 2)
}

func TestAFewMissesSweepNothing(t *testing.T) {
	tree := newFileTree(t)
	disk := tree.source(1 << 30)
	v := tree.attach(t, disk)
	for first := range 4 { // Together these would be enough, if they were one burst.
		tree.read(t, v, first, treeFiles/15)
		time.Sleep(time.Second / 2)
	}
	awaitSweeps(t)
	if n := disk.sweeps.Load(); n > 0 {
		t.Errorf("%d chunks were swept", n)
	}
}

func TestTheFewMissesOfManyRequestsInARowSweepNothing(t *testing.T) {
	tree := newFileTree(t)
	disk := tree.source(1 << 30)
	v := tree.attach(t, disk)
	for first := range 20 {
		v.NoteRequest()
		tree.read(t, v, first, treeFiles/15)
	}
	awaitSweeps(t)
	if n := disk.sweeps.Load(); n > 0 {
		t.Errorf("%d chunks were swept", n)
	}
}

func TestASmallActorThatDoesNotFitIsSweptOnlyOnce(t *testing.T) {
	tree := newFileTree(t)
	disk := tree.source(40 << 20)
	disk.allAfter = 0
	v := tree.attach(t, disk)
	v.BeginSweep()
	for request := range 20 {
		awaitSweeps(t)
		v.StopSweep() // The guest is frozen between its requests.
		tree.read(t, v, request*617%treeFiles, treeFiles)
	}
	awaitSweeps(t)
	const chunkBlocks = 2 << 20 / blockSize
	if n, chunks := int(disk.sweeps.Load()), len(disk.OwnCounts(chunkBlocks)); n == 0 || n > chunks {
		t.Errorf("%d chunks were swept, and the disk has %d", n, chunks)
	}
}

func TestASweepKeepsToItsRoom(t *testing.T) {
	const limit = 40 << 20
	tree := newFileTree(t)
	disk := tree.source(limit)
	var attached atomic.Pointer[Volume]
	disk.loaded = func() {
		if pages, _ := attached.Load().Swept(); pages > limit {
			t.Errorf("%d bytes are held", pages)
		}
	}
	v := tree.attach(t, disk)
	attached.Store(v)
	tree.read(t, v, 0, 2)
	awaitSweeps(t)
	if disk.sweeps.Load() == 0 {
		t.Error("nothing was swept")
	}
	unread := slices.DeleteFunc(cachedFiles(t, v), func(i int) bool { return i%2 == 0 })
	if len(unread)*treeFileSize > limit {
		t.Errorf("%d files are cached that nobody has read", len(unread))
	}
}

func TestADamagedFileIsNotSwept(t *testing.T) {
	tree := newFileTree(t)
	disk := tree.source(1 << 30)
	data := make([]byte, blockSize)
	for _, block := range disk.Blocks() {
		must(t, disk.Disk.ReadAt(data, int64(block)*blockSize))
		if slices.Equal(data, tree.contents[treeFiles-1][:blockSize]) {
			disk.damaged = block
		}
	}
	v := tree.attach(t, disk)
	tree.read(t, v, 0, 4)
	awaitSweeps(t)
	if disk.damaged == 0 || disk.sweeps.Load() == 0 {
		t.Fatalf("the damaged block is %d, and %d chunks were swept", disk.damaged, disk.sweeps.Load())
	}
	must(t, v.Err())
}

// The guest rewrites its files in place, and the kernel forgets them, after a sweep has loaded their old contents.
func TestASweepNeverBringsBackOldContents(t *testing.T) {
	tree := newFileTree(t)
	disk := tree.source(1 << 30)
	rewritten := make(chan struct{})
	release := sync.OnceFunc(func() { close(rewritten) })
	defer release()
	disk.loaded = func() { <-rewritten }
	v := tree.attach(t, disk)
	tree.read(t, v, 0, 4)
	eventually(t, "a chunk was loaded", func() bool { return disk.sweeps.Load() > 0 })

	for i := range treeFiles {
		tree.contents[i] = random(treeFileSize)
		f, err := os.OpenFile(in(v, "tree/", i), os.O_WRONLY, 0)
		must(t, err)
		_, err = f.Write(tree.contents[i])
		must(t, err)
		f.Close()
	}
	must(t, v.SyncAndTrim())
	must(t, v.EvictCache(t.Context(), disk))
	release()
	awaitSweeps(t)
	tree.read(t, v, 0, 1)
}

// The files do not fit in the room, and the kernel evicts those that the guest has read, as it does at a guest's limit on memory.
func TestEvictedFilesAreSweptAgain(t *testing.T) {
	tree := newFileTree(t)
	disk := tree.source(64 << 20)
	v := tree.attach(t, disk)
	for pass := range 3 {
		before := disk.sweeps.Load()
		tree.read(t, v, 0, 1)
		awaitSweeps(t)
		if disk.sweeps.Load() == before {
			t.Fatalf("the pass %d swept nothing", pass)
		}
		for i := range treeFiles {
			f, err := os.Open(in(v, "tree/", i))
			must(t, err)
			must(t, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
			f.Close()
		}
	}
}

func TestAllIsSweptAsSoonAsTheSourceSays(t *testing.T) {
	tree := newFileTree(t)
	for _, misses := range []int{0, 6} {
		disk := tree.source(1 << 30)
		disk.allAfter = misses
		v := tree.attach(t, disk)
		v.BeginSweep()
		if misses > 0 {
			awaitSweeps(t)
			if n := disk.sweeps.Load(); n > 0 {
				t.Errorf("%d chunks were swept before any miss", n)
			}
			tree.read(t, v, 0, treeFiles/40)
		}
		awaitSweeps(t)
		if cached := len(cachedFiles(t, v)); cached < treeFiles*9/10 {
			t.Errorf("all was to be swept after %d misses, and %d files of %d are cached", misses, cached, treeFiles)
		}
		tree.read(t, v, 0, 1)
		v.Close()
	}
}

func TestSweepsThatCannotReachTheirPacksStopNoOther(t *testing.T) {
	const stuckVolumes, chunksOfEach = 3, 4
	tree := newFileTree(t)
	reachable := make(chan struct{})
	var stuck atomic.Int64
	for range stuckVolumes {
		disk := tree.source(1 << 30)
		disk.allAfter = 0
		disk.loaded = func() {
			stuck.Add(1)
			<-reachable
		}
		tree.attach(t, disk).BeginSweep()
	}
	defer awaitSweeps(t)
	defer close(reachable)
	eventually(t, "the first sweeps had every buffer", func() bool { return stuck.Load() == stuckVolumes*chunksOfEach })

	disk := tree.source(1 << 30)
	disk.allAfter = 0
	v := tree.attach(t, disk)
	v.BeginSweep()
	eventually(t, "another volume was swept", func() bool { return len(cachedFiles(t, v)) > treeFiles/2 })
}
