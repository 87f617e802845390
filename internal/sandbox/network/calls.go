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
	arrived      bool // arrived is the result of ArrivedSinceCut.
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
	guest    *conn // guest is nil until the connection is made.
	// awaitsAck is set from when something of an answer is written, until it is seen to have been delivered.
	awaitsAck bool

	// These are for followReading.
	// readingUntil is when a guest that reads no more is taken to have stopped. It is set only while followReading runs.
	readingUntil time.Time
	// dropsUnread is set on an older sandbox build. The call then counts until its answer is read, even once ended is set.
	dropsUnread, ended bool
	// answerEnd counts the bytes that have been written to the guest, but for any TLS alert at their end. No guest need read that.
	answerEnd int64
	// guestEnded is set if the guest has closed its side, or reset the connection, since the server last spoke.
	guestEnded bool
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

// Outbound returns how many connections are in use, and a channel that gets a value when that may have changed.
// Those are the guest's own, and any of Dial's that have been closed with bytes undelivered.
func (nw *Network) Outbound() (inUse int, changed <-chan struct{}) {
	inUse = nw.undeliveredRequests()
	c := nw.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	var nextIdle time.Time
	if inUse > 0 {
		nextIdle = now.Add(lookEvery)
	}
	for call := range c.open {
		until := call.inUseUntilLocked(now)
		if !until.After(now) {
			continue
		}
		inUse++
		if nextIdle.IsZero() || until.Before(nextIdle) {
			nextIdle = until
		}
	}
	if nextIdle.IsZero() {
		c.expiry.Stop()
	} else {
		c.expiry.Reset(nextIdle.Sub(now))
	}
	return inUse, c.changed
}

// Unfinished returns how many connections may be in the middle of an answer, whether or not they have been silent for too long.
func (nw *Network) Unfinished() (count int) {
	nw.calls.mu.Lock()
	defer nw.calls.mu.Unlock()
	for call := range nw.calls.open {
		if call.ctx.Err() == nil && !call.ended && call.usage.mayBeUnfinished() {
			count++
		}
	}
	return count
}

// Awaited returns how many connections are seen to be in the middle of a call, which the guest would make again after a reset.
func (nw *Network) Awaited() (count int) {
	nw.calls.mu.Lock()
	defer nw.calls.mu.Unlock()
	for call := range nw.calls.open {
		if call.ctx.Err() == nil && !call.held && call.usage.isInCall(call.answered, time.Now()) {
			count++
		}
	}
	return count
}

// LastAnswered returns when a server last sent anything on an outbound connection, or zero.
func (nw *Network) LastAnswered() time.Time {
	nw.calls.mu.Lock()
	defer nw.calls.mu.Unlock()
	return nw.calls.lastAnswered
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

// attach notes that the connection has been made.
func (c *call) attach(guest *conn) {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.guest = guest
	guest.call = c
}

func (c *call) end() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.ended = true
	if !c.dropsUnread || c.readingUntil.IsZero() {
		delete(c.all.open, c)
	}
	c.all.notify()
}

// forgetAll follows the reset of every connection, and ends the wait for the guest to read from them.
func (c *calls) forgetAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.open)
}

// inUseUntilLocked returns until when the connection is in use, or when to ask again if it waits only for an acknowledgement.
func (c *call) inUseUntilLocked(now time.Time) time.Time {
	if c.awaitsAck && !c.guest.undelivered() {
		c.awaitsAck = false
		c.all.noteArrivalLocked()
	}
	until := c.idleAtLocked()
	if c.awaitsAck && !until.After(now) {
		return now.Add(min(max(now.Sub(c.usage.last), time.Millisecond), lookEvery))
	}
	return until
}

// idleAtLocked returns when a connection whose bytes have been delivered stops being in use.
func (c *call) idleAtLocked() (at time.Time) {
	hurried := c.all.released != nil
	if c.ctx.Err() == nil && !c.held && !c.ended {
		at = c.usage.idleAt(hurried)
	}
	readsOnElsewhere := hurried && !c.dropsUnread
	if c.readingUntil.After(at) && !readsOnElsewhere {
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
	c.noteAnswerLocked()
}

// noteAnswerLocked notes that the guest is being sent something that it has been waiting for.
func (c *call) noteAnswerLocked() {
	c.awaitsAck = true
	c.all.lastAnswered = c.usage.last
	c.all.noteArrivalLocked()
}

// readEnded notes why a read from the guest has ended. If the guest ended it, then the guest has finished with what came before.
func (c *call) readEnded(err error) {
	if netErr, ok := errors.AsType[net.Error](err); ok && netErr.Timeout() {
		return
	}
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	if c.ctx.Err() == nil { // Otherwise the node has reset the connection.
		c.guestEnded = true
	}
}

// guestClosed notes that the guest has no more to say. It may still wait for an answer.
func (c *call) guestClosed() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.usage.guestClosed = true
	c.all.notify()
}

// serverClosed notes that the server has no more to say.
func (c *call) serverClosed() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.changeLocked(func(now time.Time) {
		if now.Before(c.usage.idleAt(false)) && !c.usage.guestClosed { // The guest may be waiting for just that.
			c.usage.last = now
			c.noteAnswerLocked()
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
