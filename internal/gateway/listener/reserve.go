package listener

import (
	"bytes"
	"sync/atomic"
	"time"
)

// A request takes its place in the order by the time of its last byte. But a router that is frozen or starved can
// itself keep that byte from coming: its socket is full, or it has not said "100 Continue". Such a request gets a
// reservation, and counts from when its client had to stop. Later requests then wait for the rest of it.
//
// A client may be able to make the router a little late with its own request, as by calling a sandbox that is paused.
// So the wait is in proportion to how late the router was, and a short delay never becomes a long one for everybody.

// These values are judgements.
const (
	// fullSocket is how many unread bytes may have closed a socket's window. Linux begins with four times as much.
	fullSocket = 16 << 10
	// lateRead is how long the router must have left a client waiting. No other request can get ahead in less.
	lateRead = OrderGap - 2*kernelTick
	// maxReserved is how long later requests wait in all for the client of a request that has a reservation.
	maxReserved = time.Second
	// reserveFactor also bounds that wait, as a multiple of the time for which the router left the client waiting.
	reserveFactor = 4
)

// reservation is a request's place in the order, from before all of it had come.
type reservation struct {
	arrived moment
	// late is the longest time for which the router has left the client waiting.
	late atomic.Int64
	// waited is how long sweeps have seen the server wait for the client. Only sweeps touch it.
	waited  time.Duration
	expired atomic.Bool
}

// reserveIfLate gives the request a reservation, if the router has left it waiting with at least minUnread bytes unread.
// It must come before the read or the write that lets the client go on.
func (c *Conn) reserveIfLate(minUnread uint64) {
	r := c.reserved.Load()
	if c.passed.Load() || r != nil && r.expired.Load() {
		return
	}
	info, at := c.socket.info()
	arrived := max(momentBefore(at, info.Last_data_recv), c.lastAnswerEnd.Load())
	if info.Bytes_received < c.socket.read.Load()+minUnread || at-arrived < moment(lateRead) {
		return
	}
	if r == nil {
		r = &reservation{arrived: arrived}
	}
	r.late.Store(max(r.late.Load(), at-arrived))
	c.reserved.Store(r)
}

// reservation returns the request's reservation, or nil if it has none in force.
func (c *Conn) reservation() *reservation {
	if r := c.reserved.Load(); r != nil && !r.expired.Load() {
		return r
	}
	return nil
}

// place is arrival for the sake of the order.
func (c *Conn) place() (arrived moment, unseen bool) {
	arrived, unseen = c.lastBytes() // This comes first, since a reservation is made before the time of arrival moves.
	if r := c.reservation(); r != nil {
		arrived = r.arrived
	}
	return arrived, unseen
}

// awaitsRest is asked by a sweep, about a request whose bytes have all been dealt with. It reports whether later
// requests still wait for that one, and if so when it counts as having arrived. elapsed is the time since the last sweep.
func (c *Conn) awaitsRest(elapsed time.Duration) (arrived moment, waits bool) {
	r := c.reservation()
	if r == nil {
		return 0, false
	}
	r.waited += elapsed
	limit := min(c.listener.maxReserved, time.Duration(c.listener.reserveFactor*r.late.Load()))
	if r.waited >= limit || !c.handled.Load() { // Anybody can send half of a large head.
		r.expired.Store(true)
		return 0, false
	}
	return r.arrived, true
}

// isContinue reports whether p is the interim answer by which net/http asks for a body.
func isContinue(p []byte) bool { return bytes.HasPrefix(p, []byte("HTTP/1.1 100 ")) }
