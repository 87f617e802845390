// Package pagecache bounds the RAM that the kernel spends on some of our files.
//
// The kernel keeps all that we read and write until the host runs short, and it
// counts as the node's. A Budget lets the files that were used last stay cached,
// and has the others written out and dropped.
package pagecache

import (
	"container/list"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// granularity is the unit in which a file's cached parts are tracked.
	granularity = 16 << 10
	// The user of a file with fewer than smallFile bytes in the cache is spared the wait for their eviction,
	// until a budget is smallFileGrace over its limit. Both are judgements.
	smallFile      = 1 << 20
	smallFileGrace = 4 << 20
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

// Budget is shared by some files. The zero value keeps none of them cached.
type Budget struct {
	Limit int64 // Limit is in bytes. Once the budget is in use, only SetLimit may change it.

	mu sync.Mutex
	// files lists the files with cached pages, the least recently used first.
	files list.List
	// bytes counts what is cached, including what is being evicted.
	bytes int64
	// evicting is set while the background eviction runs.
	evicting bool
	// behind lists the files with unwritten pages, the first that is due first. writing is set while a call of writeBehind is owed.
	behind  list.List
	writing bool
}

// SetLimit changes Limit. What is over it is evicted in the background.
func (b *Budget) SetLimit(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.Limit = bytes
	b.evictIfFullLocked()
}

func (b *Budget) evictIfFullLocked() {
	if b.fullLocked() && !b.evicting {
		b.evicting = true
		go b.evict()
	}
}

// File is one file's part of a Budget.
type File struct {
	budget *Budget
	drop   func()
	with   func(use func(*os.File)) // with is set by TrackWritten.

	// Guarded by Budget.mu.
	place  *list.Element // place is nil while nothing is cached.
	cached map[int64]struct{}
	// These are set while the file has unwritten pieces. See behind.go.
	behind    *list.Element
	unwritten map[int64]struct{}
	due       time.Time
}

// Track adds a file. drop should call Drop on it, if it still exists.
func (b *Budget) Track(drop func()) *File { return &File{budget: b, drop: drop} }

// Used must be called after each read or write. Files are evicted in the background. When that falls
// behind, Used evicts this one before it returns, so a writer goes at the disk's pace.
func (f *File) Used(off, n int64) {
	b := f.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if f.place == nil {
		f.place = b.files.PushBack(f)
		f.cached = map[int64]struct{}{}
	}
	b.files.MoveToBack(f.place)
	b.bytes -= f.bytesLocked()
	for at := off / granularity; at*granularity < off+n; at++ {
		f.cached[at] = struct{}{}
	}
	b.bytes += f.bytesLocked()

	b.evictIfFullLocked()
	if b.bytes > b.Limit+smallFileGrace || b.bytes > b.Limit && f.bytesLocked() >= smallFile {
		f.evictLocked()
	}
}

// Cached reports whether the byte at off, or one near it, has been used since the file was last evicted.
func (f *File) Cached(off int64) bool {
	f.budget.mu.Lock()
	defer f.budget.mu.Unlock()
	_, ok := f.cached[off/granularity]
	return ok
}

// Gone removes a deleted file from the budget.
func (f *File) Gone() {
	f.budget.mu.Lock()
	defer f.budget.mu.Unlock()
	f.budget.bytes -= f.unlistLocked()
	f.forgetWritesLocked()
}

func (f *File) bytesLocked() int64 { return int64(len(f.cached)) * granularity }

func (f *File) unlistLocked() (bytes int64) {
	bytes = f.bytesLocked()
	if f.place != nil {
		f.budget.files.Remove(f.place)
	}
	f.place = nil
	f.cached = nil
	return bytes
}

// evictLocked drops the file's pages. It releases the lock while it waits for the disk.
func (f *File) evictLocked() {
	b := f.budget
	bytes := f.unlistLocked()
	b.mu.Unlock()
	f.drop()
	b.mu.Lock()
	b.bytes -= bytes
}

// fullLocked reports whether eviction should run. It starts at three quarters of the limit, so that writers seldom wait.
func (b *Budget) fullLocked() bool { return b.bytes > b.Limit/4*3 }

func (b *Budget) evict() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.fullLocked() && b.files.Len() > 0 {
		b.files.Front().Value.(*File).evictLocked()
	}
	b.evicting = false
}
