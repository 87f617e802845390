package door

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Conn is a client's connection. It holds up later requests from when bytes arrive, until
// the server asks it for more, writes to it, or calls Pass. So a slow client holds up nobody.
type Conn struct {
	*net.TCPConn
	door *Door
	raw  syscall.RawConn

	read   atomic.Uint64 // bytes
	seen   atomic.Uint64 // how many had been read when the server last asked for more
	passed atomic.Bool   // the request in hand has its place, or needs none
	idled  atomic.Int64  // when the last answer ended. A request that was sent before then arrives then

	bufferEnd atomic.Pointer[byte] // of the server's latest buffer
}

type connKey struct{}

// Of returns the connection of a request, whose server must serve a Door.
func Of(r *http.Request) *Conn { return r.Context().Value(connKey{}).(*Conn) }

// Arrived returns when the newest bytes of the request reached this machine, or a little later.
func (c *Conn) Arrived() time.Time {
	arrived, _ := c.arrival()
	return start.Add(time.Duration(min(arrived+moment(tick), now())))
}

// Await returns once all the requests that arrived a Gap before this one have passed, or ctx ends.
func (c *Conn) Await(ctx context.Context) {
	arrived, _ := c.arrival()
	behind := func() bool { return c.door.placed.Load() < arrived-moment(Gap-2*tick) }
	for behind() && ctx.Err() == nil {
		if c.door.sweep(); behind() {
			time.Sleep(sweepEvery)
		}
	}
}

// Pass says that the request has its place, or needs none.
func (c *Conn) Pass() { c.passed.Store(true) }

func (c *Conn) Read(p []byte) (int, error) {
	if c.asksForMore(p) {
		c.seen.Store(c.read.Load())
	}
	n, err := c.TCPConn.Read(p)
	c.read.Add(uint64(n))
	return n, err
}

// asksForMore tells a read that the server waits for from one with which net/http only watches for the client
// to leave. That one has a byte of its own. The last byte of a buffer that is nearly full must not pass for it.
func (c *Conn) asksForMore(p []byte) bool {
	p = p[:cap(p)]
	if len(p) > 1 {
		c.bufferEnd.Store(&p[len(p)-1])
	}
	return len(p) > 0 && &p[len(p)-1] == c.bufferEnd.Load()
}

func (c *Conn) Write(p []byte) (int, error) {
	c.Pass()
	return c.TCPConn.Write(p)
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.door.conns.Delete(c)
	return c.TCPConn.Close()
}

// arrival returns when the newest bytes arrived, and whether the server has yet to deal with them.
func (c *Conn) arrival() (arrived moment, unseen bool) {
	seen := c.seen.Load()
	info, at := c.info()
	return max(before(at, info.Last_data_recv), c.idled.Load()), info.Bytes_received > seen
}

// info returns what the kernel knew at some moment. A closed connection has nothing to tell.
func (c *Conn) info() (info unix.TCPInfo, at moment) {
	for {
		at = now()
		_ = c.raw.Control(func(fd uintptr) {
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *got
			}
		})
		if now()-at < moment(tick/4) { // or this thread was kept waiting, and the ages count from who knows when
			return info, at
		}
	}
}
