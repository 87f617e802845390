package volume

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/volume/volumetest"
)

const testSize = 4 << 30

func TestMain(m *testing.M) {
	Main()
	if dir := os.Getenv(victimEnv); dir != "" {
		runVictim(dir, os.Args[1])
	}
	os.Exit(m.Run())
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newHost also checks that the test leaves no loop device bound.
func newHost(t testing.TB) *Host {
	dir := t.TempDir()
	h, err := NewHost(dir, slog.New(slog.DiscardHandler))
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(h.Close(), Clean(dir))) })
	return h
}

// oneFile returns a tar of one file.
func oneFile(name string, data []byte) io.Reader {
	return bytes.NewReader(tarOf(file(name, string(data))))
}

func build(t testing.TB, h *Host, size int64) *volumetest.Disk {
	disk := new(volumetest.Disk)
	must(t, h.Build(t.Context(), disk, size, oneFile("hello", []byte("world"))))
	return disk
}

func attach(t testing.TB, h *Host, dev Device, size int64) *Volume {
	t.Helper()
	v, err := h.Attach(dev, size)
	must(t, err)
	t.Cleanup(func() { v.Close() })
	return v
}

// cut settles and closes v, and returns what a checkpoint would hold.
func cut(t testing.TB, v *Volume, disk *volumetest.Disk) *volumetest.Disk {
	t.Helper()
	must(t, v.SyncAndTrim())
	defer v.Close()
	defer v.HoldWrites()()
	return disk.Clone()
}

func in(v *Volume, name ...any) string {
	return filepath.Join(fmt.Sprint("/proc/self/fd/", v.Root.Fd()), fmt.Sprint(name...))
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func wantFile(t testing.TB, name string, want []byte) {
	t.Helper()
	if got, err := os.ReadFile(name); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s has %d bytes that differ from the %d written (error: %v)", name, len(got), len(want), err)
	}
}

func TestFilesSurviveACut(t *testing.T) {
	for _, size := range []int64{minSize, 100<<20 + 12345, 1<<30 + 8192, testSize, 300 << 30} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			h := newHost(t)
			disk := build(t, h, size)
			v := attach(t, h, disk, size)
			data := random(3<<20 + 17)
			must(t, os.WriteFile(in(v, "new"), data, 0o644))
			disk = cut(t, v, disk)
			disk.Fsck(t, size)
			if disk.Stored() > 12<<20 {
				t.Errorf("%d bytes are stored for a file of %d", disk.Stored(), len(data))
			}
			v = attach(t, h, disk, size)
			wantFile(t, in(v, "hello"), []byte("world"))
			wantFile(t, in(v, "new"), data)
		})
	}
}

func TestBlocksBeyond4GiB(t *testing.T) {
	const size = 16 << 30
	h := newHost(t)
	disk := build(t, h, size)
	v := attach(t, h, disk, size)
	f, err := os.Create(in(v, "big"))
	must(t, err)
	must(t, unix.Fallocate(int(f.Fd()), 0, 0, 12<<30))
	data := random(12 << 12)
	for i := range int64(12) {
		_, err = f.WriteAt(data[i<<12:][:4096], i<<30)
		must(t, err)
	}
	must(t, f.Close())
	disk = cut(t, v, disk)
	disk.Fsck(t, size)

	f, err = os.Open(in(attach(t, h, disk, size), "big"))
	must(t, err)
	defer f.Close()
	for i := range int64(12) {
		got := make([]byte, 4096)
		if _, err := f.ReadAt(got, i<<30); err != nil || !bytes.Equal(got, data[i<<12:][:4096]) {
			t.Fatalf("the page at %d GiB differs (error: %v)", i, err)
		}
	}
}

func TestACycleCostsWhatItTouches(t *testing.T) {
	h := newHost(t)
	disk := build(t, h, testSize)
	v := attach(t, h, disk, testSize)
	for i := range 2000 {
		must(t, os.WriteFile(in(v, i), random(32<<10), 0o644))
	}
	must(t, os.WriteFile(in(v, "big"), random(64<<20), 0o644))
	disk = cut(t, v, disk)

	v = attach(t, h, disk, testSize)
	must(t, v.SyncAndTrim())
	idle := disk.Counts()
	t.Logf("attach and settle: %+v", idle)
	if idle.Reads > 16 || idle.BytesRead > 256<<10 || idle.BytesWritten > 32<<10 || idle.Discards > 2 {
		t.Errorf("a cycle that does nothing costs %+v", idle)
	}

	must(t, os.WriteFile(in(v, 7), random(32<<10), 0o644))
	f, err := os.Open(in(v, "big"))
	must(t, err)
	defer f.Close()
	for i := range int64(10) {
		_, err := f.ReadAt(make([]byte, 4096), (10-i)*5<<20)
		must(t, err)
	}
	must(t, v.SyncAndTrim())
	busy := disk.Counts()
	t.Logf("and after an edit and ten small reads: %+v", busy)
	if busy.BytesRead > 1<<20 || busy.BytesWritten > 256<<10 || busy.Discards > 8 {
		t.Errorf("an edit and ten small reads cost %+v", busy)
	}
}

func TestDeletedFilesAreDiscarded(t *testing.T) {
	h := newHost(t)
	disk := build(t, h, testSize)
	v := attach(t, h, disk, testSize)
	const files = 2000
	data := random(files << 12)
	for i := range files {
		must(t, os.WriteFile(in(v, i), data[i<<12:][:4096], 0o644))
	}
	disk = cut(t, v, disk)
	before := disk.Stored()

	// Every other file, so that each hole is one block, and a file that no SyncAndTrim ever saw.
	v = attach(t, h, disk, testSize)
	must(t, os.WriteFile(in(v, "brief"), random(8<<20), 0o644))
	must(t, unix.Syncfs(int(v.Root.Fd())))
	must(t, os.Remove(in(v, "brief")))
	for i := 0; i < files; i += 2 {
		must(t, os.Remove(in(v, i)))
	}
	disk = cut(t, v, disk)
	if freed := before - disk.Stored(); freed < (files/2-8)<<12 {
		t.Errorf("deleting %d bytes freed %d", files/2<<12, freed)
	}
	disk.Fsck(t, testSize)
	v = attach(t, h, disk, testSize)
	for i := 1; i < files; i += 2 {
		wantFile(t, in(v, i), data[i<<12:][:4096])
	}
}

// The disk is small, so freed blocks are used again at once.
func TestSettleDiscardsNothingThatIsBeingWritten(t *testing.T) {
	const size, writers = 32 << 20, 4
	h := newHost(t)
	disk := build(t, h, size)
	v := attach(t, h, disk, size)
	var stop atomic.Bool
	var wg sync.WaitGroup
	for w := range writers {
		wg.Go(func() {
			for !stop.Load() {
				if err := writeAndReadBack(in(v, w), random(64<<10)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 300 {
		if err := v.SyncAndTrim(); err != nil {
			t.Error(err)
		}
	}
	release := v.HoldWrites()
	torn := disk.Clone()
	release()
	stop.Store(true)
	wg.Wait()
	torn.Fsck(t, size)
}

// writeAndReadBack reads from the device, not from the page cache.
func writeAndReadBack(name string, data []byte) error {
	f, err := os.Create(name)
	if err != nil {
		return err
	}
	defer os.Remove(name)
	defer f.Close()
	if _, err := f.Write(data); err != nil {
		return err
	}
	const waitAndWrite = 7
	if err := unix.SyncFileRange(int(f.Fd()), 0, 0, waitAndWrite); err != nil {
		return err
	}
	time.Sleep(time.Millisecond)
	if err := unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return err
	}
	if got, err := os.ReadFile(name); err != nil || !bytes.Equal(got, data) {
		return fmt.Errorf("%s reads back wrong (error: %v)", name, err)
	}
	return nil
}

func TestAFullVolumeGivesENOSPC(t *testing.T) {
	const size = 64 << 20
	h := newHost(t)
	disk := build(t, h, size)
	v := attach(t, h, disk, size)
	v.OnFailure(func(err error) { t.Error(err) })
	data := random(4096)
	n := 0
	for ; ; n++ {
		if err := os.WriteFile(in(v, n), data, 0o644); errors.Is(err, unix.ENOSPC) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
	if n*len(data) < size*3/4 {
		t.Errorf("only %d small files fit", n)
	}
	disk = cut(t, v, disk)
	disk.Fsck(t, size)
	v = attach(t, h, disk, size)
	for i := range n {
		wantFile(t, in(v, i), data)
		must(t, os.Remove(in(v, i)))
	}
	must(t, os.WriteFile(in(v, "big"), random(size/2), 0o644))
}

func TestHoldKeepsWritesBack(t *testing.T) {
	h := newHost(t)
	disk := build(t, h, testSize)
	v := attach(t, h, disk, testSize)
	must(t, os.WriteFile(in(v, "new"), random(4096), 0o644))
	release := v.HoldWrites()
	before := disk.Counts().BytesWritten
	wantFile(t, in(v, "hello"), []byte("world"))
	synced := make(chan error)
	go func() { synced <- unix.Syncfs(int(v.Root.Fd())) }()
	time.Sleep(100 * time.Millisecond)
	if disk.Counts().BytesWritten != before {
		t.Error("a write got through")
	}
	release()
	must(t, <-synced)
}

// A closed file system may live on, in a process that is slow to die.
func TestALingeringVolumeReachesNoDevice(t *testing.T) {
	h := newHost(t)
	template := build(t, h, testSize)
	old, next := template.Clone(), template.Clone()
	v := attach(t, h, old, testSize)
	f, err := os.Create(in(v, "late"))
	must(t, err)
	defer f.Close()
	_, err = f.Write(random(1 << 20))
	must(t, err)
	v.Close()
	attach(t, h, next, testSize)
	before := [2]volumetest.Counts{old.Counts(), next.Counts()}
	f.Sync()
	if after := [2]volumetest.Counts{old.Counts(), next.Counts()}; after != before {
		t.Errorf("the devices went from %+v to %+v", before, after)
	}
}

func TestHundredsOfVolumesStayApart(t *testing.T) {
	const size = 64 << 20
	hosts := []*Host{newHost(t), newHost(t), newHost(t)}
	template := build(t, hosts[0], size)
	var attached, done sync.WaitGroup
	attached.Add(200)
	for i := range 200 {
		done.Go(func() {
			disk, data := template.Clone(), random(100<<10)
			v, err := hosts[i%3].Attach(disk, size)
			attached.Done()
			if err != nil {
				t.Error(err)
				return
			}
			attached.Wait()
			err = errors.Join(os.WriteFile(in(v, "mine"), data, 0o644), v.SyncAndTrim(), v.Close())
			if err == nil {
				v, err = hosts[(i+1)%3].Attach(disk, size)
			}
			if err != nil {
				t.Error(err)
				return
			}
			defer v.Close()
			if got, err := os.ReadFile(in(v, "mine")); !bytes.Equal(got, data) {
				t.Errorf("volume %d has another's file (error: %v)", i, err)
			}
		})
	}
	done.Wait()
}

func BenchmarkCycle(b *testing.B) {
	h := newHost(b)
	disk := build(b, h, testSize)
	var attaching, settling, closing time.Duration
	for b.Loop() {
		t0 := time.Now()
		v := attach(b, h, disk, testSize)
		attaching += time.Since(t0)
		must(b, os.WriteFile(in(v, "edit"), random(32<<10), 0o644))
		t1 := time.Now()
		must(b, v.SyncAndTrim())
		t2 := time.Now()
		v.Close()
		settling += t2.Sub(t1)
		closing += time.Since(t2)
	}
	for unit, d := range map[string]time.Duration{"attach-ms": attaching, "settle-ms": settling, "close-ms": closing} {
		b.ReportMetric(d.Seconds()*1000/float64(b.N), unit)
	}
}

func BenchmarkParallelCycles(b *testing.B) {
	h := newHost(b)
	template := build(b, h, testSize)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			v, err := h.Attach(template.Clone(), testSize)
			if err == nil {
				err = errors.Join(os.WriteFile(in(v, "edit"), random(32<<10), 0o644), v.SyncAndTrim(), v.Close())
			}
			if err != nil {
				b.Error(err)
			}
		}
	})
	h.unmounts.Wait()
}

func BenchmarkColdRead(b *testing.B) {
	h := newHost(b)
	disk := new(volumetest.Disk)
	must(b, h.Build(b.Context(), disk, testSize, oneFile("big", random(256<<20))))
	f, err := os.Open(in(attach(b, h, disk, testSize), "big"))
	must(b, err)
	defer f.Close()
	for name, step := range map[string]int64{"sequential": 64 << 10, "scattered": 4096} {
		b.Run(name, func(b *testing.B) {
			buf := make([]byte, step)
			b.SetBytes(step)
			for i := int64(0); b.Loop(); i++ {
				off := i * step % (256 << 20)
				if name == "scattered" {
					off = i * 7919 * step % (256 << 20)
				}
				if off == 0 {
					must(b, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
				}
				_, err := f.ReadAt(buf, off)
				must(b, err)
			}
		})
	}
}

// Two containers can have different folders at one path, and see the same loop devices.
func TestCleanDoesNotWaitForTheVolumesOfAnotherFolderAtTheSamePath(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node")
	dir := filepath.Join(path, "volumes")
	must(t, os.Mkdir(path, 0o700))
	h, err := NewHost(dir, slog.New(slog.DiscardHandler))
	must(t, err)
	t.Cleanup(func() { must(t, h.Close()) })
	attach(t, h, build(t, h, minSize), minSize)
	if len(boundLoops(labelOf(dir))) == 0 {
		t.Fatal("the folder's own volume is not seen")
	}

	must(t, os.Rename(path, path+"-hidden"))
	must(t, os.Mkdir(path, 0o700))
	must(t, Clean(dir))
}
