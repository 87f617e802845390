package network

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"
)

// awaitOutbound waits, on the signs alone, until so many connections are in use and so many calls are held back.
func awaitOutbound(t *testing.T, nw *Network, inUse, held int) {
	t.Helper()
	timeout := time.After(time.Minute)
	for {
		n, changed := nw.Outbound()
		if n == inUse && nw.HeldCalls() == held {
			return
		}
		select {
		case <-changed:
		case <-timeout:
			t.Fatalf("%d connections are in use and %d calls are held, want %d and %d", n, nw.HeldCalls(), inUse, held)
		}
	}
}

func TestHowLongASilentConnectionIsInUse(t *testing.T) {
	closeNotify := append([]byte{23, 3, 3, 0, 19}, make([]byte, 19)...)
	request := bytes.Repeat([]byte("q"), 500)
	for _, c := range []struct {
		name  string
		after func(*call)
		want  time.Duration
	}{
		{"an unanswered request", func(*call) {}, 24 * time.Hour},
		{"session tickets", func(c *call) { c.got(make([]byte, 600)) }, afterPreamble},
		{"an answer", func(c *call) { c.got(make([]byte, 5000)) }, afterAnswer},
		{"an answer and the end of TLS", func(c *call) { c.got(make([]byte, 5000)); c.sent(closeNotify) }, afterAnswer},
		{"a second request", func(c *call) { c.got(make([]byte, 5000)); c.sent(request) }, 24 * time.Hour},
		{"a server that has closed", func(c *call) { c.halfClosed(afterServerClosed) }, afterServerClosed},
	} {
		call := newCalls().begin(t.Context())
		before := time.Now()
		must(t, call.sent(request))
		c.after(call)
		if !call.inUseLocked(before.Add(c.want - time.Millisecond)) {
			t.Errorf("after %s, a connection is in use for less than %v", c.name, c.want)
		}
		if c.want < time.Hour && call.inUseLocked(time.Now().Add(c.want)) {
			t.Errorf("after %s, a connection is in use for more than %v", c.name, c.want)
		}
	}
}

func TestNewCallsAreHeldBackAndTheOneInProgressIsNot(t *testing.T) {
	l, port := outside(t)
	g := newGuest(t)
	nw := g.connect(t, fmt.Sprint("localhost:", port))
	nw.OpenEgress(alwaysOpen)
	c, err := g.dial(t, HostIP, port)
	must(t, err)
	server, err := l.Accept()
	must(t, err)
	defer server.Close()
	pass := func(from io.Writer, to io.Reader) {
		t.Helper()
		_, err := from.Write(make([]byte, 500))
		must(t, err)
		_, err = io.ReadFull(to, make([]byte, 500))
		must(t, err)
	}
	pass(c, server)
	time.Sleep(handshakeTime)

	nw.HoldCalls(true)
	pass(c, server)
	pass(server, c)
	awaitOutbound(t, nw, 1, 0)
	_, err = c.Write(make([]byte, 500))
	must(t, err)
	awaitOutbound(t, nw, 0, 1)
	dialed := make(chan error)
	go func() {
		_, err := g.dial(t, HostIP, port)
		dialed <- err
	}()
	awaitOutbound(t, nw, 0, 2)
	wantNoVisitor(t, l)

	nw.HoldCalls(false)
	must(t, <-dialed)
	_, err = io.ReadFull(server, make([]byte, 500))
	must(t, err)
	awaitOutbound(t, nw, 2, 0)
	nw.CloseEgress()
	awaitOutbound(t, nw, 0, 0)
}
