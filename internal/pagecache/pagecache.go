// Package pagecache bounds the RAM that the kernel spends on some of our files.
//
// The kernel keeps all that we read and write until the host runs short, and it
// counts as the node's. A Budget lets the files that were used last stay warm,
// and has the others written out and dropped.
package pagecache

import (
	"container/list"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// grain is how finely a file's warm parts are known.
	grain = 16 << 10
	// worthCooling is the least for which a file's user stops to cool it.
	worthCooling = 1 << 20
)

// Drop writes out a file's pages, and drops them. It does not make them durable.
func Drop(f *os.File) {
	if raw, err := f.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it is only advice
			_ = unix.SyncFileRange(int(fd), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
			_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED)
		})
	}
}

// DropPart is Drop for the pages that hold n bytes at off.
func DropPart(f *os.File, off, n int) {
	skip := off % sector
	_ = unix.Fadvise(int(f.Fd()), int64(off-skip), int64((skip+n+sector-1)/sector*sector), unix.FADV_DONTNEED)
}

// Want starts to read n bytes at off, and does not wait for them.
func Want(f *os.File, off, n int) {
	_ = unix.Fadvise(int(f.Fd()), int64(off), int64(n), unix.FADV_WILLNEED)
}

// NoReadAhead keeps reads of f from bringing in more than they ask for.
func NoReadAhead(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

// Budget is shared by some files. The zero value keeps none of them warm.
type Budget struct {
	Limit int64 // bytes

	mu      sync.Mutex
	files   list.List // of the warm ones, the least recently used first
	bytes   int64     // warm, or being cooled
	cooling bool      // in the background
}

// File is one file's part of a Budget.
type File struct {
	budget *Budget
	drop   func()

	// Guarded by Budget.mu.
	place *list.Element // nil while cold
	warm  map[int64]struct{}
}

// Track adds a file. drop should call Drop on it, if it still exists.
func (b *Budget) Track(drop func()) *File { return &File{budget: b, drop: drop} }

// Used follows each read or write. Files are cooled in the background. When that falls
// behind, Used cools this one before it returns, so a writer goes at the disk's pace.
func (f *File) Used(off, n int64) {
	b := f.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if f.place == nil {
		f.place, f.warm = b.files.PushBack(f), map[int64]struct{}{}
	}
	b.files.MoveToBack(f.place)
	b.bytes -= f.bytesLocked()
	for at := off / grain; at*grain < off+n; at++ {
		f.warm[at] = struct{}{}
	}
	b.bytes += f.bytesLocked()

	if b.fullLocked() && !b.cooling {
		b.cooling = true
		go b.cool()
	}
	if b.bytes > b.Limit && f.bytesLocked() >= worthCooling {
		f.coolLocked()
	}
}

// Gone says that the file has been deleted.
func (f *File) Gone() {
	f.budget.mu.Lock()
	defer f.budget.mu.Unlock()
	f.budget.bytes -= f.unlistLocked()
}

func (f *File) bytesLocked() int64 { return int64(len(f.warm)) * grain }

func (f *File) unlistLocked() (bytes int64) {
	if bytes = f.bytesLocked(); f.place != nil {
		f.budget.files.Remove(f.place)
	}
	f.place, f.warm = nil, nil
	return bytes
}

// coolLocked lets go of the lock while it waits for the disk.
func (f *File) coolLocked() {
	b, bytes := f.budget, f.unlistLocked()
	b.mu.Unlock()
	f.drop()
	b.mu.Lock()
	b.bytes -= bytes
}

func (b *Budget) fullLocked() bool { return b.bytes > b.Limit/4*3 }

func (b *Budget) cool() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.fullLocked() && b.files.Len() > 0 {
		b.files.Front().Value.(*File).coolLocked()
	}
	b.cooling = false
}
