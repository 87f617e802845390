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

	*sharedWords
}

// newBitmaps returns empty bitmaps, and the file through which the sentry maps them.
func newBitmaps() (*bitmaps, *os.File, error) {
	const words = maxPages / blockPages
	all, file, err := newSharedWords(4 * words)
	if err != nil {
		return nil, nil, err
	}
	b := &bitmaps{
		absent:      all.words[:words],
		cold:        all.words[words : 2*words],
		likely:      all.words[2*words : 3*words],
		sharedWords: all,
	}
	return b, file, nil
}

// sharedWords is a file in RAM that both the pager and the sentry map.
type sharedWords struct {
	words   []atomic.Uint64
	mapping []byte
}

// newSharedWords returns so many zeros, and the file through which the sentry maps them.
func newSharedWords(count int) (*sharedWords, *os.File, error) {
	fd, err := unix.MemfdCreate("bitmaps", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, nil, err
	}
	file := os.NewFile(uintptr(fd), "bitmaps")
	defer runtime.KeepAlive(file)
	var mapping []byte
	if err = unix.Ftruncate(fd, int64(count)*8); err == nil {
		// The file's size is sealed, so that the sandbox cannot make our mapping fault.
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err == nil {
		mapping, err = unix.Mmap(fd, 0, count*8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return &sharedWords{unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&mapping[0])), count), mapping}, file, nil
}

func (w *sharedWords) close() { unix.Munmap(w.mapping) }
