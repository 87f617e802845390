package readahead

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// residence returns what mincore(2) says of each page of a file's extent, or nil if it cannot be asked.
func residence(fd int, e extent) []byte {
	mapped, err := unix.Mmap(fd, int64(e.offset)*blockSize, int(e.count)*blockSize, unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	defer unix.Munmap(mapped)
	states := make([]byte, e.count)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&states[0])))
	if errno != 0 {
		return nil
	}
	return states
}
