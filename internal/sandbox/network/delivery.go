package network

import (
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"
)

// A byte is delivered once the guest's TCP has acknowledged it. Every later checkpoint then holds it until the guest reads it.
// Until then only this node has it, so its connection is in use. If the guest is closed all the same, it finds a reset at its next wake.
// The other end is patch 0040-network, and journal/unread-bytes.md has the reasons.

// maxLingering is how many of the node's own connections may linger, after their close, with a request that the guest does not read.
const maxLingering = 32

// beginWrite has the connection count as undelivered until the returned function is called.
func (c *conn) beginWrite() (end func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writers++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.writers--
	}
}

// undelivered reports whether the guest has yet to acknowledge something that it has been sent.
func (c *conn) undelivered() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writers > 0 || c.endIsUndelivered() {
		return true
	}
	// The stack does not say how much it holds, but a buffer of one byte has room only if it is empty. Each Write sets the size anew.
	c.ep.SocketOptions().SetSendBufferSize(1, false)
	return c.ep.Readiness(waiter.WritableEvents)&waiter.WritableEvents == 0
}

// endIsUndelivered reports whether our side has been closed, and the guest has yet to acknowledge that.
func (c *conn) endIsUndelivered() bool {
	state := tcp.EndpointState(c.ep.State())
	return state == tcp.StateFinWait1 || state == tcp.StateClosing || state == tcp.StateLastAck
}

// NoteWhole says that nothing more will be written on a connection from Dial, although it stays open.
func (c *conn) NoteWhole() {
	nw := c.network
	nw.mu.Lock()
	defer nw.mu.Unlock()
	if !c.closed.Load() {
		nw.whole[c] = struct{}{}
	}
}

// Reuse reports whether a connection from Dial is open, with nothing to read or to deliver. If so, it is ready for another request.
func (c *conn) Reuse() bool {
	nw := c.network
	open := tcp.EndpointState(c.ep.State()) == tcp.StateEstablished
	if !open || c.ep.Readiness(waiter.ReadableEvents) != 0 || c.undelivered() {
		return false
	}
	nw.link.arrivals.restart(c.arrivals, c.read.Swap(0))
	nw.mu.Lock()
	defer nw.mu.Unlock()
	delete(nw.whole, c)
	return true
}

// closeDialled closes a connection from Dial. If too many such connections still hold data, it aborts the oldest.
func (nw *Network) closeDialled(c *conn) error {
	if c.arrivals != nil {
		nw.link.arrivals.forget(c.arrivals)
	}
	nw.mu.Lock()
	defer nw.mu.Unlock()
	c.closedEarly = c.undelivered()
	err := c.TCPConn.Close()
	delete(nw.whole, c)
	nw.lingering = slices.DeleteFunc(nw.lingering, func(old *conn) bool { return !old.endIsUndelivered() })
	if len(nw.lingering) == maxLingering {
		nw.lingering[0].Abort()
		nw.lingering = slices.Delete(nw.lingering, 0, 1)
	}
	nw.lingering = append(nw.lingering, c)
	if c.closedEarly {
		nw.calls.notify()
	}
	return err
}

// undeliveredRequests counts the connections from Dial that have been closed, and still hold bytes for the guest.
func (nw *Network) undeliveredRequests() (count int) {
	nw.mu.Lock()
	defer nw.mu.Unlock()
	for _, c := range nw.lingering {
		if c.closedEarly && c.endIsUndelivered() {
			count++
		}
	}
	return count
}

// BeforeCut tells the guest's kernel which requests it has whole. After a restore those end cleanly, and the others with a reset.
func (nw *Network) BeforeCut() {
	nw.calls.mu.Lock()
	nw.calls.arrived = false
	nw.calls.mu.Unlock()
	if kernel, whole := nw.kernel.Load(), nw.wholeRequests(); kernel != nil && len(whole) > 0 {
		(*kernel).AllArrived(whole)
	}
}

func (nw *Network) wholeRequests() (whole []Connection) {
	nw.mu.Lock()
	defer nw.mu.Unlock()
	for c := range nw.whole {
		// The state is read last, since a connection that has been aborted holds nothing either.
		if !c.undelivered() && tcp.EndpointState(c.ep.State()) != tcp.StateError {
			whole = append(whole, c.id)
		}
	}
	for _, c := range nw.lingering {
		if !c.closedEarly && c.endIsUndelivered() { // Only our FIN is on its way.
			whole = append(whole, c.id)
		}
	}
	return whole
}

// ArrivedSinceCut reports whether a server has sent the guest anything that the last cut may lack.
// The channel of Outbound gets a value when that becomes so.
func (nw *Network) ArrivedSinceCut() bool {
	nw.calls.mu.Lock()
	defer nw.calls.mu.Unlock()
	return nw.calls.arrived
}

func (c *calls) noteArrivalLocked() {
	if !c.arrived {
		c.arrived = true
		c.notify()
	}
}
