package network

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// This file tells which of a guest's outbound connections are in use, and can hold back its next call.
// usage.go and reading.go judge each connection.

const (
	// A write of requestBytes or more, after the server has spoken, begins a new call. HTTP/2's acknowledgements are smaller.
	requestBytes = 128
	// In a connection's first second, such a write is likely to be part of a handshake.
	handshakeTime = time.Second
)

// calls is what a Network knows of its guest's outbound calls.
type calls struct {
	changed chan struct{} // changed gets a value when the result of Outbound or HeldCalls may have changed.

	mu           sync.Mutex
	open         map[*call]struct{}
	lastAnswered time.Time
	// endedUnreadAt is the latest unreadAt of the calls that have ended. The guest's kernel may still hold their answers.
	endedUnreadAt time.Time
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
	usage  usage
	// answered is set if the server has spoken since the guest last began a call.
	answered bool
	held     bool
	// unreadAt is when the server last spoke. It is zero if the guest has since shown that it wants no more.
	unreadAt time.Time
	// guestEnded is set once the guest has closed its side, or reset the connection.
	guestEnded bool
	// readingUntil is when a guest that reads no more of a download is taken to have stopped. It is set only while followReading runs.
	readingUntil time.Time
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
		if idleAt := call.idleAtLocked(); nextIdle.IsZero() || idleAt.Before(nextIdle) {
			nextIdle = idleAt
		}
	}
	if nextIdle.IsZero() {
		c.expiry.Stop()
	} else {
		c.expiry.Reset(nextIdle.Sub(now))
	}
	return inUse, c.changed
}

// LastAnswered returns when a server last sent anything on an outbound connection, or zero.
func (nw *Network) LastAnswered() time.Time {
	nw.calls.mu.Lock()
	defer nw.calls.mu.Unlock()
	return nw.calls.lastAnswered
}

// LastUnread returns when the latest answer came that the guest may have yet to read, or zero. The node follows only the reading
// of a download, so that is any answer after which the guest has not closed its connection.
func (nw *Network) LastUnread() time.Time {
	c := nw.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.endedUnreadAt
	for call := range c.open {
		if call.unreadAt.After(last) {
			last = call.unreadAt
		}
	}
	return last
}

// HoldCalls has new calls wait before any of their bytes leave, or lets them go on. A call that waits is not in use.
// A new call is a new connection, or a new request on a connection whose server has answered.
func (nw *Network) HoldCalls(hold bool) {
	c := nw.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.notify()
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
	call.usage.last = call.opened
	c.notify()
	return call
}

func (c *call) end() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	delete(c.all.open, c)
	if c.unreadAt.After(c.all.endedUnreadAt) {
		c.all.endedUnreadAt = c.unreadAt
	}
	c.all.notify()
}

func (c *call) inUseLocked(now time.Time) bool {
	return c.ctx.Err() == nil && !c.held && now.Before(c.idleAtLocked())
}

func (c *call) idleAtLocked() time.Time {
	at := c.usage.idleAt(c.all.released != nil)
	if c.readingUntil.After(at) {
		return c.readingUntil
	}
	return at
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

// changeLocked makes a change to the connection's usage.
// It has Outbound asked again, unless the timer that Outbound has set will still do.
func (c *call) changeLocked(change func(now time.Time)) {
	now := time.Now()
	before := c.idleAtLocked()
	change(now)
	if !now.Before(before) || c.idleAtLocked().Before(before) {
		c.all.notify()
	}
}

// sent notes bytes from the guest. If they begin a new call, it waits while those are held back.
// It returns an error if the bytes must not leave, because the connection has ended.
func (c *call) sent(data []byte) error {
	if isTLSAlert(data) {
		return nil
	}
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	if len(data) >= requestBytes || c.usage.answer.ended {
		if c.answered && time.Since(c.opened) > handshakeTime {
			c.awaitReleaseLocked()
		}
		c.answered = false
	}
	c.changeLocked(func(now time.Time) { c.usage.sent(data, now) })
	return c.ctx.Err()
}

// got notes bytes from the server.
func (c *call) got(data []byte) {
	if isTLSAlert(data) {
		return
	}
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.answered = true
	c.changeLocked(func(now time.Time) { c.usage.got(data, now) })
	c.all.lastAnswered = c.usage.last
	c.unreadAt = c.usage.last
}

// readEnded notes why a read from the guest has ended. If the guest ended it, then the guest has finished with what came before.
func (c *call) readEnded(err error) {
	if netErr, ok := errors.AsType[net.Error](err); ok && netErr.Timeout() {
		return
	}
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	if c.guestEnded || c.ctx.Err() != nil {
		return
	}
	c.guestEnded = true
	c.unreadAt = time.Time{}
	c.all.notify()
}

// guestClosed notes that the guest has no more to say. It may still wait for an answer.
func (c *call) guestClosed() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.changeLocked(func(time.Time) { c.usage.guestClosed = true })
}

// serverClosed notes that the server has no more to say.
func (c *call) serverClosed() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.changeLocked(func(now time.Time) {
		if c.inUseLocked(now) { // The guest may be waiting for just that.
			c.usage.last = now
		}
		c.usage.serverClosed = true
	})
}

// Connections returns how many outbound connections are open, whether or not they are in use.
func (nw *Network) Connections() int {
	nw.calls.mu.Lock()
	defer nw.calls.mu.Unlock()
	return len(nw.calls.open)
}
