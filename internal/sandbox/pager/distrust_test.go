package pager

import (
	"bytes"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// edges are the numbers that a fuzzed byte can stand for, besides its own.
var edges = []uint64{
	maxRows, leafBlocks * blockPages, maxPages - 1, maxPages,
	1<<32 - 1, 1 << 32, 1 << 52, 1<<63 - 1, 1 << 63, 1<<64 - pageSize, 1<<64 - 1,
}

func number(b byte) uint64 {
	if at := int(b) - 256 + len(edges); at >= 0 {
		return edges[at]
	}
	return uint64(b)
}

// FuzzSentry plays a sentry that is taken over. Each three bytes are one thing that it does to its socket, its bitmaps or its memory file.
func FuzzSentry(f *testing.F) {
	const (
		write = opTryLoad + 1 + iota
		punch
		truncate
		scribble
		mapAndFault
		save
		wake
		lower
		moves
	)
	f.Add([]byte{write, 3, 90, save, 0, 0, wake, 0, 0, opLoad, 4, 5, opDrop, 0, 50, punch, 0, 50, opScan, 0, 0, save, 0, 0})
	f.Add([]byte{write, 247, 1, write, 0, 9, save, 0, 0, wake, 1, 0, truncate, 2, 0, opLoad, 0, 255, save, 0, 0})
	f.Add([]byte{write, 60, 9, save, 0, 0, wake, 1, 0, scribble, 0, 0, mapAndFault, 0, 248, mapAndFault, 254, 64, opWatch, 3, 2, save, 0, 0})
	f.Add([]byte{write, 0, 241, write, 246, 241, save, 0, 0, opSave, 0, 0})
	f.Add([]byte{write, 3, 90, save, 0, 0, lower, 0, 0, write, 5, 2, opLoad, 0, 50, lower, 1, 0, truncate, 2, 0, opLoad, 0, 99, save, 0, 0})
	f.Add([]byte{write, 247, 1, save, 0, 0, lower, 1, 1, scribble, 1, 255, opDrop, 0, 255, lower, 0, 0, opLower, 0, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		const anothers = 0xEE
		buf, free := buffer.Get(blockPages * pageSize)
		copy(buf, bytes.Repeat([]byte{anothers}, len(buf)))
		free()

		memory := &ram{pages: map[uint32][]byte{}}
		mapped := new(addressSpace)
		s := newSentry(t, memory, nil)
		// ask reports whether the pager answered, or else ended the sandbox.
		ask := func(words ...uint64) bool {
			socket, answered := s.socket, make(chan error, 1)
			go func() {
				binary.Write(socket, binary.LittleEndian, words)
				_, err := io.ReadFull(socket, make([]byte, 1))
				answered <- err
			}()
			select {
			case err := <-answered:
				return err == nil
			case <-s.failed:
				return false
			}
		}
		var pageMap []byte
		for move := range slices.Chunk(script[:min(len(script)/3, 40)*3], 3) {
			op := uint64(move[0]) % moves
			a, b := number(move[1]), number(move[2])
			switch op {
			case opWatch:
				if !ask(slices.Concat([]uint64{op, a, b}, slices.Repeat([]uint64{a, a, b}, int(min(b, maxRows))))...) {
					return
				}
			case write:
				s.file.WriteAt(bytes.Repeat([]byte{move[2] % 4}, int(move[2])*pageSize), int64(a*pageSize))
			case punch:
				unix.Fallocate(int(s.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(a*pageSize), int64(b*pageSize))
			case truncate:
				s.file.Truncate(int64(a*pageSize + b))
			case scribble:
				copy(s.shared.mapping[a%4*maxPages/8:], bytes.Repeat(move[2:], 64))
			case mapAndFault:
				if b > 0 && b <= maxPages && mapped.add(mapping{a / pageSize, span{0, uint32(b)}}) && s.resolve(mapped, a/pageSize+b/2) != nil {
					return
				}
			case save:
				alive := true
				saved, err := s.Save(func() error { alive = ask(opSave, a, b); return nil }, func() error { return nil })
				if !alive {
					return
				}
				pageMap = saved
				if err == nil && int64(len(memory.pages))*pageSize > s.limit {
					t.Fatalf("%d pages were saved", len(memory.pages))
				}
				for n, page := range memory.pages {
					if bytes.IndexByte(page, anothers) >= 0 {
						t.Fatalf("page %d was saved with another's bytes", n)
					}
				}
			case lower:
				alive := true
				dir := ""
				if a%2 == 1 {
					dir = t.TempDir()
				}
				_ = s.Lower(t.Context(), dir, func() error { alive = ask(opLower, a, b); return nil }) // it may fail, but must end
				if !alive {
					return
				}
				if b%2 == 1 {
					s.Wake()
				}
			case wake:
				if pageMap != nil {
					memory = memory.clone(a%2 == 1)
					s = newSentry(t, memory, pageMap)
				}
			default:
				if !ask(op, a, b) {
					return
				}
			}
		}
	})
}

func TestMovingPagesAboutDoesNotGrowThePager(t *testing.T) {
	const leafPages = leafBlocks * blockPages
	s := newSentry(t, &ram{pages: map[uint32][]byte{}}, nil)
	for round := range uint64(50) {
		check(t, s.file.Truncate(0))
		for i := range uint64(20) {
			s.write((1+round*20+i)*leafPages, 1)
		}
		s.write(round*blockPages, 1)
		_, err := s.save()
		check(t, err)
	}
	blocks, digests := 0, 0
	for _, b := range s.blocks.all() {
		blocks++
		if b.sums.set != 0 {
			digests++
		}
	}
	if blocks != 21 || digests != 21 {
		t.Errorf("for 21 pages, the pager keeps %d blocks, %d of them with digests", blocks, digests)
	}
}

func (m *ram) clone(unknown bool) *ram {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &ram{pages: maps.Clone(m.pages), unknown: unknown}
}
