package pager

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func (s *sentry) lower(dir string) {
	s.t.Helper()
	check(s.t, s.Lower(s.t.Context(), dir, func() error {
		s.call(opLower, 0, 0)
		return nil
	}))
}

func (s *sentry) mustSave() {
	s.t.Helper()
	_, err := s.save()
	check(s.t, err)
}

// free does what the sentry does when the guest frees pages.
func (s *sentry) free(start, end uint64) {
	s.call(opDrop, start, end)
	const mode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	check(s.t, unix.Fallocate(int(s.file.Fd()), mode, int64(start)*pageSize, int64(end-start)*pageSize))
}

// The guest is lowered with and without saving first, and the image's pieces are split and joined in every way.
func TestLoweringAgainstAFullCopy(t *testing.T) {
	const base, size = 4000, 200 // across a leaf and some blocks
	random := rand.New(rand.NewPCG(5, 6))
	s := newSentry(t, &ram{pages: map[uint32][]byte{}}, nil)
	dirs := []string{"", t.TempDir()}
	var want [size]byte
	for range 4000 {
		i := random.Uint64N(size)
		end := min(i+1+random.Uint64N(30), size)
		switch op := random.IntN(12); op {
		case 0:
			s.free(base+i, base+end)
			clear(want[i:end])
		case 1, 2:
			s.mustSave()
		case 3, 4, 5:
			s.lower(dirs[random.IntN(2)])
		case 6:
			s.Wake()
		default:
			s.call(opLoad, base+i, base+end)
			for ; i < end; i++ {
				if got := s.read(base + i); got != want[i] {
					t.Fatalf("page %d holds %d, want %d", i, got, want[i])
				}
				if op < 10 {
					want[i] = byte(random.IntN(4))
					s.write(base+i, want[i])
				}
			}
		}
	}
	if stats := s.Stats(); stats.FromImage == 0 || stats.ImageLost > 0 || stats.FromImage != stats.Faulted+stats.Prefetched {
		t.Errorf("all that was loaded should have come from the image: %+v", stats)
	}
}

func TestUnloadingAgainstAFullCopy(t *testing.T) { testUnloading(t, &ram{pages: map[uint32][]byte{}}) }

func TestSweepsAgainstAFullCopy(t *testing.T) {
	for _, faults := range []int{0, 2} {
		if s := testUnloading(t, sweepAfter{&ram{pages: map[uint32][]byte{}}, faults}); s.Stats().Sweeps == 0 {
			t.Errorf("no sweep began after %d faults", faults)
		}
	}
}

func testUnloading(t *testing.T, memory Memory) *sentry {
	const base, size = 4000, 200
	random := rand.New(rand.NewPCG(7, 8))
	s := newSentry(t, memory, nil)
	dirs := []string{"", t.TempDir()}
	var want [size]byte
	for range 2000 {
		i := random.Uint64N(size)
		end := min(i+1+random.Uint64N(30), size)
		switch op := random.IntN(12); op {
		case 0:
			s.free(base+i, base+end)
			clear(want[i:end])
		case 1, 2:
			s.mustSave()
		case 3:
			s.lower(dirs[random.IntN(2)])
		case 4, 5:
			check(t, s.Unload(t.Context(), func() error {
				s.call(opLower, 0, 0)
				return nil
			}))
			if ram, disk := s.ImageBytes(); ram+disk+s.Lowered() > 0 {
				t.Fatalf("an unloaded guest has images of %d and %d bytes", ram, disk)
			}
		case 6:
			s.Wake()
		default:
			s.call(opLoad, base+i, base+end)
			for ; i < end; i++ {
				if got := s.read(base + i); got != want[i] {
					t.Fatalf("page %d holds %d, want %d", i, got, want[i])
				}
				if op < 10 {
					want[i] = byte(random.IntN(4))
					s.write(base+i, want[i])
				}
			}
		}
	}
	if stats := s.Stats(); stats.FromImage == stats.Faulted+stats.Prefetched {
		t.Errorf("nothing was loaded from Memory: %+v", stats)
	}
	return s
}

func TestALateLoadDoesNotFindItsPageAbsentAgain(t *testing.T) {
	memory, pageMap := onePage(t)
	memory.gate = make(chan struct{})
	s := newSentry(t, memory, pageMap)
	<-memory.gate // the prefetch has fetched the old contents
	s.free(5, 6)
	s.write(5, 2)
	s.mustSave()
	s.lower("")
	memory.gate <- struct{}{}
	for s.Busy() {
		s.call(opLoad, 0, 0)
	}
	s.call(opLoad, 5, 6)
	if got := s.read(5); got != 2 {
		t.Fatalf("the page holds %d", got)
	}
}

func TestAnImageOnDiskIsEncryptedAndHasNoName(t *testing.T) {
	dir := t.TempDir()
	s := newSentry(t, &ram{pages: map[uint32][]byte{}}, nil)
	secret := make([]byte, pageSize) // does not shrink, so compression alone would leave it as it is
	rand.NewChaCha8([32]byte{}).Read(secret)
	_, err := s.file.WriteAt(secret, 0)
	check(t, err)
	s.mustSave()
	s.lower(dir)
	if names, _ := os.ReadDir(dir); len(names) > 0 {
		t.Errorf("the folder has %v", names)
	}
	var image []byte
	links, _ := filepath.Glob("/proc/self/fd/*")
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, dir+"/") {
			image, err = os.ReadFile(link)
			check(t, err)
		}
	}
	if len(image) < pageSize || bytes.Contains(image, secret[100:116]) {
		t.Errorf("the image has %d bytes, and should have the page only in cipher", len(image))
	}
}

func TestASentryCannotLowerByItself(t *testing.T) {
	s := newSentry(t, &ram{pages: map[uint32][]byte{}}, nil)
	s.send(opLower, 0, 0)
	if err := <-s.failed; !strings.Contains(err.Error(), "nobody asked for") {
		t.Errorf("the sandbox ended with %q", err)
	}
}

func TestASentryThatOnlySaysThatItLoweredIsFoundOut(t *testing.T) {
	s := newSentry(t, &ram{pages: map[uint32][]byte{}}, nil)
	if err := s.Lower(t.Context(), "", func() error { return nil }); err == nil {
		t.Error("Lower succeeded")
	}
}

// askLower is the sentry's part of a lowering, for a pager that may have ended the sandbox.
func (s *sentry) askLower() error {
	err := binary.Write(s.socket, binary.LittleEndian, [3]uint64{opLower})
	if err == nil {
		_, err = io.ReadFull(s.socket, make([]byte, 1))
	}
	return err
}

func TestACancelledLoweringTakesNothing(t *testing.T) {
	s := newSentry(t, &ram{pages: map[uint32][]byte{}}, nil)
	s.write(5, 1)
	s.mustSave()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := s.Lower(ctx, "", s.askLower); !errors.Is(err, context.Canceled) || s.read(5) != 1 {
		t.Errorf("Lower returned %v, and the page holds %d", err, s.read(5))
	}
}

func TestALonePageStaysInRAMWhileItIsInUse(t *testing.T) {
	const lone = piecePages
	s := newSentry(t, &ram{pages: map[uint32][]byte{}}, nil)
	for page := range uint64(4 * piecePages) {
		s.write(page, 1)
	}
	// presentAfter has the guest change some pages in one awake period, and returns how many pages the lowering leaves.
	value := byte(1)
	presentAfter := func(pages ...uint64) int64 {
		s.Wake()
		value++
		for _, page := range pages {
			s.call(opLoad, page, page+1)
			s.write(page, value)
		}
		s.mustSave()
		s.lower("")
		present, _ := s.Size()
		return present / pageSize
	}
	presentAfter()
	for range 3 {
		presentAfter(lone, 3*piecePages, 3*piecePages+1, 3*piecePages+2)
	}
	if present := presentAfter(lone); present != 1 || s.read(lone) != value {
		t.Errorf("%d pages are in RAM, and the one in use holds %d, want %d", present, s.read(lone), value)
	}
	if present := presentAfter(); present != 0 {
		t.Errorf("%d pages are in RAM, though none is in use", present)
	}
	s.call(opLoad, lone, lone+1)
	if got := s.read(lone); got != value-1 {
		t.Errorf("the page came back with %d, want %d", got, value-1)
	}
}
