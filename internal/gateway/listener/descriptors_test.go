package listener

import (
	"bufio"
	"io"
	"net/http"
	"testing"
)

func TestClientsDoNotGetTheLastDescriptors(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	g.listener.descriptors = 0 // Every descriptor is then among the last.
	first := g.dial()
	g.dial()
	c, err := g.listener.Accept() // One try would come back empty on a busy machine.
	g.check(err)
	defer c.Close()
	if !c.(*Conn).Surplus() {
		t.Error("a connection with one of the last descriptors is not surplus")
	}
	if next, err := g.listener.acceptOne(); next != nil || err != nil {
		t.Errorf("the next connection has left the queue: %v", err)
	}
	first.Close()
}

func TestASurplusConnectionEndsWithItsAnswer(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	g.listener.descriptors = 0
	go g.server.Serve(g.listener)
	c := g.dial()
	_, err := io.WriteString(c, get("/"))
	g.check(err)
	resp, err := http.ReadResponse(bufio.NewReader(c), nil)
	g.check(err)
	if !resp.Close {
		t.Error("the connection is kept")
	}
}
