package listener

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
)

// ErrOvertaken means that a request held up the others for so long that they went ahead. It must not be delivered.
var ErrOvertaken = errors.New("later requests have gone ahead")

// Conn is a client's connection, above any TLS. It holds up later requests from when bytes arrive, until
// the server asks it for more, answers, or calls Pass. So a slow client holds up nobody, but see reserve.go.
type Conn struct {
	net.Conn // It is the socket, or TLS over the socket.
	socket   *socket
	listener *Listener
	number   uint64 // number counts the listener's connections, from 1.

	// passed is set once the current request has its place in the order, or needs none.
	passed atomic.Bool
	// order is undecided, awaiting or overtaken, for the current request.
	order atomic.Int32
	// lastAnswerEnd is the moment at which the last answer ended. A request that was sent earlier counts as arriving then,
	// but see pipeline.go.
	lastAnswerEnd atomic.Int64
	// lastAnswerWrite takes the place of lastAnswerEnd for the order. It is the moment just before that answer's last write.
	lastAnswerWrite atomic.Int64
	// emptyAt is the latest moment at which the connection is known to have had no whole request that lacked its place.
	emptyAt atomic.Int64
	// bodyUnread is set while some of the request's body may be still to come.
	bodyUnread atomic.Bool
	// actor is the one that the current request is for, or nil while that is not known.
	actor atomic.Pointer[actor.ID]
	// reserved is nil unless the router has kept the rest of the current request from coming.
	reserved atomic.Pointer[reservation]
	blocked  blockedTime
	charge   connCharge
	pipeline pipeline

	// bufferEnd is the last byte of the server's latest read buffer. See asksForMore.
	bufferEnd atomic.Pointer[byte]
	// handlerDeadline is set while a handler has set its own deadline for writes.
	handlerDeadline atomic.Bool
	writeCharge     atomic.Pointer[WriteCharge]
	// answerWritten is set if the current answer has begun, and its last write was whole.
	answerWritten atomic.Bool
	// chunksBrokenOff is set once the handler has aborted an answer that has no length.
	chunksBrokenOff atomic.Bool
	resetOnClose    atomic.Bool

	// ahead has the byte that readPlain has taken from TLS before the server asked for it. Only one read runs at a time.
	ahead []byte

	// Only the server's goroutine changes the fields below.

	handled atomic.Bool // The current request has got as far as the handler.
	head    []byte      // It holds what was read before the request got to the handler.
	body    *body       // It is nil if the request has none.
	refused bool        // The listener has answered the request itself.
}

// These are the values of Conn.order. Await and a sweep race to change it from undecided. Once Await has won, the
// request cannot be overtaken.
const (
	undecided int32 = iota
	awaiting
	overtaken
)

type connKey struct{}

// ConnOf returns the connection of a request, whose server must serve a Listener.
func ConnOf(r *http.Request) *Conn { return r.Context().Value(connKey{}).(*Conn) }

// Arrived returns when the newest bytes of the request reached this machine, or a little later.
func (c *Conn) Arrived() time.Time {
	arrived, _ := c.arrival()
	return processStart.Add(time.Duration(min(arrived+moment(kernelTick), now())))
}

// HasHungUp reports whether the client's FIN or reset has reached this machine. A request's context ends only once that has been read.
func (c *Conn) HasHungUp() bool {
	info, _ := c.socket.info()
	return info.State != unix.BPF_TCP_ESTABLISHED
}

// SetActor says which actor the request is for. It then holds up only the requests for that actor, just as it will in the
// router's queue, and is never overtaken. So it may wait for the registry before it takes its place.
func (c *Conn) SetActor(id actor.ID) { c.actor.Store(&id) }

// Await returns once all the requests that arrived an OrderGap before this one have their places, unless they are for other
// actors. The caller then gives this one its place, and calls Pass. The error is ErrOvertaken, or that of ctx.
func (c *Conn) Await(ctx context.Context) error {
	c.order.CompareAndSwap(undecided, awaiting)
	if c.order.Load() == overtaken {
		return ErrOvertaken
	}
	arrived, _ := c.place()
	// Both of the times that are compared may be off by a tick.
	mustBeOrdered := arrived - moment(OrderGap-2*kernelTick)
	behind := func() bool { return c.listener.ordered.Load().until(c.actor.Load()) < mustBeOrdered }
	for behind() && ctx.Err() == nil {
		c.listener.sweep()
		if behind() {
			time.Sleep(sweepEvery)
		}
	}
	return ctx.Err()
}

// Pass says that the request has its place in the order, or needs none. It then holds up no other request.
func (c *Conn) Pass() { c.passed.Store(true) }

// AwaitAcknowledged reports whether the client's machine has acknowledged all that was written, before ctx ended.
func (c *Conn) AwaitAcknowledged(ctx context.Context) bool {
	for began := time.Now(); ctx.Err() == nil; {
		var unacknowledged int
		var failed error
		err := c.socket.raw.Control(func(fd uintptr) { unacknowledged, failed = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
		if err != nil || failed != nil {
			return false
		}
		if unacknowledged == 0 {
			return true
		}
		if info, _ := c.socket.info(); info.State == unix.BPF_TCP_CLOSE {
			return false // It has been reset.
		}
		time.Sleep(max(sweepEvery, time.Since(began)/100)) // A client that stays silent must cost little.
	}
	return false
}

// WriteCharge reserves memory for the time in which a write waits for a slow client. If it returns an error, the write
// waits only for unchargedWriteTimeout, and then fails.
type WriteCharge func() (refund func(), _ error)

const unchargedWriteTimeout = time.Second

// SetWriteCharge sets the charge for the writes of the current answer.
func (c *Conn) SetWriteCharge(t WriteCharge) { c.writeCharge.Store(&t) }

// resetAfterAnswer readies the connection for its next request.
func (c *Conn) resetAfterAnswer() {
	c.head = c.head[:0]
	if cap(c.head) > 4<<10 {
		c.head = nil
	}
	c.body = nil
	c.bodyUnread.Store(false)
	c.handled.Store(false)
	c.handlerDeadline.Store(false)
	c.answerWritten.Store(false)
	c.writeCharge.Store(nil)
	c.lastAnswerEnd.Store(now())
	c.lastAnswerWrite.Store(c.pipeline.noteAnswerEnd())
	c.actor.Store(nil)
	c.reserved.Store(nil)
	c.order.Store(undecided)
	c.passed.Store(false)
	c.markIdle() // This comes last. Otherwise shedding could reset the connection with its answer unsent.
}

// Read implements net.Conn. It keeps a copy of a request's head, for checkFraming.
func (c *Conn) Read(p []byte) (int, error) {
	serverWaiting := c.asksForMore(p)
	c.socket.serverWaiting.Store(serverWaiting)
	n, err := c.readPlain(p)
	if serverWaiting {
		c.pipeline.noteNeeded(c.socket.read.Load())
	}
	if serverWaiting && !c.handled.Load() {
		c.head = append(c.head, p[:n]...)
		if errors.Is(err, os.ErrDeadlineExceeded) && len(c.head) > 0 {
			c.refuse(errSlowHead)
		}
	}
	return n, err
}

// readPlain reads from above any TLS, and shows the pipeline all that has left the socket. TLS may keep some of that back,
// so readPlain takes a byte more, if there is one.
func (c *Conn) readPlain(p []byte) (n int, err error) {
	n = copy(p, c.ahead)
	c.ahead = c.ahead[:len(c.ahead)-n]
	c.socket.withheld = n > 0
	defer func() { c.socket.withheld = false }()
	more, err := c.Conn.Read(p[n:])
	c.pipeline.noteRead(p[n : n+more])
	if n > 0 {
		err = nil // TLS will repeat any real error.
	}
	n += more
	if c.listener.TLS != nil && n > 0 && err == nil {
		c.socket.withheld = true
		c.ahead = append(c.ahead, 0)
		taken, _ := c.Conn.Read(c.ahead)
		c.ahead = c.ahead[:taken]
		c.pipeline.noteRead(c.ahead)
	}
	return n, err
}

// asksForMore tells a read that the server waits for from one with which net/http only watches for the client to leave.
// The watch reads into a one-byte buffer of its own. But a read into the last free byte of the server's main buffer has
// that size too, so the two are told apart by their addresses.
//
// This depends on how net/http happens to read. TestNoClientCanHoldUpAnother checks it.
func (c *Conn) asksForMore(p []byte) bool {
	p = p[:cap(p)]
	if len(p) > 1 {
		c.bufferEnd.Store(&p[len(p)-1])
	}
	return len(p) > 0 && &p[len(p)-1] == c.bufferEnd.Load()
}

// Write implements net.Conn. It replaces an answer that net/http makes by itself with an error in the API's form.
func (c *Conn) Write(p []byte) (int, error) {
	if !c.handled.Load() {
		// No handler has run, so net/http is answering by itself.
		c.refuse(translateRefusal(p))
		return len(p), nil
	}
	return c.write(p)
}

func (c *Conn) write(p []byte) (int, error) {
	if isContinue(p) { // The request has yet to take its place.
		c.reserveIfLate(0)
		c.socket.continuing.Store(true)
		defer c.socket.continuing.Store(false)
	} else {
		c.Pass()
		c.pipeline.noteWrite(c.socket, p, c.bodyUnread.Load())
	}
	if !c.handlerDeadline.Load() {
		_ = c.Conn.SetWriteDeadline(time.Now().Add(c.listener.StallTimeout)) // If this fails, so does Write.
	}
	n, err := c.Conn.Write(p)
	c.answerWritten.Store(err == nil && !isContinue(p))
	return n, err
}

// SetWriteDeadline implements net.Conn. With no deadline, a write fails once the client has taken nothing for
// StallTimeout.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	c.handlerDeadline.Store(!t.IsZero())
	return c.Conn.SetWriteDeadline(t)
}

// CloseWrite lets net/http get a refusal to a client that is still sending.
func (c *Conn) CloseWrite() error {
	c.socket.closing.Store(true)
	if secure, ok := c.Conn.(*tls.Conn); ok {
		_ = secure.CloseWrite() // The client learns of the close below in any case.
	}
	return c.socket.CloseWrite()
}

// noChunk cannot begin a chunk. After "Connection: close", Node 20's fetch takes a plain close or a reset for the end of a chunked body.
const noChunk = "!"

// Close implements net.Conn. It makes sure that no client takes an answer which was broken off for a whole one.
func (c *Conn) Close() error {
	if c.chunksBrokenOff.Swap(false) && c.answerWritten.Load() {
		c.handlerDeadline.Store(false)
		_, _ = c.write([]byte(noChunk)) // If this fails, the client has gone or stalled.
	}
	c.listener.conns.Delete(c)
	c.endCharge()
	c.socket.closing.Store(true)
	if c.resetOnClose.Load() {
		c.socket.Close() // This comes first, so that TLS cannot announce a clean close.
	}
	return c.Conn.Close()
}

// Reset closes the connection in a way that the client cannot take for the end of an answer.
func (c *Conn) Reset() {
	c.chunksBrokenOff.Store(false) // A reset must not wait for a write.
	c.ResetOnClose(true)
	c.Close()
}

// ResetOnClose says whether any close of the connection is a reset, even the one that follows the death of this process.
func (c *Conn) ResetOnClose(on bool) {
	c.resetOnClose.Store(on)
	seconds := -1
	if on {
		seconds = 0
	}
	_ = c.socket.SetLinger(seconds) // This fails only if the connection is closed.
}

// arrival is lastBytes, except that bytes which came before the end of the last answer count as arriving then.
func (c *Conn) arrival() (arrived moment, unseen bool) {
	arrived, unseen = c.lastBytes()
	return max(arrived, c.lastAnswerEnd.Load()), unseen
}

// lastBytes returns when the newest bytes arrived, and whether the server has yet to deal with them.
func (c *Conn) lastBytes() (arrived moment, unseen bool) {
	seen := c.socket.seen.Load()
	info, at := c.socket.info()
	return max(momentBefore(at, info.Last_data_recv), c.lastAnswerWrite.Load()), info.Bytes_received > seen
}
