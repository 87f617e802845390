package network

import (
	"testing"
	"time"
)

// A sleep resets a guest's connections, and drops what it has not read. So the guest needs time for the end of an answer.
func TestACallThatARelayEndsStaysInUse(t *testing.T) {
	l, port := outside(t)
	g := newGuest(t)
	nw := g.connectIntercepted(t, alwaysOpen, "127.0.0.1")
	c, err := g.dial(t, HostIP, port)
	must(t, err)
	defer c.Close()
	server, err := l.Accept()
	must(t, err)
	awaitOutbound(t, nw, 1, 0)

	answered := time.Now()
	_, err = server.Write([]byte("an answer that the guest has yet to read"))
	must(t, err)
	must(t, server.Close())
	awaitOutbound(t, nw, 0, 0)
	if got := time.Since(answered); got < afterEnd {
		t.Errorf("the call was in use for %v after its answer, want at least %v", got, afterEnd)
	}
}
