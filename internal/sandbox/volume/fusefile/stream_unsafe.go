package fusefile

import (
	"io"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stream reads and writes a descriptor that never blocks. It does not tell Go's scheduler
// of its system calls, which would wake a monitor thread at a cost above their own.
type stream struct{ raw syscall.RawConn }

func streamOf(c syscall.Conn) stream {
	raw, _ := c.SyscallConn() // It fails only for nil.
	return stream{raw}
}

func (s stream) Read(p []byte) (int, error) {
	var n uintptr
	var errno unix.Errno
	err := s.raw.Read(func(fd uintptr) bool {
		for errno = unix.EINTR; errno == unix.EINTR; {
			n, _, errno = unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		}
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return int(n), nil
}

// write sends head and body with no other write between them, and in one call if there is room.
func (s stream) write(head, body []byte) error {
	var failure error
	err := s.raw.Write(func(fd uintptr) bool {
		for len(head)+len(body) > 0 {
			parts := [2]unix.Iovec{{Base: unsafe.SliceData(head)}, {Base: unsafe.SliceData(body)}}
			parts[0].SetLen(len(head))
			parts[1].SetLen(len(body))
			switch n, _, errno := unix.RawSyscall(unix.SYS_WRITEV, fd, uintptr(unsafe.Pointer(&parts)), 2); errno {
			case 0:
				ofHead := min(int(n), len(head))
				head, body = head[ofHead:], body[int(n)-ofHead:]
			case unix.EINTR:
			case unix.EAGAIN:
				return false
			default:
				failure = errno
				return true
			}
		}
		return true
	})
	if err != nil {
		return err
	}
	return failure
}
