package wait

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
)

// Writes lets the reader of a TCP connection wait for the outcome of its writes, to tell a clean end from a reset.
//
// The kernel reports a reset, or a timeout, to one call only. If that is a write, the next read gives the end of the file,
// and a relay would pass off a part of the stream as the whole. The zero value is ready for use.
type Writes struct {
	inProgress sync.RWMutex   // Each write holds inProgress for reading.
	taken      atomic.Uintptr // taken is the errno that a write has taken from the reader, or 0.
}

// Do runs write, which must wait for nothing but the connection. It returns write's error.
func (w *Writes) Do(write func() error) error {
	w.inProgress.RLock()
	defer w.inProgress.RUnlock()
	err := write()
	// A reset that follows the peer's clean end gives EPIPE, and the peer's bytes are then whole.
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.EPIPE && errno != syscall.EAGAIN {
		w.taken.Store(uintptr(errno))
	}
	return err
}

// ReadError returns the error of a read of conn, but replaces io.EOF if the connection was cut.
// It waits only if the connection is gone, which ends every write. After a half close, a write may go on for ever.
func (w *Writes) ReadError(conn syscall.Conn, err error) error {
	if err != io.EOF || isConnected(conn, syscall.Getpeername) {
		return err
	}
	w.inProgress.Lock()
	defer w.inProgress.Unlock()
	if errno := syscall.Errno(w.taken.Load()); errno != 0 {
		return &net.OpError{Op: "read", Net: "tcp", Err: os.NewSyscallError("read", errno)}
	}
	return io.EOF
}

// isConnected takes getpeername as an argument, because the type of a descriptor differs between systems.
func isConnected[FD ~int | ~uintptr](conn syscall.Conn, getpeername func(FD) (syscall.Sockaddr, error)) (connected bool) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // This fails only if conn is closed.
			_, err := getpeername(FD(fd))
			connected = err == nil
		})
	}
	return connected
}
