package pager

import (
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// bitmaps are shared with the sentry, and have a word for each block. The
// sentry can write them all, so the pager reads only cold, and only as a hint.
type bitmaps struct {
	absent []atomic.Uint64 // absent is a copy of block.absent.
	cold   []atomic.Uint64 // A cold page was restored, and has not been asked for since. The sentry clears these bits.
	likely []atomic.Uint64 // A likely page is expected to be used, so the sentry maps it unasked.
	// The file has a fourth bitmap, which only the sentry uses.

	mapping []byte
}

// newBitmaps returns empty bitmaps, and the file through which the sentry maps them.
func newBitmaps() (*bitmaps, *os.File, error) {
	const words = maxPages / blockPages
	fd, err := unix.MemfdCreate("bitmaps", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, nil, err
	}
	file := os.NewFile(uintptr(fd), "bitmaps")
	defer runtime.KeepAlive(file)
	var mapping []byte
	if err = unix.Ftruncate(fd, 4*words*8); err == nil {
		// The file's size is sealed, so that the sandbox cannot make our mapping fault.
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err == nil {
		mapping, err = unix.Mmap(fd, 0, 4*words*8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	all := unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&mapping[0])), 4*words)
	b := &bitmaps{
		absent:  all[:words],
		cold:    all[words : 2*words],
		likely:  all[2*words : 3*words],
		mapping: mapping,
	}
	return b, file, nil
}

func (b *bitmaps) close() { unix.Munmap(b.mapping) }
