package headerproxy

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

// A guest that has closed its side may still wait for its answer, or may have given the call up. net/http takes both for a hang-up.
// The session passes the close on, and so lets the server decide, as it would without the proxy.

// plainConn hides from net/http that a connection is TLS, whose handshake is over and whose protocol is HTTP/1.
type plainConn struct {
	net.Conn
	// closedItsSide is set once the guest has ended its bytes cleanly.
	closedItsSide *atomic.Bool
}

func (c plainConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err == io.EOF {
		c.closedItsSide.Store(true)
	}
	return n, err
}

// outlastHalfClose returns the request to send in place of r, and a function to call when it has been answered.
// Its context ends with r's, unless the guest has only closed its side.
func (s *session) outlastHalfClose(r *http.Request) (_ *http.Request, end func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	stopFollowingSession := context.AfterFunc(s.ctx, cancel)

	// The client reports a request as written just before it writes the last bytes that it has buffered.
	sent := make(chan struct{})
	wrote := sync.OnceFunc(func() { time.AfterFunc(lingerFor, func() { close(sent) }) })
	stopFollowingGuest := context.AfterFunc(r.Context(), func() {
		if !s.guestClosedItsSide.Load() {
			cancel()
			return
		}
		select {
		case <-sent:
			_ = closeOurSide(s.conn.Conn) // If this fails, so does the read of the answer.
		case <-ctx.Done():
		}
	})
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { wrote() }}
	return r.WithContext(httptrace.WithClientTrace(ctx, trace)), func() {
		stopFollowingGuest()
		stopFollowingSession()
		cancel()
	}
}

// closeOurSide ends what a peer is sent, in TLS and in TCP.
func closeOurSide(c *tls.Conn) error {
	err := c.CloseWrite()
	if half, ok := c.NetConn().(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // TLS has told the peer, or has failed to.
	}
	return err
}
