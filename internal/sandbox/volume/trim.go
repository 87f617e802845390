package volume

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"sync"
)

// The parts of ext4's layout that the trimmer relies on. format chooses them.
const (
	blockSize      = 4096
	blocksPerGroup = 8 * blockSize // A group's bitmap is one block.
	descriptorSize = 64

	// Offsets in block 0, of fields of the superblock. The groups' descriptors start at block 1.
	offBlockCount     = 1024 + 0x04
	offBlocksPerGroup = 1024 + 0x20
	offMagic          = 1024 + 0x38
	offDescriptorSize = 1024 + 0xFE
	ext4Magic         = 0xEF53
)

var errNotAVolume = errors.New("the image holds no file system of ours")

// trimmer is a Device that finds the blocks that ext4 has freed, by watching it
// read and write its block bitmaps.
//
// FITRIM would ask the kernel instead. But a new mount does not know what the
// last one trimmed, so it reads every bitmap and discards every free run again,
// one at a time. The trimmer's cost follows what changed, and it misses no
// run for being short.
type trimmer struct {
	Device
	head    []byte          // head has the superblock and the groups' descriptors, as they were at the mount.
	groupOf map[int64]int64 // groupOf says which group each bitmap block describes.

	mu     sync.Mutex
	groups map[int64]*group // groups has only those that were touched. It is guarded by mu.
}

// A bitmap has a bit for each block of a group.
type bitmap [blocksPerGroup / 64]uint64

// A group is what the trimmer knows of one of ext4's groups of blocks.
type group struct {
	stored bitmap  // These blocks may hold data: they were seen to be in use, or were written.
	recent bitmap  // These were written since the last trim began.
	inUse  *bitmap // inUse is ext4's bitmap, as the kernel last wrote it. It is nil until then.
}

// newTrimmer reads the superblock and the groups' descriptors.
func newTrimmer(dev Device, size int64) (*trimmer, error) {
	le := binary.LittleEndian
	groupCount := ceilDiv(size/blockSize, blocksPerGroup)
	descriptorBlocks := ceilDiv(groupCount*descriptorSize, blockSize)
	head := make([]byte, blockSize*(1+descriptorBlocks))
	if err := dev.ReadAt(head, 0); err != nil {
		return nil, err
	}
	blocks := int64(le.Uint32(head[offBlockCount:]))
	ourLayout := le.Uint16(head[offMagic:]) == ext4Magic &&
		le.Uint32(head[offBlocksPerGroup:]) == blocksPerGroup &&
		le.Uint16(head[offDescriptorSize:]) == descriptorSize
	if !ourLayout || blocks > size/blockSize {
		return nil, errNotAVolume
	}
	t := &trimmer{Device: dev, head: head, groupOf: map[int64]int64{}, groups: map[int64]*group{}}
	for g := range ceilDiv(blocks, blocksPerGroup) {
		bitmapBlock := le.Uint32(head[blockSize+g*descriptorSize:]) // It is a descriptor's first field.
		t.groupOf[int64(bitmapBlock)] = g
	}
	return t, nil
}

func ceilDiv(a, b int64) int64 { return (a + b - 1) / b }

func (t *trimmer) ReadAt(p []byte, off int64) error {
	if err := t.Device.ReadAt(p, off); err != nil {
		return err
	}
	for i := int64(0); i < int64(len(p)); i += blockSize {
		if n, ok := t.groupOf[(off+i)/blockSize]; ok {
			t.mu.Lock()
			t.groupLocked(n).observe(p[i:])
			t.mu.Unlock()
		}
	}
	return nil
}

// WriteAt takes note before it writes, so that trim never discards what is being written.
func (t *trimmer) WriteAt(p []byte, off int64) error {
	t.mu.Lock()
	for i := int64(0); i < int64(len(p)); i += blockSize {
		block := (off + i) / blockSize
		g := t.groupLocked(block / blocksPerGroup)
		word := block % blocksPerGroup / 64
		bit := uint64(1) << (block % 64)
		g.stored[word] |= bit
		g.recent[word] |= bit
		if n, ok := t.groupOf[block]; ok {
			g := t.groupLocked(n)
			g.inUse = g.observe(p[i:])
		}
	}
	t.mu.Unlock()
	return t.Device.WriteAt(p, off)
}

func (t *trimmer) groupLocked(n int64) *group {
	if t.groups[n] == nil {
		t.groups[n] = new(group)
	}
	return t.groups[n]
}

// observe decodes one of ext4's bitmaps, and notes that the blocks which are in use may hold data.
func (g *group) observe(block []byte) *bitmap {
	b := new(bitmap)
	for i := range b {
		b[i] = binary.LittleEndian.Uint64(block[8*i:])
		g.stored[i] |= b[i]
	}
	return b
}

// trim discards the free blocks that hold data. flush must commit ext4's
// journal and write all of its blocks to their final places.
//
// A block is allocated before it is written. So if one was last written before
// flush began, and the bitmap after flush says that it is free, then it has
// been freed. Blocks written later are spared. Hence trim is safe even if files are being written.
func (t *trimmer) trim(flush func() error) error {
	t.mu.Lock()
	for _, g := range t.groups {
		clear(g.recent[:])
	}
	t.mu.Unlock()

	if err := flush(); err != nil {
		return err
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	for n, g := range t.groups {
		if g.inUse == nil {
			continue
		}
		var freed bitmap
		for i := range freed {
			freed[i] = g.stored[i] &^ g.inUse[i] &^ g.recent[i]
			g.stored[i] &^= freed[i]
		}
		for first, count := range freed.runs {
			if err := t.Discard((n*blocksPerGroup+first)*blockSize, count*blockSize); err != nil {
				return err
			}
		}
	}
	return nil
}

// runs yields each run of set bits.
func (b *bitmap) runs(yield func(first, count int64) bool) {
	for first := b.next(0, 0); first < blocksPerGroup; {
		end := b.next(first, ^uint64(0))
		if !yield(first, end-first) {
			return
		}
		first = b.next(end, 0)
	}
}

// next returns the first bit at or after from that differs from those of skip.
func (b *bitmap) next(from int64, skip uint64) int64 {
	for ; from < blocksPerGroup; from += 64 - from%64 {
		if word := (b[from/64] ^ skip) >> (from % 64); word != 0 {
			return from + int64(bits.TrailingZeros64(word))
		}
	}
	return blocksPerGroup
}
