// Package door says when a request really arrived, and keeps later ones from overtaking it.
//
// Each connection has a goroutine, and on a busy or frozen machine those run late and in any
// order. The kernel knows better: it says how many bytes a connection has received, and when.
// So a request's wait is counted from that time, and it takes its place in its router's order
// only once every request that arrived a Gap before it has one.
package door

import (
	"context"
	"errors"
	"math"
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
	// Gap is how far apart requests on two connections must arrive to be sure of their order.
	// The connections are swept once in this time, so a router that keeps up holds no request.
	Gap = 100 * time.Millisecond
	// tick is the most by which the kernel's times are off.
	tick = 20 * time.Millisecond
	// sweepEvery is the time between sweeps while requests are held.
	sweepEvery = 2 * time.Millisecond
)

// A moment is a time since start, which fits in an atomic.
type moment = int64

var start = time.Now()

func now() moment { return moment(time.Since(start)) }

// Door is a listener for one http.Server.
type Door struct {
	*net.TCPListener
	twin  *os.File // the same socket, to wait for a connection without taking it
	queue syscall.RawConn
	conns sync.Map // of *Conn

	taking  atomic.Bool  // a connection may have left the kernel's queue, and not yet be in conns
	failing atomic.Bool  // the queue cannot be emptied, so nobody waits for it
	joined  atomic.Int64 // when the last connection to be taken was made. Those in the queue are younger
	placed  atomic.Int64 // all the requests that arrived before this moment have their places
	sweepAt atomic.Int64
}

// Open listens on addr, and sets the hooks of s, which must then serve the Door.
func Open(ctx context.Context, addr string, s *http.Server) (*Door, error) {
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
	d := &Door{TCPListener: l, twin: twin}
	d.queue, _ = twin.SyscallConn() // fails only for nil
	// Or a client could send a byte that is counted and never read, and so hold up all the others.
	_ = d.queue.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_OOBINLINE, 1) })
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	s.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) }
	s.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			c.(*Conn).idled.Store(now())
			c.(*Conn).passed.Store(false)
		}
	}
	return d, nil
}

// Accept implements net.Listener.
func (d *Door) Accept() (net.Conn, error) {
	if err := d.queue.Read(func(fd uintptr) bool { return queued(fd) }); err != nil {
		return nil, err
	}
	d.taking.Store(true)
	defer d.taking.Store(false)
	tcp, err := d.AcceptTCP()
	if d.failing.Store(err != nil); err != nil {
		return nil, err
	}
	c := &Conn{TCPConn: tcp, door: d}
	c.raw, _ = tcp.SyscallConn() // fails only for nil
	d.conns.Store(c, nil)
	info, at := c.info()
	d.joined.Store(before(at, info.Last_data_sent)) // it has sent nothing yet
	return c, nil
}

// Close implements net.Listener.
func (d *Door) Close() error { return errors.Join(d.twin.Close(), d.TCPListener.Close()) }

// queued reports whether connections wait to be taken from a listening socket.
func queued(fd uintptr) bool {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err != nil || info.Unacked > 0
}

func before(at moment, milliseconds uint32) moment {
	return at - moment(milliseconds)*moment(time.Millisecond)
}

// sweep moves d.placed up to the oldest request that has no place. It looks
// where a request can be in the order in which it gets there, and so misses none.
func (d *Door) sweep() {
	oldest, due := now(), d.sweepAt.Load()
	if oldest < due || !d.sweepAt.CompareAndSwap(due, math.MaxInt64) {
		return
	}
	// One at a time: among many connections a sweep is slow, and each waiter would start its own.
	defer func() { d.sweepAt.Store(now() + moment(sweepEvery)) }()
	joined, waiting := d.joined.Load(), false
	_ = d.queue.Control(func(fd uintptr) { waiting = queued(fd) }) // a closed door has no queue
	if (waiting || d.taking.Load()) && !d.failing.Load() {
		oldest = min(oldest, joined)
	}
	for key := range d.conns.Range {
		if c := key.(*Conn); !c.passed.Load() {
			if arrived, unseen := c.arrival(); unseen {
				oldest = min(oldest, arrived)
			}
		}
	}
	for placed := d.placed.Load(); placed < oldest && !d.placed.CompareAndSwap(placed, oldest); {
		placed = d.placed.Load()
	}
}
