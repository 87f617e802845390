// Package door says when a request really arrived, and keeps later ones from overtaking it.
//
// Each connection has a goroutine, and on a busy or frozen machine those run late and in any
// order. The kernel knows better: it says how many bytes a connection has received, and when.
// So a request's wait is counted from that time, and it takes its place in its router's order
// only once every request that arrived a Gap before it has one.
//
// The door also stands between the API and clients that are slow, many or malformed, and speaks TLS.
package door

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// OrderGap is how far apart requests on two connections must arrive to be sure of their order.
	// The connections are swept once in this time, so a router that keeps up holds no request.
	OrderGap = 100 * time.Millisecond
	// tick is the most by which the kernel's times are off.
	tick = 20 * time.Millisecond
	// sweepEvery is the time between sweeps while requests are held.
	sweepEvery = 2 * time.Millisecond
	// patience is how long one request may hold up the others. Then it is refused, so that the order still holds.
	patience = 5 * time.Second
)

// A moment is a time since start, which fits in an atomic.
type moment = int64

var start = time.Now()

func now() moment { return moment(time.Since(start)) }

// Listener is a listener for one http.Server.
type Listener struct {
	*net.TCPListener

	// These may be changed until the server serves.
	TLS *tls.Config
	// IdleMemory bounds the bytes that are held for connections which are not at work for a token.
	IdleMemory int64
	// StallTimeout is how long a client may send nothing of a body, or take nothing of an answer.
	StallTimeout time.Duration

	patience time.Duration
	unread   *unread
	crowd    crowd
	twin     *os.File // the same socket, to wait for a connection without taking it
	queue    syscall.RawConn
	conns    sync.Map // of *Conn

	taking  atomic.Bool  // a connection may have left the kernel's queue, and not yet be in conns
	failing atomic.Bool  // the queue cannot be emptied, so nobody waits for it
	joined  atomic.Int64 // when the last connection to be taken was made. Those in the queue are younger
	placed  atomic.Int64 // all the requests that arrived before this moment have their places
	sweepAt atomic.Int64
}

// Listen listens on addr, and sets the hooks of s, which must then serve the Door.
func Listen(ctx context.Context, addr string, s *http.Server) (*Listener, error) {
	var plain net.ListenConfig
	plain.SetMultipathTCP(false) // Go's default where the kernel allows it. Such a socket refuses SO_OOBINLINE
	socket, err := plain.Listen(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	l := socket.(*net.TCPListener)
	twin, err := l.File()
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	unread, err := newUnread()
	if err != nil {
		return nil, errors.Join(err, twin.Close(), l.Close())
	}
	d := &Listener{
		TCPListener:  l,
		IdleMemory:   256 << 20,
		StallTimeout: time.Minute,
		patience:     patience,
		unread:       unread,
		twin:         twin,
	}
	d.queue, _ = twin.SyscallConn() // fails only for nil
	// Or a client could send a byte that is counted and never read, and so hold up all the others.
	_ = d.queue.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_OOBINLINE, 1) })
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	s.Handler = guard(s.Handler)
	s.MaxHeaderBytes = maxHead
	s.DisableGeneralOptionsHandler = true
	s.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, inner(c))
	}
	s.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			inner(c).idle()
		}
	}
	return d, nil
}

// Accept implements net.Listener.
func (d *Listener) Accept() (net.Conn, error) {
	for {
		c, err := d.take()
		if err != nil {
			return nil, err
		} else if c == nil {
			continue
		}
		c.loiter()
		if d.TLS != nil {
			return secure{c}, nil
		}
		return c, nil
	}
}

// take returns nil for a connection that it had to close.
func (d *Listener) take() (*Conn, error) {
	if err := d.queue.Read(func(fd uintptr) bool { return queued(fd) }); err != nil {
		return nil, err
	}
	d.taking.Store(true)
	defer d.taking.Store(false)
	tcp, err := d.AcceptTCP()
	d.failing.Store(err != nil)
	if err != nil {
		return nil, err
	}
	s := &socket{TCPConn: tcp}
	c := &Conn{Conn: s, socket: s, door: d}
	s.conn = c
	if d.TLS != nil {
		c.Conn = tls.Server(s, d.TLS)
	}
	s.asking.Store(true)         // for the handshake
	s.raw, _ = tcp.SyscallConn() // fails only for nil
	_ = s.raw.Control(func(fd uintptr) { s.fd = int32(fd) })
	if d.unread.watch(s.fd) != nil {
		tcp.Close()
		return nil, nil
	}
	d.conns.Store(c, nil)
	info, at := s.info()
	d.joined.Store(before(at, info.Last_data_sent)) // it has sent nothing yet
	return c, nil
}

// Close implements net.Listener.
func (d *Listener) Close() error {
	return errors.Join(d.unread.epoll.Close(), d.twin.Close(), d.TCPListener.Close())
}

// queued reports whether connections wait to be taken from a listening socket.
func queued(fd uintptr) bool {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err != nil || info.Unacked > 0
}

func before(at moment, milliseconds uint32) moment {
	return at - moment(milliseconds)*moment(time.Millisecond)
}
