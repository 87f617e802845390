package listener

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

func post(path string, size int, headers string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n%s\r\n", path, size, headers)
}

const expectContinue = "Expect: 100-continue\r\n"

// awaitContinue reads the server's interim answer, and nothing after it.
func (g *rig) awaitContinue(c net.Conn) {
	g.Helper()
	line := make([]byte, len("HTTP/1.1 100 Continue\r\n\r\n"))
	_, err := io.ReadFull(c, line)
	g.check(err)
	if !strings.HasPrefix(string(line), "HTTP/1.1 100 ") {
		g.Fatalf("got %q", line)
	}
}

// awaitRestForEver keeps a reservation from running out on a slow machine.
func (g *rig) awaitRestForEver() {
	g.listener.maxReserved = time.Hour
	g.listener.reserveFactor = 1 << 20
}

func TestALargeBodyKeepsItsPlaceAtAFrozenServer(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	g.awaitRestForEver()
	const size = 1 << 20
	first := g.send(g.dial(), post("/", size, "")+strings.Repeat("x", 2*fullSocket))
	second := g.send(g.dial(), get("/"))
	go g.server.Serve(g.listener)
	g.send(first, "")
	g.send(first, strings.Repeat("x", size-2*fullSocket))
	g.want(first, 1)
	g.want(second, 2)
}

func TestARequestThatExpectsContinueKeepsItsPlaceAtAFrozenServer(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	g.awaitRestForEver()
	first := g.send(g.dial(), post("/", 2, expectContinue))
	second := g.send(g.dial(), get("/"))
	go g.server.Serve(g.listener)
	g.awaitContinue(first)
	g.send(first, "")
	g.send(first, "hi")
	g.want(first, 1)
	g.want(second, 2)
}

func TestARequestThatWasToldToContinueIsNotOvertaken(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	go g.server.Serve(g.listener)
	first := g.send(g.dial(), post("/late", 2, expectContinue))
	g.awaitContinue(first)
	g.send(first, "hi")
	second := g.send(g.dial(), get("/"))
	close(g.proceed)
	g.want(first, 1)
	g.want(second, 2)
}

func TestAClientThatDoesNotSendTheRestLosesItsPlace(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	g.listener.maxReserved = OrderGap
	large := g.send(g.dial(), post("/", 2*fullSocket+1, "")+strings.Repeat("x", 2*fullSocket))
	asking := g.send(g.dial(), post("/", 2, expectContinue))
	last := g.send(g.dial(), get("/"))
	go g.server.Serve(g.listener)
	g.want(last, 1)
	g.want(g.send(large, "x"), 2)
	g.awaitContinue(asking)
	g.want(g.send(asking, "hi"), 3)
}

// The client never sends its body. Only the shortness of the router's delay ends the reservation here.
func TestAShortDelayGivesAShortReservation(t *testing.T) {
	t.Parallel()
	g := newRig(t)
	g.listener.maxReserved = time.Hour
	asking := g.send(g.dial(), post("/", 2, expectContinue))
	go g.server.Serve(g.listener)
	g.awaitContinue(asking)
	g.want(g.send(g.dial(), get("/")), 1)
}
