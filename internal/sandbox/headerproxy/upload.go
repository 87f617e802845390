package headerproxy

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

// A server may accept a request before it has read the body. net/http's client closes the connection as soon as such an answer
// has ended, which would cut the upload short while the guest sees a success. So the session, and not the client, closes
// a connection that carries a body. No request follows that one anyway.

// lingerFor bounds two waits: for the client to write the last bytes that it has buffered, and for a guest whose upload nobody wants.
const lingerFor = time.Second

// serverConn is the connection to the server, as the client has it.
type serverConn struct {
	*tls.Conn
	// kept makes Close do nothing.
	kept atomic.Bool
}

func (c *serverConn) Close() error {
	if c.kept.Load() {
		return nil
	}
	return c.Conn.Close()
}

// upload is a request that has a body.
type upload struct {
	conn, guest *tls.Conn
	// session ends with the guest's network.
	session context.Context
	// written is closed when the client has written the request, or has failed to.
	written chan struct{}
	// ignoreHangUp keeps the end of the request's context from closing conn. It reports false if that has already happened.
	ignoreHangUp func() bool
}

// beginUpload returns the request to send in place of r. The connection is closed when r's context ends.
func (s *session) beginUpload(r *http.Request) (*upload, *http.Request) {
	s.conn.kept.Store(true)
	u := &upload{conn: s.conn.Conn, guest: s.guest, session: s.ctx, written: make(chan struct{})}
	u.ignoreHangUp = context.AfterFunc(r.Context(), func() { u.conn.Close() })
	wrote := sync.OnceFunc(func() { close(u.written) })
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { wrote() }}
	return u, r.WithContext(httptrace.WithClientTrace(r.Context(), trace))
}

// finish waits until the body has been written, or the server has closed. It is called once the answer has ended.
// A guest that has sent all and has its answer may hang up meanwhile.
func (u *upload) finish() {
	if u.isWritten() || !u.ignoreHangUp() {
		return
	}
	defer u.conn.Close()
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		_, _ = io.Copy(io.Discard, u.conn) // The client reads no more.
	}()
	select {
	case <-u.written:
		select {
		case <-closed:
		case <-time.After(lingerFor):
		}
	case <-closed:
	case <-u.session.Done():
	}
}

// follow makes the end of the answer's body wait for the upload, if the answer accepts it.
func (u *upload) follow(resp *http.Response) {
	if resp.StatusCode == http.StatusSwitchingProtocols {
		return
	}
	resp.Body = &followedBody{ReadCloser: resp.Body, atEnd: func() {
		if resp.StatusCode/100 == 2 {
			u.finish()
		}
		if resp.ContentLength < 0 && !u.isWritten() {
			// The end of such an answer is sent only once no read of the request's body is waiting.
			_ = u.guest.SetReadDeadline(time.Now().Add(lingerFor))
		}
	}}
}

func (u *upload) isWritten() bool {
	select {
	case <-u.written:
		return true
	default:
		return false
	}
}

// followedBody passes every byte on at once, and calls atEnd before it reports the end.
type followedBody struct {
	io.ReadCloser
	atEnd func()
	ended bool
}

func (b *followedBody) Read(p []byte) (int, error) {
	if b.ended {
		b.atEnd()
		return 0, io.EOF
	}
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF {
		b.ended, err = true, nil
	}
	return n, err
}
