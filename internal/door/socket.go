package door

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// socket is a connection below any TLS, where its bytes can be compared with the kernel's count.
type socket struct {
	*net.TCPConn
	conn *Conn
	raw  syscall.RawConn
	fd   int32

	asking  atomic.Bool   // the server waits for the read in progress
	taking  atomic.Bool   // bytes may have left the kernel, and not yet be in read
	read    atomic.Uint64 // bytes
	seen    atomic.Uint64 // how many had been read when the server last needed more. TLS needs none while it holds a record
	closing atomic.Bool
}

func (s *socket) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	if s.asking.Load() {
		s.seen.Store(s.read.Load())
	}
	take := func(fd uintptr) bool {
		s.taking.Store(true)
		defer s.taking.Store(false)
		for n, err = unix.Read(int(fd), p); err == unix.EINTR; {
			n, err = unix.Read(int(fd), p)
		}
		n = max(n, 0)
		s.read.Add(uint64(n))
		return err != unix.EAGAIN
	}
	failed := s.raw.Read(take)
	if errors.Is(failed, os.ErrDeadlineExceeded) && s.asking.Load() { // if bytes are there, it was this process that was slow
		_ = s.raw.Control(func(fd uintptr) {
			if take(fd) {
				failed = nil
			}
		})
	}
	switch {
	case failed != nil:
		failed.(*net.OpError).Op = "read" // by which net/http knows not to answer
		return 0, failed
	case err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: os.NewSyscallError("read", err)}
	case n == 0:
		return 0, io.EOF
	}
	s.conn.owe(n)
	return n, nil
}

// Write is also called by TLS in the middle of a read or a close. A client that does not take those bytes may hold up nobody.
func (s *socket) Write(p []byte) (int, error) {
	if s.conn.passed.Load() && !s.closing.Load() {
		return s.writeAll(p)
	}
	n := s.writeNow(p)
	if n == len(p) {
		return n, nil
	}
	s.conn.Pass()
	s.Close()
	return n, io.ErrShortWrite
}

// writeNow writes what the kernel has room for.
func (s *socket) writeNow(p []byte) (n int) {
	_ = s.raw.Control(func(fd uintptr) { n, _ = unix.SendmsgN(int(fd), p, nil, nil, unix.MSG_NOSIGNAL) })
	return max(n, 0)
}

// writeAll goes on past the door's deadline while the client takes anything. The kernel
// lets a writer go on only when a third of its buffer is free, which takes a slow reader minutes.
func (s *socket) writeAll(p []byte) (sent int, _ error) {
	if toll := s.conn.toll.Load(); toll != nil {
		if sent = s.writeNow(p); sent == len(p) {
			return sent, nil
		}
		refund, err := (*toll)()
		if err != nil {
			_ = s.SetWriteDeadline(time.Now().Add(unpaid))
			n, err := s.TCPConn.Write(p[sent:])
			if err != nil {
				_ = s.SetLinger(0) // or the kernel would go on holding its part
			}
			return sent + n, err
		}
		defer refund()
	}
	for {
		n, err := s.TCPConn.Write(p[sent:])
		sent += n
		if !errors.Is(err, os.ErrDeadlineExceeded) || s.conn.deadline.Load() {
			return sent, err
		}
		info, _ := s.info()
		left := s.conn.door.StallTimeout - time.Duration(info.Last_data_sent)*time.Millisecond
		if left <= 0 || s.SetWriteDeadline(time.Now().Add(left)) != nil {
			return sent, err
		}
	}
}

// info returns what the kernel knew at some moment. A closed connection has nothing to tell.
func (s *socket) info() (info unix.TCPInfo, at moment) {
	for {
		at = now()
		_ = s.raw.Control(func(fd uintptr) {
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *got
			}
		})
		if now()-at < moment(tick/4) { // or this thread was kept waiting, and the ages count from who knows when
			return info, at
		}
	}
}
