package network

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// An Interceptor chooses outbound connections that the node is to take part in, and not only copy.
// It opens no way out: a connection gets here only once the Policy has allowed it, and the server has accepted it.
type Interceptor interface {
	// Covers reports whether connections to a name are intercepted, on any port.
	Covers(name string) bool
	// Relay returns what serves a connection to a name or an address, or nil if the connection is to be left alone.
	Relay(host string, port uint16) Relay
}

// A Relay stands between the guest and a server, and returns when it has finished with both. What it writes
// to server passes the gate, as the guest's own bytes would. Both connections fail once ctx ends.
type Relay func(ctx context.Context, guest, server net.Conn)

// Intercept sets the policy's interceptor.
//
// Preconditions: no Network has the policy yet.
func (p *Policy) Intercept(i Interceptor) { p.interceptor = i }

// relayFor returns nil unless connections to t are intercepted.
func (p *Policy) relayFor(t target) Relay {
	if p.interceptor == nil {
		return nil
	}
	return p.interceptor.Relay(canonical(t.host), t.port)
}

// intercepts reports whether connections to a name may be intercepted. Such a name needs a made-up address,
// because a real one would not tell the node which name the guest wants.
func (p *Policy) intercepts(name string) bool {
	return p.interceptor != nil && p.interceptor.Covers(name)
}

// copyThrough is copyBothWays with a relay in the middle:
//
//	guest <-> relay -> pipe -> f.send and the gate -> remote
//	          relay <- pipe <------------------------ remote
func (f *flow) copyThrough(relay Relay) {
	toSend, fromRelay := io.Pipe()
	toRelay, received := io.Pipe()
	server := &pipeConn{Conn: f.remote, in: toRelay, out: fromRelay}
	defer context.AfterFunc(f.ctx, func() {
		toSend.Close()
		received.CloseWithError(net.ErrClosed)
	})()

	receiving := make(chan struct{})
	go func() {
		defer close(receiving)
		_, err := io.Copy(received, f.input())
		received.CloseWithError(err)
	}()
	sending := make(chan struct{})
	go func() {
		defer close(sending)
		err := f.send(toSend)
		toSend.CloseWithError(err)
		// A server may close before it has read everything, and the guest must still get what that server has answered.
		if err != nil && !closedByPeer(err) {
			f.reset()
		}
	}()

	guest := &keptOpen{conn: f.guest}
	relay(f.ctx, guest, server)
	server.Close()
	guest.Close()
	<-sending
	f.remote.CloseRead() // This ends the other goroutine, even if the server never closes.
	<-receiving
	f.awaitGuestClose()
	f.drain()
}

// awaitGuestClose drops what the guest still sends, until it has closed its side or for lingerFor.
// A reset would fail an upload before the guest had looked at the answer that refuses it.
func (f *flow) awaitGuestClose() {
	const lingerFor = 2 * time.Second // This is a judgement.
	f.guest.SetReadDeadline(time.Now().Add(lingerFor))
	_, err := io.Copy(io.Discard, f.guest.TCPConn)
	if err != nil && f.guest.call.awaitsReader() { // Only the guest's close may show that it has read its answer.
		f.guest.SetReadDeadline(time.Now().Add(afterAnswer))
		_, err = io.Copy(io.Discard, f.guest.TCPConn)
	}
	f.guest.call.readEnded(err)
	f.guest.CloseRead()
}

func closedByPeer(err error) bool {
	return errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.ENOTCONN)
}

// keptOpen is the guest's connection as a relay has it. Close ends it for the relay, and leaves it to the flow to read on and free it.
type keptOpen struct {
	*conn

	mu       sync.Mutex
	finished bool
}

func (c *keptOpen) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.finished {
		return nil
	}
	c.finished = true
	c.conn.SetReadDeadline(time.Unix(1, 0)) // This ends a read that is in progress.
	return c.CloseWrite()
}

func (c *keptOpen) Read(p []byte) (int, error) {
	c.mu.Lock()
	finished := c.finished
	c.mu.Unlock()
	if finished {
		return 0, io.EOF
	}
	return c.conn.Read(p)
}

func (c *keptOpen) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.finished {
		return net.ErrClosed
	}
	return c.conn.SetReadDeadline(t)
}

func (c *keptOpen) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

// pipeConn is a server's connection as a relay has it. It takes only its addresses from the real one, and has no deadlines.
type pipeConn struct {
	net.Conn
	in  *io.PipeReader
	out *io.PipeWriter
}

func (c *pipeConn) Read(p []byte) (int, error)  { return c.in.Read(p) }
func (c *pipeConn) Write(p []byte) (int, error) { return c.out.Write(p) }

func (c *pipeConn) CloseWrite() error { return c.out.Close() }

// Abort resets the flow, once what has been written has passed the gate.
func (c *pipeConn) Abort() { c.out.CloseWithError(net.ErrClosed) }

func (c *pipeConn) Close() error {
	c.in.Close()
	return c.out.Close()
}

func (*pipeConn) SetDeadline(time.Time) error      { return nil }
func (*pipeConn) SetReadDeadline(time.Time) error  { return nil }
func (*pipeConn) SetWriteDeadline(time.Time) error { return nil }
