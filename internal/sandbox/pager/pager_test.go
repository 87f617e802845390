package pager

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
)

// ram is a Memory whose working set is all of it.
type ram struct {
	mu    sync.Mutex
	pages map[uint32][]byte
	gate  chan struct{} // if not nil, each Load sends on it and then receives
	// unknown empties the working set.
	unknown bool
}

func (m *ram) WorkingSet(context.Context) ([]uint32, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.unknown {
		return nil, nil
	}
	return slices.Sorted(maps.Keys(m.pages)), nil
}

func (m *ram) LoadRuns(_ context.Context, pages []uint32, fn func([]actor.PageRun) error) error {
	m.mu.Lock()
	now := maps.Clone(m.pages)
	m.mu.Unlock()
	if m.gate != nil {
		m.gate <- struct{}{}
		<-m.gate
	}
	for _, page := range pages {
		if err := fn([]actor.PageRun{{First: page, Data: now[page]}}); err != nil {
			return err
		}
	}
	return nil
}

func (m *ram) MarkUsed([]uint32) {}

func (m *ram) WriteAt(p []byte, off int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for page := range slices.Chunk(bytes.Clone(p), pageSize) {
		m.pages[uint32(off/pageSize)] = page
		off += pageSize
	}
	return nil
}

func (m *ram) Discard(off, n int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.pages, func(page uint32, _ []byte) bool { return int64(page) >= off/pageSize && int64(page) < (off+n)/pageSize })
	return nil
}

// sentry plays the other end.
type sentry struct {
	*Pager
	t      *testing.T
	socket *os.File
	failed chan error
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSentry(t *testing.T, memory Memory, pageMap []byte) *sentry {
	p, theirs, err := New()
	check(t, err)
	fd, err := unix.MemfdCreate("memory", unix.MFD_CLOEXEC)
	check(t, err)
	file := os.NewFile(uintptr(fd), "memory")
	check(t, file.Truncate(2*maxPages*pageSize))
	s := &sentry{p, t, theirs[1], make(chan error, 64)}
	p.Descriptor = unix.Dup
	p.Start(file, memory, 1<<20, func(err error) { s.failed <- err })
	if pageMap != nil {
		check(t, p.Restore(pageMap))
	}
	t.Cleanup(func() {
		p.Close()
		for _, f := range append(theirs, file) {
			f.Close()
		}
	})
	return s
}

func (s *sentry) send(op, start, end uint64) {
	check(s.t, binary.Write(s.socket, binary.LittleEndian, [3]uint64{op, start, end}))
}

func (s *sentry) call(op, start, end uint64) {
	s.send(op, start, end)
	_, err := s.socket.Read(make([]byte, 1))
	check(s.t, err)
}

func (s *sentry) save() ([]byte, error) {
	return s.Save(func() error { s.call(opSave, 0, 0); return nil }, func() error { return nil })
}

func (s *sentry) write(page uint64, value byte) {
	_, err := s.file.WriteAt(bytes.Repeat([]byte{value}, pageSize), int64(page)*pageSize)
	check(s.t, err)
}

func (s *sentry) read(page uint64) byte {
	var b [1]byte
	_, err := s.file.ReadAt(b[:], int64(page)*pageSize)
	check(s.t, err)
	return b[0]
}

// fullRAM is a ram that, while it is full, takes only the first page of a write and then fails.
type fullRAM struct {
	*ram
	full atomic.Bool
}

func (m *fullRAM) WriteAt(p []byte, off int64) error {
	if m.full.Load() {
		return errors.Join(m.ram.WriteAt(p[:pageSize], off), unix.ENOSPC)
	}
	return m.ram.WriteAt(p, off)
}

// Page 0 is written by the failed save, and then changes back. Pages 1 and 2 are not written, and do not change again.
func TestThePagesOfAFailedWriteArePartOfTheNextSave(t *testing.T) {
	memory := &fullRAM{ram: &ram{pages: map[uint32][]byte{}}}
	s := newSentry(t, memory, nil)
	s.write(0, 1)
	s.write(1, 1)
	s.mustSave()

	for page := range uint64(3) {
		s.write(page, 2)
	}
	memory.full.Store(true)
	if _, err := s.save(); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("a save whose write failed returned %v", err)
	}
	memory.full.Store(false)
	s.write(0, 1)
	s.mustSave()

	for page, want := range []byte{1, 2, 2} {
		if got := memory.pages[uint32(page)]; !bytes.Equal(got, bytes.Repeat([]byte{want}, pageSize)) {
			t.Errorf("page %d was saved as %v, want %d", page, got[:min(len(got), 1)], want)
		}
	}
}

func TestAgainstAFullCopy(t *testing.T) {
	const base, size = 1<<20 - 100, 200 // across 4 GiB, a leaf and some blocks
	random := rand.New(rand.NewPCG(3, 4))
	memory := &ram{pages: map[uint32][]byte{}}
	var want [size]byte
	var pageMap []byte
	for range 100 {
		s := newSentry(t, memory, pageMap)
		for range 20 {
			i := random.Uint64N(size)
			end := min(i+1+random.Uint64N(30), size)
			switch op := random.IntN(7); op {
			case 0:
				s.call(opDrop, base+i, base+end)
				const punch = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
				check(t, unix.Fallocate(int(s.file.Fd()), punch, int64(base+i)*pageSize, int64(end-i)*pageSize))
				clear(want[i:end])
			case 1:
				_, err := s.save()
				check(t, err)
			default:
				for s.call(opLoad, base+i, base+end); i < end; i++ {
					if got := s.read(base + i); got != want[i] {
						t.Fatalf("page %d holds %d, want %d", i, got, want[i])
					}
					if op < 4 {
						want[i] = byte(random.IntN(4))
						s.write(base+i, want[i])
					}
				}
			}
		}
		var err error
		pageMap, err = s.save()
		check(t, err)
		if zeros := bytes.Count(want[:], []byte{0}); len(memory.pages) != size-zeros {
			t.Fatalf("%d pages are stored, want %d", len(memory.pages), size-zeros)
		}
	}
}

func onePage(t *testing.T) (*ram, []byte) {
	memory := &ram{pages: map[uint32][]byte{}}
	s := newSentry(t, memory, nil)
	s.write(5, 1)
	pageMap, err := s.save()
	check(t, err)
	return memory, pageMap
}

func TestALatePrefetchDoesNotOverwriteAReusedPage(t *testing.T) {
	memory, pageMap := onePage(t)
	memory.gate = make(chan struct{})
	s := newSentry(t, memory, pageMap)
	<-memory.gate
	s.call(opDrop, 5, 6)
	s.write(5, 2)
	memory.gate <- struct{}{}
	for s.Stats().Prefetched == 0 {
		s.call(opLoad, 0, 0)
	}
	s.cancel()
	for _, socket := range s.sockets {
		socket.Close()
	}
	s.tasks.Wait()
	if got := s.read(5); got != 2 {
		t.Fatalf("the page holds %d", got)
	}
}

func TestAHostileSentry(t *testing.T) {
	for name, request := range map[string][3]uint64{
		"unknown request": {99, 0, 0}, "backward range": {opLoad, 6, 5}, "save unasked": {opSave, 0, 0},
		"endless watch": {opWatch, 0, maxRows + 1},
	} {
		s := newSentry(t, &ram{}, nil)
		s.send(request[0], request[1], request[2])
		t.Logf("%s: %v", name, <-s.failed)
	}

	// Neither scribbled bitmaps nor endless ranges change what is stored.
	memory, pageMap := onePage(t)
	s := newSentry(t, memory, pageMap)
	s.shared.absent[0].Store(0)
	s.shared.absent[1].Store(^uint64(0))
	s.call(opLoad, 0, ^uint64(0))
	s.call(opDrop, 1<<40, ^uint64(0))
	if after, err := s.save(); err != nil || len(memory.pages) != 1 || !bytes.Equal(after, pageMap) {
		t.Errorf("the save gave %v and %v", after, err)
	}

	if _, err := s.Save(func() error { return nil }, nil); err == nil {
		t.Error("a save that skipped the memory succeeded")
	}
	s.write(maxPages+1, 1)
	if _, err := s.save(); err == nil {
		t.Error("a page beyond the bitmaps was saved")
	}
	for page := range uint64(300) {
		s.write(page, 1)
	}
	if _, err := s.save(); !errors.Is(err, ErrOverLimit) {
		t.Errorf("a save over the limit: %v", err)
	}
}

func FuzzPageMap(f *testing.F) {
	f.Add([]byte{3, 62, 200, 1, 7})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x0f, 1})
	f.Fuzz(func(t *testing.T, pageMap []byte) {
		blocks, err := decode(pageMap)
		if err != nil {
			return
		}
		again, err := decode(blocks.encode())
		check(t, err)
		for n, b := range blocks.all() {
			if twin := again.at(n); !reflect.DeepEqual(twin, b) {
				t.Fatalf("block %d went from %+v to %+v", n, b, twin)
			}
		}
	})
}

// The pager is part of the node, and not of a sandbox build. After an upgrade it
// has to read the page maps that it wrote before, and talk to the sentries of that time.
func TestWhatSleepingActorsRelyOnIsFixed(t *testing.T) {
	pageMap := []byte{3, 62, 200, 1, 7}
	blocks, err := decode(pageMap)
	check(t, err)
	var stored []span
	for n, b := range blocks.all() {
		stored = appendSpans(stored, n, b.stored)
	}
	if !slices.Equal(stored, []span{{62, 65}, {72, 272}}) || !bytes.Equal(blocks.encode(), pageMap) {
		t.Errorf("the page map gives %v, and is written as %v", stored, blocks.encode())
	}
	if got := [...]int{opLoad, opDrop, opSave, opWatch, opScan}; got != [...]int{1, 2, 3, 4, 5} {
		t.Errorf("the requests are numbered %v", got)
	}
}
