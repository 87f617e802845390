package door

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

// ErrOvertaken means that a request held up the others for so long that they went ahead. It must not be delivered.
var ErrOvertaken = errors.New("later requests have gone ahead")

// Conn is a client's connection, above any TLS. It holds up later requests from when bytes arrive, until
// the server asks it for more, writes to it, or calls Pass. So a slow client holds up nobody.
type Conn struct {
	net.Conn // the socket, or TLS over it
	socket   *socket
	door     *Listener

	passed atomic.Bool  // the request in hand has its place, or needs none
	fate   atomic.Int32 // of that request
	idled  atomic.Int64 // when the last answer ended. A request that was sent before then arrives then
	stuck  stuck
	tab    tab

	bufferEnd atomic.Pointer[byte] // of the server's latest buffer
	deadline  atomic.Bool          // a handler has set its own for writes
	toll      atomic.Pointer[WriteCharge]

	// Only the server's goroutine changes these.
	handled atomic.Bool // the request in hand has got as far as the handler
	head    []byte      // what was read until then
	body    *body
	refused bool
}

// Await and a sweep race to settle a request's fate.
const (
	undecided int32 = iota
	awaiting
	overtaken
)

type connKey struct{}

// ConnOf returns the connection of a request, whose server must serve a Door.
func ConnOf(r *http.Request) *Conn { return r.Context().Value(connKey{}).(*Conn) }

// Arrived returns when the newest bytes of the request reached this machine, or a little later.
func (c *Conn) Arrived() time.Time {
	arrived, _ := c.arrival()
	return start.Add(time.Duration(min(arrived+moment(tick), now())))
}

// Await returns once all the requests that arrived a Gap before this one have passed. The error is ErrOvertaken, or ctx's.
func (c *Conn) Await(ctx context.Context) error {
	c.fate.CompareAndSwap(undecided, awaiting)
	if c.fate.Load() == overtaken {
		return ErrOvertaken
	}
	arrived, _ := c.arrival()
	behind := func() bool { return c.door.placed.Load() < arrived-moment(OrderGap-2*tick) }
	for behind() && ctx.Err() == nil {
		c.door.sweep()
		if behind() {
			time.Sleep(sweepEvery)
		}
	}
	return ctx.Err()
}

// Pass says that the request has its place, or needs none.
func (c *Conn) Pass() { c.passed.Store(true) }

// A Toll is paid while a write waits for the client. If it cannot be, the write waits only for unpaid.
type WriteCharge func() (refund func(), _ error)

const unpaid = time.Second

// SetWriteCharge holds until the end of the answer.
func (c *Conn) SetWriteCharge(t WriteCharge) { c.toll.Store(&t) }

// idle follows an answer.
func (c *Conn) idle() {
	c.head = c.head[:0]
	if cap(c.head) > 4<<10 {
		c.head = nil
	}
	c.body = nil
	c.handled.Store(false)
	c.deadline.Store(false)
	c.toll.Store(nil)
	c.idled.Store(now())
	c.fate.Store(undecided)
	c.passed.Store(false)
	c.loiter() // last, or to make room could reset it, with its answer unsent
}

func (c *Conn) Read(p []byte) (int, error) {
	asking := c.asksForMore(p)
	c.socket.asking.Store(asking)
	n, err := c.Conn.Read(p)
	if asking && !c.handled.Load() {
		c.head = append(c.head, p[:n]...)
		if errors.Is(err, os.ErrDeadlineExceeded) && len(c.head) > 0 {
			c.refuse(errSlowHead)
		}
	}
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
	if !c.handled.Load() { // net/http is answering by itself
		c.refuse(ownWords(p))
		return len(p), nil
	}
	return c.write(p)
}

func (c *Conn) write(p []byte) (int, error) {
	c.Pass()
	if !c.deadline.Load() {
		_ = c.Conn.SetWriteDeadline(time.Now().Add(c.door.StallTimeout)) // or Write fails too
	}
	return c.Conn.Write(p)
}

// SetWriteDeadline implements net.Conn. With no deadline, a write fails once the client has taken nothing for the door's Stall.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	c.deadline.Store(!t.IsZero())
	return c.Conn.SetWriteDeadline(t)
}

// CloseWrite lets net/http get a refusal to a client that is still sending.
func (c *Conn) CloseWrite() error {
	if secure, ok := c.Conn.(*tls.Conn); ok {
		c.socket.closing.Store(true)
		_ = secure.CloseWrite() // the client learns of it below in any case
	}
	return c.socket.CloseWrite()
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.door.conns.Delete(c)
	c.leave()
	c.socket.closing.Store(true)
	return c.Conn.Close()
}

// Reset closes the connection in a way that the client cannot take for the end of an answer.
func (c *Conn) Reset() {
	_ = c.socket.SetLinger(0)
	c.socket.Close() // before TLS can say goodbye
	c.Close()
}

// arrival returns when the newest bytes arrived, and whether the server has yet to deal with them.
func (c *Conn) arrival() (arrived moment, unseen bool) {
	seen := c.socket.seen.Load()
	info, at := c.socket.info()
	return max(before(at, info.Last_data_recv), c.idled.Load()), info.Bytes_received > seen
}
