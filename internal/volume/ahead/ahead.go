// Package ahead fills the host's page cache with the blocks that a guest is about to read.
//
// A fresh mount reads its metadata and its programs one small piece after
// another, and each piece is a round trip through the relay. Given the blocks
// beforehand, the kernel can read them all at once, while the sandbox is restored.
//
// The kernel caches metadata under the device, but a file's data under that
// file. So we look in the inode tables to see whose each block is. That is only
// ever a hint: the kernel does the reading, and a mistake costs time alone.
package ahead

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	blockSize = 4096
	// These bound what one wake reads on a guess.
	maxBlocks, maxMetadata = 32 << 20 / blockSize, 8 << 20 / blockSize
	// maxAdvice is in blocks. The kernel cuts longer advice short.
	maxAdvice = 128

	// What is read ahead looks used, and so would be read ahead for ever. We
	// leave out one chunk in so many, for the guest to show that it still wants it.
	chunk, leaveOut = 16, 16
)

// Source reads an image without counting that as use. *checkpoint.Space is one.
type Source interface {
	// Load calls fn, concurrently, with runs of the sorted blocks. It may leave out zeros.
	Load(ctx context.Context, blocks []uint32, fn func(first uint32, data []byte) error) error
}

// Mount is a mounted image. Its files may be closed at any time.
type Mount struct {
	Head   []byte   // the superblock and the groups' descriptors, from block 0 on
	Device *os.File // the loop device
	Folder *os.File // any that is open
}

// Blocks are what earlier stays read. Each list is sorted.
type Blocks struct {
	Constant []uint32 // several in a row
	Latest   []uint32 // the last, whether or not they are constant
}

// Size returns the most bytes that Read brings into the page cache.
func (b Blocks) Size() int64 {
	return int64(min(len(b.Constant), maxBlocks)+min(max(len(b.Latest)-len(b.Constant), 0), maxMetadata)) * blockSize
}

// Read starts the kernel reading most of the constant blocks, and most of the latest that are metadata.
// A folder or a table of inodes serves many files, so it is likely to be wanted again when a file's data is not.
func (m Mount) Read(ctx context.Context, src Source, b Blocks) error {
	first := func(blocks []uint32) []uint32 { return blocks[:min(len(blocks), maxBlocks)] } // the inode tables come first
	constant := first(b.Constant)
	blocks := slices.Concat(constant, first(b.Latest))
	slices.Sort(blocks)
	blocks = slices.Compact(blocks)
	files, err := findFiles(ctx, src, m.Head, blocks)
	if err != nil {
		return err
	}
	metadata, data := divide(sample(blocks), constant, files)

	// A read that fails ends the guest, and one that stalls holds a place in the
	// device's queue. So the kernel is asked only for what src has just produced.
	ready := func(blocks []uint32) error {
		return src.Load(ctx, blocks, func(uint32, []byte) error { return nil })
	}
	if err := ready(metadata); err != nil {
		return err
	}
	if err := control(m.Device, func(fd int) { advise(fd, metadata) }); err != nil {
		return err
	}
	if err := ready(data); err != nil {
		return err
	}
	return control(m.Folder, func(fd int) {
		for _, f := range files {
			if len(f.wanted) > 0 && ctx.Err() == nil {
				f.read(fd)
			}
		}
	})
}

func sample(blocks []uint32) (kept []uint32) {
	var keep bool
	for i, b := range blocks {
		if i == 0 || b/chunk != blocks[i-1]/chunk {
			keep = rand.N(leaveOut) != 0
		}
		if keep {
			kept = append(kept, b)
		}
	}
	return kept
}

// divide gives each file its share of those of the sorted blocks that are constant. Metadata is what no file has.
// If there is too much, the last is kept: that is folders, which save more trips for their size than inodes do.
func divide(blocks, constant []uint32, files []*file) (metadata, data []uint32) {
	owned := make([]bool, len(blocks))
	for _, f := range files {
		for _, e := range f.extents {
			for i, end := e.among(blocks); i < end; i++ {
				owned[i] = true
				if _, ok := slices.BinarySearch(constant, blocks[i]); ok {
					data, f.wanted = append(data, blocks[i]), append(f.wanted, e.offset+blocks[i]-e.first)
				}
			}
		}
		slices.Sort(f.wanted)
	}
	for i, b := range slices.Backward(blocks) {
		if !owned[i] && len(metadata) < maxMetadata {
			metadata = append(metadata, b)
		}
	}
	slices.Reverse(metadata)
	slices.Sort(data)
	return metadata, slices.Compact(data)
}

// read does nothing if the guest has deleted the file: another in its inode has another generation.
func (f *file) read(folder int) {
	const inodeAndGeneration = 1 // FILEID_INO32_GEN
	handle := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, f.inode), f.generation)
	fd, err := unix.OpenByHandleAt(folder, unix.NewFileHandle(inodeAndGeneration, handle), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC)
	if err == nil {
		advise(fd, f.wanted)
		unix.Close(fd)
	}
}

// advise starts to read the sorted blocks of fd, and does not wait for them.
func advise(fd int, blocks []uint32) {
	for len(blocks) > 0 {
		n := 1
		for n < min(len(blocks), maxAdvice) && blocks[n] == blocks[0]+uint32(n) {
			n++
		}
		_ = unix.Fadvise(fd, int64(blocks[0])*blockSize, int64(n)*blockSize, unix.FADV_WILLNEED)
		blocks = blocks[n:]
	}
}

func control(f *os.File, call func(fd int)) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { call(int(fd)) })
}
