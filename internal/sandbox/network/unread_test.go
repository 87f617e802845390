package network

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
)

// An actor leaves its node once no call is in use, and loses what its guest has not read.
// A guest that is short of processor time may be slow to read.
func TestAnAnswerThatTheGuestHasNotReadStaysInUse(t *testing.T) {
	if knownbug.Open(t, "NEW-71") {
		return
	}
	l, port := outside(t)
	g := newGuest(t)
	nw := g.connect(t, "127.0.0.1")
	nw.OpenEgress(alwaysOpen)
	c, err := g.dial(t, HostIP, port)
	must(t, err)
	defer c.Close()
	server, err := l.Accept()
	must(t, err)
	nw.HoldCalls(true)

	_, err = server.Write([]byte("an answer that the guest has yet to read"))
	must(t, err)
	must(t, server.Close())
	time.Sleep(afterEnd + time.Second)
	if inUse, _ := nw.Outbound(); inUse != 1 {
		t.Errorf("%d calls are in use, so the actor would leave with its answer unread", inUse)
	}
}
