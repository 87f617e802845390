package agent

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// setOwner says who gets the signals of a file.
func setOwner(fd, kind, pid int) error {
	owner := [2]int32{int32(kind), int32(pid)}
	if _, _, errno := unix.Syscall(unix.SYS_FCNTL, uintptr(fd), unix.F_SETOWN_EX, uintptr(unsafe.Pointer(&owner))); errno != 0 {
		return errno
	}
	return nil
}
