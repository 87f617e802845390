package volume

import (
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/sandbox/volume/readahead"
)

// blockSet is a set of an image's blocks. The zero blockSet is empty. It is safe for concurrent use.
type blockSet struct {
	mu     sync.Mutex
	groups map[int64]*bitmap // groups has a bitmap for each of ext4's groups of blocks. It is guarded by mu.
	count  int64             // count is the size of the set. It is guarded by mu.
}

// set adds or removes the blocks of a range of bytes.
func (s *blockSet) set(off, n int64, member bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.groups == nil {
		s.groups = map[int64]*bitmap{}
	}
	for block := off / blockSize; block < (off+n)/blockSize; block++ {
		group := s.groups[block/blocksPerGroup]
		if group == nil && !member {
			block |= blocksPerGroup - 1 // Skip the rest of this group.
			continue
		}
		if group == nil {
			group = new(bitmap)
			s.groups[block/blocksPerGroup] = group
		}
		word := &group[block%blocksPerGroup/64]
		before := bits.OnesCount64(*word)
		if member {
			*word |= 1 << (block % 64)
		} else {
			*word &^= 1 << (block % 64)
		}
		s.count += int64(bits.OnesCount64(*word) - before)
	}
}

func (s *blockSet) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.groups = nil
	s.count = 0
}

func (s *blockSet) bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count * blockSize
}

func (s *blockSet) sorted() []uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	blocks := make([]uint32, 0, s.count)
	for _, n := range slices.Sorted(maps.Keys(s.groups)) {
		for first, count := range s.groups[n].runs {
			for block := first; block < first+count; block++ {
				blocks = append(blocks, uint32(n*blocksPerGroup+block))
			}
		}
	}
	return blocks
}

// without returns those of some blocks that are not in the set. It changes blocks.
func (s *blockSet) without(blocks []uint32) []uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(blocks, func(block uint32) bool {
		group := s.groups[int64(block/blocksPerGroup)]
		return group != nil && group[block%blocksPerGroup/64]&(1<<(block%64)) != 0
	})
}

// recorder is a Device that notes which blocks have passed through the kernel's page cache.
type recorder struct {
	Device
	ever   blockSet // ever has every block that was read.
	cached blockSet // cached has those read or written since the cache was last dropped, and not discarded.

	neighbours atomic.Pointer[readahead.Neighbours] // neighbours, if set, is told of each read and write.
	sweeper    atomic.Pointer[readahead.Sweeper]    // sweeper, if set, is told of misses and writes, and answers the reads that it has caused.
}

func (r *recorder) ReadAt(p []byte, off int64) error {
	r.ever.set(off, int64(len(p)), true)
	sweeper := r.sweeper.Load()
	if sweeper != nil && sweeper.ReadAt(p, off) {
		return nil // The sweeper counts these pages itself.
	}
	evicted := len(r.cached.without([]uint32{uint32(off / blockSize)})) == 0
	r.cached.set(off, int64(len(p)), true)
	err := r.Device.ReadAt(p, off)
	neighbours := r.neighbours.Load()
	if err != nil || neighbours == nil {
		return err
	}
	if ofFile, asked := neighbours.NoteRead(p, off); sweeper != nil && ofFile && (evicted || !asked) {
		sweeper.NoteMiss(off, evicted)
	}
	return nil
}

func (r *recorder) WriteAt(p []byte, off int64) error {
	defer r.noteChange(off, int64(len(p)))
	r.cached.set(off, int64(len(p)), true)
	if neighbours := r.neighbours.Load(); neighbours != nil {
		neighbours.NoteWrite(p, off)
	}
	return r.Device.WriteAt(p, off)
}

func (r *recorder) Discard(off, n int64) error {
	defer r.noteChange(off, n)
	r.cached.set(off, n, false)
	return r.Device.Discard(off, n)
}

func (r *recorder) noteChange(off, n int64) {
	if sweeper := r.sweeper.Load(); sweeper != nil {
		sweeper.NoteWrite(off, n)
	}
}
