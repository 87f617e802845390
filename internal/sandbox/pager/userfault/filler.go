package userfault

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Filler puts pages into the holes of a file in RAM that others have mapped.
//
// A write would not do: if it is interrupted, the kernel shows the page as zeros
// until it goes on. Here a page appears whole, and threads do not queue for the file's lock.
// The mapping is only a name for the file's pages. Nothing reads it, so it cannot fault.
type Filler struct {
	fd      int
	file    *os.File
	mapping []byte
	// tables keeps dropPageTables from freeing a page table during a copy, which would then be told that its page exists.
	tables sync.RWMutex
	// dropScheduled is set from a Fill until the dropPageTables that follows it begins.
	dropScheduled atomic.Bool
}

// dropAfter is how long a page that was filled stays in this process's page tables. Most wakes have ended by then.
const dropAfter = time.Second

// ownUserfaultfd is this process's userfaultfd.
var ownUserfaultfd = sync.OnceValues(func() (int, error) {
	if hugePages() {
		return -1, errors.New("files in RAM may get huge pages, which would fill the holes beside a page")
	}
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|userModeOnly, 0, 0)
	if errno != 0 {
		return -1, errno
	}
	return int(fd), ioctl(int(fd), ioctlAPI, &arguments{api, featureSIGBUS})
})

// Available reports whether this host allows a Filler.
func Available() bool { return Check() == nil }

// Check returns the reason why this host does not allow a Filler, or nil.
func Check() error {
	_, err := ownUserfaultfd()
	return err
}

// hugePages reports whether the host may give huge pages to files in RAM.
func hugePages() bool {
	const dir = "/sys/kernel/mm/transparent_hugepage/"
	sizes, _ := filepath.Glob(dir + "hugepages-*/shmem_enabled")
	for _, path := range append(sizes, dir+"shmem_enabled") {
		text, err := os.ReadFile(path)
		has := func(choice string) bool { return bytes.Contains(text, []byte(choice)) }
		if !errors.Is(err, os.ErrNotExist) && !has("[never]") && !has("[deny]") && !has("[inherit]") {
			return true
		}
	}
	return false
}

// NewFiller returns a filler for file, which the caller keeps open. It can fill nothing until Grow.
func NewFiller(file *os.File) (*Filler, error) {
	fd, err := ownUserfaultfd()
	if err != nil {
		return nil, err
	}
	return &Filler{fd: fd, file: file}, nil
}

// Grow lets f fill at least the first size bytes of its file, and lengthens the file to that.
func (f *Filler) Grow(size int64) error {
	f.tables.Lock()
	defer f.tables.Unlock()
	if size <= int64(len(f.mapping)) {
		return nil
	}
	info, err := f.file.Stat()
	if err == nil && info.Size() < size {
		err = f.file.Truncate(size)
	}
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(f.file)
	mapping, err := unix.Mmap(int(f.file.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	if err := ioctl(f.fd, ioctlRegister, &arguments{addressOf(mapping), uint64(size), modeMissing}); err != nil {
		_ = unix.Munmap(mapping)
		return err
	}
	_ = unix.Munmap(f.mapping) // It fails only if there was none.
	f.mapping = mapping
	return nil
}

// Fill puts whole pages at off. It fails if one of them is not a hole.
func (f *Filler) Fill(data []byte, off int64) error {
	f.tables.RLock()
	defer f.tables.RUnlock()
	if !f.dropScheduled.Load() && !f.dropScheduled.Swap(true) { // The Load spares the threads of a sweep a write to one word.
		time.AfterFunc(dropAfter, f.dropPageTables)
	}
	for len(data) > 0 {
		n, err := copyTo(f.fd, addressOf(f.mapping[off:][:len(data)]), data)
		if err != nil && err != unix.EAGAIN {
			return err
		}
		data = data[n:]
		off += int64(n)
	}
	return nil
}

// dropPageTables empties this process's page tables for the file, so that it is not counted twice.
// That takes 40 ms for 512 MiB, and no page can be filled meanwhile, so it goes in steps.
func (f *Filler) dropPageTables() {
	const minStep = 16 << 20
	const maxSteps = 256 // The mapping may be up to 1 TiB, and nearly all holes.
	// A step holds the process's memory map for reading. The kernel would let the next step pass one who waits to change the
	// map, as every wake does, for 4 ms. So a step that has taken long is followed by a pause.
	const longStep, pause = 500 * time.Microsecond, 100 * time.Microsecond
	f.dropScheduled.Store(false)
	for start, more := 0, true; more; {
		f.tables.Lock()
		began := time.Now()
		step := max(minStep, len(f.mapping)/maxSteps&^(minStep-1))
		end := min(start+step, len(f.mapping))
		if start < end { // Otherwise the filler has been closed.
			_ = unix.Madvise(f.mapping[start:end], unix.MADV_DONTNEED)
		}
		more = end < len(f.mapping)
		f.tables.Unlock()
		start = end
		if more && time.Since(began) > longStep {
			time.Sleep(pause)
		}
	}
}

// Close removes the filler's mapping. It must follow all other calls.
func (f *Filler) Close() {
	f.dropPageTables() // To unmap them all at once would keep this process from mapping anything for 40 ms.
	f.tables.Lock()
	defer f.tables.Unlock()
	_ = unix.Munmap(f.mapping)
	f.mapping = nil
}
