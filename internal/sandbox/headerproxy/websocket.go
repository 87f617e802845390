package headerproxy

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// ReverseProxy closes both ends of a WebSocket cleanly, whatever has happened to either. This file passes on how each has ended.
// A half close goes on as one. A broken connection resets the other, unless its close frame or its clean end has come:
// nothing is missing then, and a reset could destroy the last bytes on their way.

// webSocket is the guest's ResponseWriter for a request that may become a WebSocket.
type webSocket struct {
	http.ResponseWriter
	session *session
	// broken lets only the first failure count. The others follow from the closes that it causes.
	broken sync.Once
}

func (w *webSocket) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// Hijack returns the guest's end.
func (w *webSocket) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	closeWrite := func() error {
		// TLS gives up its alert after 5 s if the guest is not reading, which breaks nothing. If the guest has gone, a read fails.
		_ = closeOurSide(w.session.guest)
		return nil
	}
	return hijackedEnd{conn, w.newEnd(conn, closeWrite, w.session.resetServer)}, buffered, nil
}

// follow makes the body of an upgrade the server's end.
func (w *webSocket) follow(resp *http.Response) {
	if body, ok := resp.Body.(io.ReadWriteCloser); ok && resp.StatusCode == http.StatusSwitchingProtocols {
		resp.Body = w.newEnd(body, w.session.conn.CloseWrite, w.session.resetGuest)
	}
}

func (w *webSocket) newEnd(conn io.ReadWriteCloser, closeWrite func() error, resetOther func()) *socketEnd {
	return &socketEnd{ReadWriteCloser: conn, closeWrite: closeWrite, resetOther: resetOther, broken: &w.broken, drained: make(chan struct{})}
}

// socketEnd is the guest's or the server's connection of a WebSocket.
type socketEnd struct {
	io.ReadWriteCloser
	closeWrite func() error
	resetOther func()
	broken     *sync.Once

	frames frameCounter
	// whole is set once this end's close frame, or its clean end, has been read.
	whole atomic.Bool
	// drained is closed when a read has failed or found the end. All earlier bytes have been passed on by then.
	drained chan struct{}
}

// Read must not be called again after an error.
func (e *socketEnd) Read(p []byte) (int, error) {
	n, err := e.ReadWriteCloser.Read(p)
	e.frames.pass(p[:n])
	e.whole.Store(e.frames.closed || err == io.EOF)
	if n > 0 || err == nil {
		return n, nil // TLS gives its error again.
	}
	if err != io.EOF {
		e.fail()
	}
	close(e.drained)
	return 0, err
}

func (e *socketEnd) Write(p []byte) (int, error) {
	n, err := e.ReadWriteCloser.Write(p)
	return n, e.afterWrite(err)
}

func (e *socketEnd) CloseWrite() error { return e.afterWrite(e.closeWrite()) }

// afterWrite holds back a write's error, which ends both directions, while this end's last bytes are passed on.
// The wait is bounded, since the other end may not be reading.
func (e *socketEnd) afterWrite(err error) error {
	if err == nil {
		return nil
	}
	select {
	case <-e.drained:
	case <-time.After(lingerFor):
	}
	e.fail()
	return err
}

func (e *socketEnd) fail() {
	e.broken.Do(func() {
		if !e.whole.Load() {
			e.resetOther()
		}
	})
}

// hijackedEnd is a socketEnd as a net.Conn.
type hijackedEnd struct {
	net.Conn
	end *socketEnd
}

func (c hijackedEnd) Read(p []byte) (int, error)  { return c.end.Read(p) }
func (c hijackedEnd) Write(p []byte) (int, error) { return c.end.Write(p) }
func (c hijackedEnd) CloseWrite() error           { return c.end.CloseWrite() }
