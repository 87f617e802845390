package network

import (
	"net/netip"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// Over a megabyte can wait for the guest in the buffers of one connection, and TCP does not show the guest taking that.
// So this file asks the guest's own kernel how much it has read, and keeps a guest awake that is working through a download.
//
// The sentry of an older sandbox build drops at a restore what its guest has not read. Such a guest is followed through every answer,
// and its connection stays in use until it has read that, however long it takes.

// These values are judgements.
const (
	// Once a server has sent downloadBytes, its connection stays in use while the guest is still reading them.
	downloadBytes = 16 << 10
	// afterRead is how long the guest may then go without reading.
	afterRead = 15 * time.Second
	// lookEvery is how often it is looked at. That begins only when the connection would otherwise soon be idle.
	lookEvery = time.Second
)

// Connection names a TCP connection as the guest knows it.
type Connection struct {
	Port uint16
	Peer netip.AddrPort
}

// Kernel is what a Network asks of its guest's kernel. gvisor.Sandbox describes the methods.
type Kernel interface {
	BytesRead(Connection) (read int64, ok bool)
	KeepsUnread() bool
	AllArrived([]Connection)
}

// SetKernel gives the Network its guest's kernel. Without one, the guest is taken to read at once all that it acknowledges.
func (nw *Network) SetKernel(k Kernel) { nw.kernel.Store(&k) }

// Reading returns a count that rises while the guest reads, and whether bytes are still on their way to it.
// They have arrived once a checkpoint would hold them or, with untilRead, once the guest has read them.
func (c *conn) Reading(untilRead bool) (read int64, more bool) {
	more = c.undelivered()
	kernel := c.network.kernel.Load()
	if kernel == nil || !more && !untilRead && (*kernel).KeepsUnread() {
		return 0, more
	}
	read, ok := (*kernel).BytesRead(c.id)
	return read, more || ok && read < c.written.Load()
}

// noteWrite comes before data is written to the guest.
func (c *conn) noteWrite(data []byte) {
	written := c.written.Add(int64(len(data)))
	kernel := c.network.kernel.Load()
	if c.call == nil || kernel == nil || isTLSAlert(data) {
		return
	}
	keeps := (*kernel).KeepsUnread()
	if keeps && written < downloadBytes {
		return
	}
	c.call.all.mu.Lock()
	defer c.call.all.mu.Unlock()
	if c.call.readingUntil.IsZero() {
		go c.followReading(*kernel)
	}
	c.call.dropsUnread = !keeps
	c.call.answerEnd = written
	c.call.guestEnded = false
	c.call.noteProgressLocked(time.Now())
}

// followReading keeps an outbound connection in use, until the guest has read all that has come or has stopped reading.
func (c *conn) followReading(kernel Kernel) {
	var last int64
	for wait.Sleep(c.network.ctx, lookEvery) == nil {
		open, soonIdle := c.call.outlook()
		if !open {
			return
		}
		if !soonIdle {
			continue
		}
		read, known := kernel.BytesRead(c.id)
		if !c.call.noteReading(known, read != last, c.call.hasUnread(read)) {
			return
		}
		last = read
	}
}

// outlook reports whether the call still counts, and whether its bytes alone would have it idle before the look after this one.
func (c *call) outlook() (open, soonIdle bool) {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	_, open = c.all.open[c]
	return open, c.ended || time.Until(c.usage.idleAt(c.all.released != nil)) <= lookEvery
}

// noteReading takes the result of a look, and reports whether there is to be another.
func (c *call) noteReading(known, moved, more bool) (again bool) {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	if !known { // The oldest builds cannot say, and only the guest's close shows that it has finished.
		moved = false
		more = c.dropsUnread && !c.guestEnded
	}
	c.changeLocked(func(now time.Time) {
		switch {
		case now.Sub(c.usage.last) < lookEvery: // More may have come since the look.
		case more && (moved || c.dropsUnread):
			c.noteProgressLocked(now)
		case !more || now.After(c.readingUntil):
			c.readingUntil = time.Time{}
		}
	})
	if c.ended && c.readingUntil.IsZero() {
		delete(c.all.open, c)
	}
	return !c.readingUntil.IsZero()
}

func (c *call) noteProgressLocked(now time.Time) {
	c.readingUntil = now.Add(afterRead)
	if c.dropsUnread { // Each look renews this, and the margin is for a look that is late.
		c.readingUntil = now.Add(afterAnswer)
	}
}

// hasUnread reports whether a guest that has read so many bytes has yet to read some of its answer.
func (c *call) hasUnread(read int64) bool {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	return read < c.answerEnd
}

// Unread returns how many connections have bytes that the guest is seen not to have read, and that its sandbox build would drop in a sleep.
func (nw *Network) Unread() (count int) {
	var followed []*call
	nw.calls.mu.Lock()
	for call := range nw.calls.open {
		if call.dropsUnread && !call.readingUntil.IsZero() {
			followed = append(followed, call)
		}
	}
	nw.calls.mu.Unlock()
	for _, call := range followed {
		if read, known := (*nw.kernel.Load()).BytesRead(call.guest.id); known && call.hasUnread(read) {
			count++
		}
	}
	return count
}

// awaitsReader reports whether a sleep might still lose an answer that has been delivered.
func (c *call) awaitsReader() bool {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	return c.dropsUnread && !c.readingUntil.IsZero()
}
