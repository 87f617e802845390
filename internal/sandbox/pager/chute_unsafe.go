package pager

import (
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A chute writes new pages to a part of the memory file, from many threads at once.
//
// The kernel admits one write to a file at a time, at about 1 GB/s. It has no such lock for
// userfaultfd's copy, which we use for that alone: the mapping forbids all access, so nothing faults.
type chute struct {
	mapping []byte
	off     int64
}

// From linux/userfaultfd.h.
const (
	uffdAPI, uffdUserOnly, uffdMissing, uffdDontWake = 0xAA, 1, 1, 1

	ioctlAPI, ioctlRegister, ioctlCopy = 0xC018AA3F, 0xC020AA00, 0xC028AA03
)

// userfaultfd returns the process's descriptor, or -1 where the host allows none.
var userfaultfd = sync.OnceValue(func() int {
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|uffdUserOnly, 0, 0)
	if errno != 0 {
		return -1
	}
	if !ioctl(int(fd), ioctlAPI, &struct{ api, features, ioctls uint64 }{api: uffdAPI}) {
		unix.Close(int(fd))
		return -1
	}
	return int(fd)
})

func ioctl[T any](fd int, request uintptr, arg *T) (ok bool) {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(unsafe.Pointer(arg)))
	return errno == 0
}

// openChute returns nil if it cannot. That is a chute that takes nothing.
func openChute(file *os.File, s span) *chute {
	conn, err := file.SyscallConn()
	if err != nil || userfaultfd() < 0 {
		return nil
	}
	c := &chute{off: int64(s.start) * pageSize}
	conn.Control(func(fd uintptr) {
		c.mapping, _ = unix.Mmap(int(fd), c.off, int(s.end-s.start)*pageSize, unix.PROT_NONE, unix.MAP_SHARED)
	})
	if c.mapping == nil {
		return nil
	}
	if !ioctl(userfaultfd(), ioctlRegister, &struct {
		start                *byte
		length, mode, ioctls uint64
	}{start: unsafe.SliceData(c.mapping), length: uint64(len(c.mapping)), mode: uffdMissing}) {
		c.close()
		return nil
	}
	return c
}

// write reports whether it wrote all of data. It stops at a page that the file has already, and at the file's end.
func (c *chute) write(data []byte, off int64) bool {
	if c == nil || off < c.off || off-c.off+int64(len(data)) > int64(len(c.mapping)) {
		return false
	}
	return ioctl(userfaultfd(), ioctlCopy, &struct {
		to, from             *byte
		length, mode, copied uint64
	}{to: (*byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(c.mapping)), off-c.off)), from: unsafe.SliceData(data), length: uint64(len(data)), mode: uffdDontWake})
}

func (c *chute) close() {
	if c != nil {
		unix.Munmap(c.mapping)
	}
}
