package listener

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// socket is a connection below any TLS, where its bytes can be compared with the kernel's count.
type socket struct {
	*net.TCPConn
	conn *Conn
	raw  syscall.RawConn
	fd   int32

	writes wait.Writes

	// serverWaiting is set if the server waits for the read in progress. See Conn.asksForMore.
	serverWaiting atomic.Bool
	// taking is set while bytes may have left the kernel, and not yet be counted in read.
	taking atomic.Bool
	// read counts the bytes that have been read.
	read atomic.Uint64
	// seen is what read was when the server last needed more, so the server has dealt with that many bytes.
	// TLS asks for no more while it holds a whole record.
	seen    atomic.Uint64
	closing atomic.Bool
	// continuing is set while the server writes "100 Continue".
	continuing atomic.Bool
	// withheld makes reads time out at once, so that TLS gives only what it already has. It belongs to the read in progress.
	withheld bool
}

// Read makes the system call itself, so that a sweep never finds bytes that are neither in the kernel nor counted.
func (s *socket) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	if s.withheld {
		return 0, os.ErrDeadlineExceeded
	}
	p = s.conn.pipeline.limit(p, s.read.Load())
	if s.serverWaiting.Load() {
		s.seen.Store(s.read.Load())
	}
	take := func(fd uintptr) bool {
		if s.serverWaiting.Load() {
			s.conn.reserveIfLate(fullSocket)
		}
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
	if errors.Is(failed, os.ErrDeadlineExceeded) && s.serverWaiting.Load() {
		// If bytes are waiting, it was this process that was slow, and not the client.
		_ = s.raw.Control(func(fd uintptr) {
			if take(fd) {
				failed = nil
			}
		})
	}
	switch {
	case failed != nil:
		failed.(*net.OpError).Op = "read" // By this name net/http knows not to answer.
		return 0, failed
	case err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: os.NewSyscallError("read", err)}
	case n == 0:
		return 0, s.writes.ReadError(s, io.EOF)
	}
	s.conn.chargeRead(n)
	return n, nil
}

// Write waits for the client only in an answer. TLS also calls it in the middle of a read or a close, and a client that
// does not take those bytes must hold up nobody. So if they do not fit at once, the connection is closed.
func (s *socket) Write(p []byte) (int, error) {
	if s.conn.passed.Load() && !s.closing.Load() {
		return s.writeAll(p)
	}
	n := s.writeNow(p)
	if n == len(p) {
		return n, nil
	}
	s.conn.Pass()
	if s.continuing.Load() { // The client has yet to read an earlier answer.
		more, err := s.writeAll(p[n:])
		return n + more, err
	}
	s.Close()
	return n, io.ErrShortWrite
}

// writeNow writes what the kernel has room for.
func (s *socket) writeNow(p []byte) (n int) {
	_ = s.writes.Do(func() (err error) { // The caller learns of a failure from n.
		_ = s.raw.Control(func(fd uintptr) { n, err = unix.SendmsgN(int(fd), p, nil, nil, unix.MSG_NOSIGNAL) })
		return err
	})
	return max(n, 0)
}

func (s *socket) writeUntilDeadline(p []byte) (n int, err error) {
	err = s.writes.Do(func() error {
		n, err = s.TCPConn.Write(p)
		return err
	})
	return n, err
}

// writeAll goes on past the listener's deadline as long as the client takes anything. The kernel lets a writer go on
// only when a third of its buffer is free, which takes a slow reader minutes.
func (s *socket) writeAll(p []byte) (sent int, _ error) {
	if charge := s.conn.writeCharge.Load(); charge != nil {
		if sent = s.writeNow(p); sent == len(p) {
			return sent, nil
		}
		refund, err := (*charge)()
		if err != nil {
			_ = s.SetWriteDeadline(time.Now().Add(unchargedWriteTimeout))
			n, err := s.writeUntilDeadline(p[sent:])
			if err != nil {
				_ = s.SetLinger(0) // The close will be a reset. Otherwise the kernel would go on holding the unsent bytes.
			}
			return sent + n, err
		}
		defer refund()
	}
	for {
		n, err := s.writeUntilDeadline(p[sent:])
		sent += n
		if !errors.Is(err, os.ErrDeadlineExceeded) || s.conn.handlerDeadline.Load() {
			return sent, err
		}
		info, _ := s.info()
		left := s.conn.listener.StallTimeout - time.Duration(info.Last_data_sent)*time.Millisecond
		if left <= 0 || s.SetWriteDeadline(time.Now().Add(left)) != nil {
			return sent, err
		}
	}
}

// info returns the kernel's TCP_INFO, and the moment at which it was read. It is all zeros for a closed connection.
func (s *socket) info() (info unix.TCPInfo, at moment) {
	for {
		at = now()
		_ = s.raw.Control(func(fd uintptr) {
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *got
			}
		})
		// If this thread was kept waiting, the ages in info count from an unknown moment, so it asks again.
		if now()-at < moment(kernelTick/4) {
			return info, at
		}
	}
}
