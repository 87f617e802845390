package ahead

import (
	"bytes"
	"context"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// window is how many blocks are looked at together. journal/shared-files.md compares sizes.
	window = 64
	// missesForWindow is how many folder blocks of one window show that a tree is being walked. A path's lookup seldom needs two.
	missesForWindow = 2
)

// folderTail begins the last 12 bytes of a folder's block. It is an entry with no inode and no name, which holds the checksum.
var folderTail = []byte{0, 0, 0, 0, 12, 0, 0, 0xDE}

func isFolder(block []byte) bool { return bytes.HasPrefix(block[blockSize-12:], folderTail) }

// Folders reads folders ahead of a guest that walks a tree, whether or not it has done so before.
//
// ext4 reads a folder one block at a time, and each is a round trip through the relay. But it
// keeps the blocks of related folders side by side. So after a few, we ask for their neighbours.
type Folders struct {
	ctx    context.Context
	src    Source
	device *os.File

	mu     sync.Mutex
	misses map[uint32]int // guarded by mu: for each window
	bytes  int64          // guarded by mu: read ahead
}

// NewFolders takes the image and its loop device, which may be closed at any time.
func NewFolders(ctx context.Context, src Source, device *os.File) *Folders {
	return &Folders{ctx: ctx, src: src, device: device, misses: map[uint32]int{}}
}

// NoteRead is told of each read that the kernel has made. It does not wait.
func (f *Folders) NoteRead(data []byte, off int64) {
	if len(data) != blockSize || !isFolder(data) {
		return
	}
	n := uint32(off / blockSize / window)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.misses[n]++
	if f.misses[n] == missesForWindow {
		go f.readWindow(n * window)
	}
}

func (f *Folders) readWindow(first uint32) {
	blocks := make([]uint32, window)
	for i := range blocks {
		blocks[i] = first + uint32(i)
	}
	var mu sync.Mutex
	var folders []uint32
	err := f.src.Load(f.ctx, blocks, func(n uint32, data []byte) error {
		mu.Lock()
		defer mu.Unlock()
		for block := range slices.Chunk(data, blockSize) {
			// The first block of a large folder is its index, and has another tail. It is read when it is needed.
			if isFolder(block) {
				folders = append(folders, n)
			}
			n++
		}
		return nil
	})
	if err != nil { // As in NewPlan, the kernel is asked only for what the source has just produced.
		return
	}
	slices.Sort(folders)
	f.mu.Lock()
	f.bytes += int64(len(folders)) * blockSize
	f.mu.Unlock()
	_ = control(f.device, func(fd int) { advise(fd, folders) })
}

// Bytes returns the most that the page cache holds of what was read ahead. The kernel charges it to this process.
func (f *Folders) Bytes() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.bytes
}

// Drop has the kernel evict the device's cache of metadata, and starts afresh.
func (f *Folders) Drop() {
	f.mu.Lock()
	clear(f.misses)
	f.bytes = 0
	f.mu.Unlock()
	_ = control(f.device, func(fd int) { _ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) })
}
