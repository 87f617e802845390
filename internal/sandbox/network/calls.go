package network

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// This file tells which of a guest's outbound connections are in use, and can hold back its next call.
//
// Under TLS the node cannot see where an answer ends. It sees only who spoke last, how much, and when. To take an idle
// connection for one in use costs some RAM. The opposite mistake breaks a call that the user has paid for, so the times are long.
const (
	// A connection on which the guest spoke last is in use until it is answered. Once the server has sent at least
	// answerBytes, it is in use for afterAnswer from the last byte. A model's p99 for a whole answer is 84 s.
	answerBytes = 2 << 10
	afterAnswer = 2 * time.Minute
	// Less than that may be only TLS session tickets, or the header of an answer that a model is still thinking about.
	// The models' SDKs give up after 10 minutes.
	afterPreamble = 10 * time.Minute
	// afterServerClosed gives the guest time to read the rest, if it does not close its own side.
	afterServerClosed = 5 * time.Second

	// A write of requestBytes or more, after the server has spoken, begins a new call. HTTP/2's acknowledgements are smaller.
	requestBytes = 128
	// In a connection's first second, such a write is likely to be part of a handshake.
	handshakeTime = time.Second
)

// calls is what a Network knows of its guest's outbound calls.
type calls struct {
	changed chan struct{} // changed gets a value when the result of Outbound or HeldCalls may have changed.
	// lastUsed is when a connection was last opened or carried data, in Unix nanoseconds.
	lastUsed atomic.Int64

	mu   sync.Mutex
	open map[*call]struct{}
	// released is nil unless new calls are held back. It is closed when they may go on.
	released chan struct{}
	// expiry fires when the next connection has been silent for too long.
	expiry *time.Timer
}

// call is the use of one outbound connection. calls.mu guards its fields.
type call struct {
	all *calls
	ctx context.Context // ctx ends with the connection.

	opened time.Time
	// idleAt is when the connection stops being in use. It is zero while the guest waits for an answer.
	idleAt time.Time
	// received counts the server's bytes since the guest last spoke.
	received int
	// answered is set if the server has spoken since the guest last began a call.
	answered bool
	held     bool
}

func newCalls() *calls {
	c := &calls{changed: make(chan struct{}, 1), open: map[*call]struct{}{}}
	c.expiry = time.AfterFunc(time.Hour, c.notify)
	c.expiry.Stop()
	return c
}

func (c *calls) notify() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// Outbound returns how many outbound connections are in use, and a channel that gets a value when that may have changed.
func (nw *Network) Outbound() (inUse int, changed <-chan struct{}) {
	c := nw.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	var nextIdle time.Time
	for call := range c.open {
		if !call.inUseLocked(now) {
			continue
		}
		inUse++
		if !call.idleAt.IsZero() && (nextIdle.IsZero() || call.idleAt.Before(nextIdle)) {
			nextIdle = call.idleAt
		}
	}
	if nextIdle.IsZero() {
		c.expiry.Stop()
	} else {
		c.expiry.Reset(nextIdle.Sub(now))
	}
	return inUse, c.changed
}

// LastCalled returns when an outbound connection was last opened or carried data. It is long ago if none has.
func (nw *Network) LastCalled() time.Time { return time.Unix(0, nw.calls.lastUsed.Load()) }

// HoldCalls has new calls wait before any of their bytes leave, or lets them go on. A call that waits is not in use.
// A new call is a new connection, or a new request on a connection whose server has answered.
func (nw *Network) HoldCalls(hold bool) {
	c := nw.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	if hold && c.released == nil {
		c.released = make(chan struct{})
	}
	if !hold && c.released != nil {
		close(c.released)
		c.released = nil
	}
}

// HeldCalls returns how many calls wait because of HoldCalls.
func (nw *Network) HeldCalls() (held int) {
	c := nw.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	for call := range c.open {
		if call.held && call.ctx.Err() == nil {
			held++
		}
	}
	return held
}

// begin notes a new connection, and waits while new calls are held back. The caller must end the call.
func (c *calls) begin(ctx context.Context) *call {
	call := &call{all: c, ctx: ctx}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open[call] = struct{}{}
	call.awaitReleaseLocked()
	call.opened = time.Now()
	c.lastUsed.Store(call.opened.UnixNano())
	c.notify()
	return call
}

func (c *call) end() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	delete(c.all.open, c)
	c.all.notify()
}

func (c *call) inUseLocked(now time.Time) bool {
	return c.ctx.Err() == nil && !c.held && (c.idleAt.IsZero() || now.Before(c.idleAt))
}

// awaitReleaseLocked returns once new calls may go on, or the connection has ended. It lets go of the lock meanwhile.
func (c *call) awaitReleaseLocked() {
	all := c.all
	for all.released != nil && c.ctx.Err() == nil {
		released := all.released
		c.held = true
		all.notify()
		all.mu.Unlock()
		select {
		case <-released:
		case <-c.ctx.Done():
		}
		all.mu.Lock()
		c.held = false
		all.notify()
	}
}

// setIdleAtLocked changes when the connection stops being in use.
// It has Outbound asked again unless the timer that Outbound has set will still do.
func (c *call) setIdleAtLocked(now, idleAt time.Time) {
	sooner := !idleAt.IsZero() && (c.idleAt.IsZero() || idleAt.Before(c.idleAt))
	if sooner || !c.inUseLocked(now) {
		c.all.notify()
	}
	c.idleAt = idleAt
}

// sent notes bytes from the guest. If they begin a new call, it waits while those are held back.
// It returns an error if the bytes must not leave, because the connection has ended.
func (c *call) sent(data []byte) error {
	if isTLSAlert(data) {
		return nil
	}
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	if len(data) >= requestBytes {
		if c.answered && time.Since(c.opened) > handshakeTime {
			c.awaitReleaseLocked()
		}
		c.answered = false
	}
	now := time.Now()
	c.all.lastUsed.Store(now.UnixNano())
	c.received = 0
	c.setIdleAtLocked(now, time.Time{})
	return c.ctx.Err()
}

// got notes bytes from the server.
func (c *call) got(data []byte) {
	if isTLSAlert(data) {
		return
	}
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	now := time.Now()
	c.all.lastUsed.Store(now.UnixNano())
	c.answered = true
	c.received += len(data)
	if c.received < answerBytes {
		c.setIdleAtLocked(now, now.Add(afterPreamble))
	} else {
		c.setIdleAtLocked(now, now.Add(afterAnswer))
	}
}

// halfClosed notes that one side has no more to say. Unless more bytes come, the connection is in use for so long at most.
func (c *call) halfClosed(atMost time.Duration) {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	now := time.Now()
	if latest := now.Add(atMost); c.idleAt.IsZero() || latest.Before(c.idleAt) {
		c.setIdleAtLocked(now, latest)
	}
}

// isTLSAlert reports whether data looks like the record with which TLS closes a connection. The end of an idle one is no use of it.
func isTLSAlert(data []byte) bool {
	const (
		alert, application = 21, 23 // These are types of record. TLS 1.3 sends its alerts as application data.
		tls13AlertBytes    = 24
	)
	isRecord := len(data) > 5 && data[1] == 3 && len(data) == 5+int(data[3])<<8+int(data[4])
	return isRecord && (data[0] == alert || data[0] == application && len(data) == tls13AlertBytes)
}
