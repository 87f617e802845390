package network

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	"github.com/torpor-dev/torpor/internal/support/wait"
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

	relay(f.ctx, keptOpen{f.guest}, server)
	server.Close()
	f.guest.CloseWrite()
	<-sending
	f.remote.CloseRead() // This ends the other goroutine, even if the server never closes.
	<-receiving
	f.drain()
	f.awaitGuestClose()
}

// awaitGuestClose keeps the call in use until the guest has closed its side, or for afterEnd, as one that is only copied is.
// Otherwise an actor that is to leave its node would go with the end of the answer unread, and make the call again.
func (f *flow) awaitGuestClose() {
	const pollEvery = 10 * time.Millisecond
	for began := time.Now(); time.Since(began) < afterEnd; {
		state := tcp.EndpointState(f.guest.ep.State())
		guestIsOpen := state == tcp.StateFinWait1 || state == tcp.StateFinWait2
		if !guestIsOpen || wait.Sleep(f.ctx, pollEvery) != nil {
			return
		}
	}
}

func closedByPeer(err error) bool {
	return errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.ENOTCONN)
}

// keptOpen is the guest's connection as a relay has it. Close ends it both ways, and leaves it to the flow to free it.
type keptOpen struct{ *conn }

func (c keptOpen) Close() error {
	c.CloseWrite()
	return c.CloseRead()
}

// pipeConn is a server's connection as a relay has it. It takes only its addresses from the real one, and has no deadlines.
type pipeConn struct {
	net.Conn
	in  *io.PipeReader
	out *io.PipeWriter
}

func (c *pipeConn) Read(p []byte) (int, error)  { return c.in.Read(p) }
func (c *pipeConn) Write(p []byte) (int, error) { return c.out.Write(p) }

func (c *pipeConn) Close() error {
	c.in.Close()
	return c.out.Close()
}

func (*pipeConn) SetDeadline(time.Time) error      { return nil }
func (*pipeConn) SetReadDeadline(time.Time) error  { return nil }
func (*pipeConn) SetWriteDeadline(time.Time) error { return nil }
