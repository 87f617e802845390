package network

import (
	"net/netip"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// Over a megabyte can wait for the guest in the buffers of one connection, and TCP does not show the guest taking that.
// So this file asks the guest's own kernel how much it has read.

// These values are judgements.
const (
	// Once a server has sent downloadBytes, its connection stays in use while the guest is still reading them.
	downloadBytes = 16 << 10
	// afterRead is how long the guest may then go without reading.
	afterRead = 15 * time.Second
	// lookEvery is how often it is looked at. That begins only when the connection would otherwise soon be idle.
	lookEvery = afterEnd / 2
)

// ReadMeter returns how many bytes the guest has read from its connection between a port of its own and a peer.
// It returns false if the guest has no such connection, or cannot be asked.
type ReadMeter func(port uint16, peer netip.AddrPort) (read int64, ok bool)

// SetReadMeter gives the Network its meter. Without one, the guest is taken to read all that is written to it at once.
func (nw *Network) SetReadMeter(meter ReadMeter) { nw.meter.Store(&meter) }

// Reading returns how many bytes the guest has read, and whether more are waiting for it.
func (c *conn) Reading() (read int64, more bool) {
	meter := c.meter.Load()
	if meter == nil {
		return 0, false
	}
	read, ok := (*meter)(c.guestPort, c.peer)
	return read, ok && read < c.written.Load()
}

// noteWrite comes before n bytes are written to the guest.
func (c *conn) noteWrite(n int) {
	written := c.written.Add(int64(n))
	if c.call == nil || written < downloadBytes || c.meter.Load() == nil {
		return
	}
	c.call.all.mu.Lock()
	defer c.call.all.mu.Unlock()
	if c.call.readingUntil.IsZero() {
		go c.followReading()
	}
	c.call.readingUntil = time.Now().Add(afterRead)
}

// followReading keeps an outbound connection in use, until the guest has read all that has come or has stopped reading.
func (c *conn) followReading() {
	var last int64
	for wait.Sleep(c.call.ctx, lookEvery) == nil {
		if !c.call.soonIdle() {
			continue
		}
		read, more := c.Reading()
		if !c.noteReading(read != last, more) {
			return
		}
		last = read
	}
}

// soonIdle reports whether the connection's bytes alone would have it idle before the look after this one.
func (c *call) soonIdle() bool {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	return time.Until(c.usage.idleAt(c.all.released != nil)) <= lookEvery
}

// noteReading takes the result of a look, and reports whether there is to be another.
func (c *conn) noteReading(moved, more bool) (again bool) {
	call := c.call
	call.all.mu.Lock()
	defer call.all.mu.Unlock()
	call.changeLocked(func(now time.Time) {
		switch {
		case now.Sub(call.usage.last) < lookEvery: // More may have come since the look.
		case more && moved:
			call.readingUntil = now.Add(afterRead)
		case !more || now.After(call.readingUntil):
			call.readingUntil = time.Time{}
		}
	})
	return !call.readingUntil.IsZero()
}
