package volume

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/sandbox/volume/readahead"
)

const manyFolders = 640

// withFolders returns an image with a tree of folders.
func withFolders(t *testing.T, host *Host) *watched {
	disk := build(t, host, testSize)
	v := attach(t, host, disk, testSize)
	for i := range manyFolders {
		must(t, os.MkdirAll(in(v, fmt.Sprintf("tree/%d/%d", i/20, i)), 0o755))
	}
	return watch(cut(t, v, disk))
}

func TestFoldersAreReadAheadOfAWalk(t *testing.T) {
	host := newHost(t)
	disk := withFolders(t, host)
	v := attach(t, host, disk, testSize)
	ctx, stopReadingAhead := context.WithCancel(t.Context())
	defer stopReadingAhead()
	v.ReadNeighbours(ctx, disk)
	// This sees every fourth folder, which is several of each window.
	for i := 0; i < manyFolders; i += 4 {
		_, err := os.ReadDir(in(v, fmt.Sprintf("tree/%d/%d", i/20, i)))
		must(t, err)
	}
	for deadline := time.Now().Add(2 * time.Minute); len(disk.counts()) < manyFolders*9/10; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("only %d blocks were read, of a tree of %d folders", len(disk.counts()), manyFolders)
		}
	}
	// The last windows may still be on their way. They would come into the cache after the drop, and rightly be counted.
	stopReadingAhead()
	eventually(t, "reading ahead ended", func() bool { return !running("readahead.(*Neighbours).") })
	if v.NeighboursCached() < manyFolders/2*blockSize {
		t.Errorf("%d bytes are counted as read ahead", v.NeighboursCached())
	}
	v.ForgetCached()
	if v.NeighboursCached() != 0 {
		t.Errorf("%d bytes are counted after a drop", v.NeighboursCached())
	}
}

// running reports whether any goroutine of this process is in a function whose name has some text, or was started by one.
func running(name string) bool {
	var stacks bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2) // A write to a buffer cannot fail.
	return bytes.Contains(stacks.Bytes(), []byte(name))
}

func TestADamagedFolderIsNotReadAhead(t *testing.T) {
	host := newHost(t)
	disk := withFolders(t, host)
	walk := func(v *Volume, skip string) {
		must(t, filepath.WalkDir(in(v, "tree"), func(_ string, d fs.DirEntry, err error) error {
			if err == nil && d.Name() == skip {
				return fs.SkipDir
			}
			return err
		}))
	}
	// The damaged block is the one that a walk reads only for the folder 300.
	v := attach(t, host, disk, testSize)
	walk(v, "300")
	before := disk.counts()
	walk(v, "")
	extra := slices.DeleteFunc(slices.Sorted(maps.Keys(disk.counts())), func(block uint32) bool { return before[block] > 0 })
	if len(extra) != 1 {
		t.Fatalf("the folder has the blocks %v", extra)
	}
	damaged := watch(disk.Disk)
	damaged.damaged = extra[0]
	v = attach(t, host, damaged, testSize)
	v.ReadNeighbours(t.Context(), damaged)
	walk(v, "300")
	must(t, v.Err())
}

const manyFiles = 640

// smallFiles is an image with a folder of files of one block each.
type smallFiles struct {
	host     *Host
	disk     *watched
	contents [manyFiles][]byte
	blocks   [manyFiles]uint32
}

func newSmallFiles(t *testing.T) *smallFiles {
	s := &smallFiles{host: newHost(t)}
	disk := build(t, s.host, testSize)
	v := attach(t, s.host, disk, testSize)
	must(t, os.Mkdir(in(v, "tree"), 0o755))
	for i := range 300 { // The mount reads the first inodes before anything watches. These files take those.
		must(t, os.WriteFile(in(v, "tree/empty", i), nil, 0o644))
	}
	for i := range manyFiles {
		s.contents[i] = random(blockSize)
		must(t, os.WriteFile(in(v, "tree/", i), s.contents[i], 0o644))
	}
	s.disk = watch(cut(t, v, disk))

	v = attach(t, s.host, s.disk, testSize)
	s.read(t, v, 1)
	v.Close()
	data := make([]byte, blockSize)
	for block := range s.disk.counts() {
		must(t, s.disk.Disk.ReadAt(data, int64(block)*blockSize))
		if i := slices.IndexFunc(s.contents[:], func(content []byte) bool { return bytes.Equal(content, data) }); i >= 0 {
			s.blocks[i] = block
		}
	}
	return s
}

// attach returns a cold mount of a copy of the image.
func (s *smallFiles) attach(t *testing.T) (*Volume, *watched) {
	disk := watch(s.disk.Disk)
	v := attach(t, s.host, disk, testSize)
	v.ReadNeighbours(t.Context(), disk)
	return v, disk
}

// read checks one file in every step.
func (s *smallFiles) read(t *testing.T, v *Volume, step int) {
	t.Helper()
	for i := 0; i < manyFiles; i += step {
		wantFile(t, in(v, "tree/", i), s.contents[i])
	}
}

// readOfEachWindow reads every inode, and then up to count files of each window of 64 blocks. It returns how many files that was.
// It goes by the files' blocks, because ext4 begins a new run of them whenever its writer moves to another processor.
func (s *smallFiles) readOfEachWindow(t *testing.T, v *Volume, count int) (files int) {
	t.Helper()
	s.readInodes(t, v)
	read := map[uint32]int{}
	for i, block := range s.blocks {
		if read[block/64] < count {
			read[block/64]++
			files++
			wantFile(t, in(v, "tree/", i), s.contents[i])
		}
	}
	return files
}

func (s *smallFiles) readInodes(t *testing.T, v *Volume) {
	t.Helper()
	for i := range manyFiles {
		_, err := os.Stat(in(v, "tree/", i))
		must(t, err)
	}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

func (s *smallFiles) readAtLeast(disk *watched, times int) (files int) {
	counts := disk.counts()
	for _, block := range s.blocks {
		if counts[block] >= times {
			files++
		}
	}
	return files
}

// quiet returns when nothing has been read ahead for a while.
func quiet(v *Volume) {
	for before := int64(-1); before != v.NeighboursCached(); time.Sleep(200 * time.Millisecond) {
		before = v.NeighboursCached()
	}
}

func TestSmallFilesAreReadAheadCountedAndDropped(t *testing.T) {
	s := newSmallFiles(t)
	v, disk := s.attach(t)
	neighbours := manyFiles - s.readOfEachWindow(t, v, 3)
	eventually(t, "every file was read", func() bool { return s.readAtLeast(disk, 1) == manyFiles })
	eventually(t, "the neighbours were counted", func() bool { return v.NeighboursCached() >= int64(neighbours)*blockSize })
	s.read(t, v, 1)
	quiet(v)
	if twice := s.readAtLeast(disk, 2); twice > 0 {
		t.Errorf("%d files were read twice, so reading them ahead did not cache them", twice)
	}
	if counted := v.NeighboursCached(); counted > manyFiles*blockSize {
		t.Errorf("%d bytes are counted as read ahead", counted)
	}

	v.ForgetCached()
	if v.NeighboursCached() != 0 {
		t.Errorf("%d bytes are counted after a drop", v.NeighboursCached())
	}
	s.read(t, v, 1)
	if twice := s.readAtLeast(disk, 2); twice < neighbours*9/10 { // The kernel may keep a few new pages.
		t.Errorf("only %d files of %d were dropped", twice, neighbours)
	}
}

func TestAFewSmallFilesBringNoNeighbours(t *testing.T) {
	s := newSmallFiles(t)
	v, disk := s.attach(t)
	wanted := s.readOfEachWindow(t, v, 2)
	quiet(v)
	if read := s.readAtLeast(disk, 1); read != wanted {
		t.Errorf("%d files were read, and %d were wanted", read, wanted)
	}
}

func TestAPlanBringsNoNeighbours(t *testing.T) {
	s := newSmallFiles(t)
	v, disk := s.attach(t)
	s.readInodes(t, v)
	var wanted []uint32
	for i := 0; i < manyFiles; i += 8 {
		wanted = append(wanted, s.blocks[i])
	}
	slices.Sort(wanted)
	layout, err := readahead.NewLayout(t.Context(), disk, testSize, slices.Sorted(maps.Keys(s.disk.counts())))
	must(t, err)
	plan, err := layout.Plan(t.Context(), wanted)
	must(t, err)
	must(t, v.ReadAhead(plan))
	s.read(t, v, 8)
	quiet(v)
	if read := s.readAtLeast(disk, 1); read != len(wanted) {
		t.Errorf("%d files were read, for a plan of %d", read, len(wanted))
	}
}

func TestADamagedSmallFileIsNotReadAhead(t *testing.T) {
	s := newSmallFiles(t)
	disk := watch(s.disk.Disk)
	disk.damaged = s.blocks[301]
	v := attach(t, s.host, disk, testSize)
	v.ReadNeighbours(t.Context(), disk)
	s.read(t, v, 8)
	quiet(v)
	s.read(t, v, 2)
	must(t, v.Err())
}

// The index of small files goes out of date when they are deleted and others take their inodes and blocks.
func TestNeighboursNeverBringBackOldContents(t *testing.T) {
	s := newSmallFiles(t)
	v, disk := s.attach(t)
	for round := range 6 {
		s.read(t, v, 8)
		for i := round % 3; i < manyFiles; i += 3 {
			if round%2 == 0 {
				must(t, os.Remove(in(v, "tree/", i)))
			}
			s.contents[i] = random(1 + (i+round)%3*blockSize)
			must(t, os.WriteFile(in(v, "tree/", i), s.contents[i], 0o644))
		}
		s.read(t, v, 1)
		must(t, v.SyncAndTrim())
		must(t, v.EvictCache(t.Context(), disk))
	}
	saved := cut(t, v, disk.Disk)
	saved.Fsck(t, testSize)
	s.read(t, attach(t, s.host, saved, testSize), 1)
}

// BenchmarkColdTree reads 2,000 files of up to 16 KiB, one after another, from a new mount.
func BenchmarkColdTree(b *testing.B) {
	const files, inFolder = 2000, 40
	name := func(i int) string { return fmt.Sprint("tree/", i/inFolder, "/", i) }
	host := newHost(b)
	disk := build(b, host, testSize)
	v := attach(b, host, disk, testSize)
	for i := range files {
		must(b, os.MkdirAll(filepath.Dir(in(v, name(i))), 0o755))
		must(b, os.WriteFile(in(v, name(i)), random(16<<10>>(i%8)), 0o644))
	}
	image := watch(cut(b, v, disk))
	for _, mode := range []string{"alone", "neighbours"} {
		b.Run(mode, func(b *testing.B) {
			for b.Loop() {
				v := attach(b, host, image, testSize)
				if mode == "neighbours" {
					v.ReadNeighbours(b.Context(), image)
				}
				for i := range files {
					_, err := os.ReadFile(in(v, name(i*7%inFolder+i/inFolder*inFolder)))
					must(b, err)
				}
				v.Close()
			}
		})
	}
}
