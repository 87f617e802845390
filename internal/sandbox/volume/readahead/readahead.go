// Package readahead fills the host's page cache with the blocks that a guest is about to read.
//
// A fresh mount reads its metadata and its programs one small piece after
// another, and each piece is a round trip through FUSE. Given the blocks
// beforehand, the kernel can read them all at once, while the sandbox is restored.
//
// The kernel caches metadata under the device, but a file's data under that
// file. So we look in the inode tables to see whose each block is. That is only
// ever a hint: the kernel does the reading, and a mistake costs time alone.
package readahead

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	blockSize = 4096
	// These bound the blocks of files, and of metadata, that one wake reads on a guess.
	maxBlocks   = 32 << 20 / blockSize
	maxMetadata = 8 << 20 / blockSize
	// maxAdvice is in blocks. The kernel cuts longer advice short.
	maxAdvice = 128

	// What is read ahead looks used, and so would be read ahead for ever. So we take the blocks in chunks
	// of sampleChunk, and leave out one chunk in skipOneIn, for the guest to show that it still wants it.
	sampleChunk = 16
	skipOneIn   = 16
)

// Source reads an image without counting that as use. *checkpoint.Space is one.
type Source interface {
	// Load calls fn, concurrently, with runs of the sorted blocks. It may leave out zeros.
	Load(ctx context.Context, blocks []uint32, fn func(first uint32, data []byte) error) error
}

// Blocks are what earlier awake periods read. Each list is sorted.
type Blocks struct {
	Constant []uint32 // These were read by several periods in a row.
	Latest   []uint32 // These were read by the last period, whether or not they are constant.
}

// Size returns the most bytes that a Plan of them brings into the page cache.
func (b Blocks) Size() int64 {
	constant := min(len(b.Constant), maxBlocks)
	others := min(max(len(b.Latest)-len(b.Constant), 0), maxMetadata)
	return int64(constant+others) * blockSize
}

// A Plan is blocks that are worth reading, and that their source has at hand.
type Plan struct {
	metadata []uint32 // These blocks belong to no regular file, and are read through the device.
	data     []uint32 // These blocks are read through files.
	files    []*file
}

// NewPlan picks most of the constant blocks, and most of the latest that are metadata: a folder or a table
// of inodes serves many files, so it is likely to be wanted again when a file's data is not.
// size is the image's. It need not be mounted yet.
func NewPlan(ctx context.Context, src Source, size int64, b Blocks) (*Plan, error) {
	first := func(blocks []uint32) []uint32 { return blocks[:min(len(blocks), maxBlocks)] } // The inode tables come first.
	constant := first(b.Constant)
	blocks := slices.Concat(constant, first(b.Latest))
	slices.Sort(blocks)
	if blocks = slices.Compact(blocks); len(blocks) == 0 {
		return new(Plan), nil
	}
	head, err := readHead(ctx, src, size)
	if err != nil {
		return nil, err
	}
	files, err := findFiles(ctx, src, head, blocks)
	if err != nil {
		return nil, err
	}
	metadata, data := assignToFiles(sample(blocks), constant, files)
	metadata = limitMetadata(metadata, findInodeTables(head))

	// A read that fails ends the guest, and one that stalls holds a place in the
	// device's queue. So the kernel is asked only for what src has just produced.
	all := slices.Concat(metadata, data)
	slices.Sort(all)
	if err := src.Load(ctx, all, func(uint32, []byte) error { return nil }); err != nil {
		return nil, err
	}
	files = slices.DeleteFunc(files, func(f *file) bool { return len(f.wanted) == 0 })
	return &Plan{metadata: metadata, data: data, files: files}, nil
}

// read starts the kernel reading, given the image's loop device and any open folder of its mount. They may be closed at any time.
func (p *Plan) read(device, folder *os.File) error {
	if err := control(device, func(fd int) { advise(fd, p.metadata) }); err != nil {
		return err
	}
	return control(folder, func(fd int) {
		for _, f := range p.files {
			f.read(fd)
		}
	})
}

// sample returns most of the blocks. It leaves out whole chunks, at random.
func sample(blocks []uint32) (kept []uint32) {
	var keep bool
	for i, b := range blocks {
		if i == 0 || b/sampleChunk != blocks[i-1]/sampleChunk {
			keep = rand.N(skipOneIn) != 0
		}
		if keep {
			kept = append(kept, b)
		}
	}
	return kept
}

// assignToFiles gives each file its share of those of the sorted blocks that are constant. Metadata is what no file has.
func assignToFiles(blocks, constant []uint32, files []*file) (metadata, data []uint32) {
	owned := make([]bool, len(blocks))
	for _, f := range files {
		for _, e := range f.extents {
			// Extents overlap only if a guest has reused a block of a tree for its own data, which we then misread.
			for i, end := e.among(blocks); i < end && !owned[i]; i++ {
				owned[i] = true
				if _, ok := slices.BinarySearch(constant, blocks[i]); ok {
					data = append(data, blocks[i])
					f.wanted = append(f.wanted, e.offset+blocks[i]-e.first)
				}
			}
		}
		slices.Sort(f.wanted)
	}
	for i, b := range blocks {
		if !owned[i] {
			metadata = append(metadata, b)
		}
	}
	slices.Sort(data)
	return metadata, slices.Compact(data)
}

// limitMetadata returns at most maxMetadata of the sorted blocks. Inode tables and folders are each sure of half of that room.
// If folders came first, one walk of a large tree would keep out the inodes that every later wake needs.
func limitMetadata(metadata []uint32, tables inodeTables) []uint32 {
	var inodes, folders []uint32
	for _, block := range metadata {
		if _, ok := tables.firstInode(block); ok {
			inodes = append(inodes, block)
		} else {
			folders = append(folders, block)
		}
	}
	inodes = inodes[:min(len(inodes), max(maxMetadata/2, maxMetadata-len(folders)))]
	folders = folders[:min(len(folders), maxMetadata-len(inodes))]
	return sortedSet(slices.Concat(inodes, folders))
}

// read starts to read the file's wanted blocks. It does nothing if the guest has deleted the file.
func (f *file) read(folder int) {
	fd, err := f.open(folder)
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

// control keeps f's descriptor from being closed, and its number reused, during call.
func control(f *os.File, call func(fd int)) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { call(int(fd)) })
}
