package gvisor

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

const unreadBytes = 100_000

// answeredGuest returns a guest that has acknowledged a whole answer and has read none of it, and the server's end of the connection.
func answeredGuest(t *testing.T, serverCloses bool) (*guest, *net.TCPConn) {
	outside, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer outside.Close()
	r := newRig(t)
	r.spec.AllowEgress = []string{outside.Addr().String()}
	g := r.boot()
	g.do("call-open", outside.Addr().(*net.TCPAddr).Port)
	server, err := outside.AcceptTCP()
	check(t, err)
	t.Cleanup(func() { server.Close() })
	g.network.HoldCalls(true) // The guest is about to leave, so the node does not wait for it to read.

	const header = "HTTP/1.1 200 OK\r\nContent-Length: 00000\r\n\r\n"
	length := unreadBytes - len(header)
	if serverCloses { // The call then ends only with the close.
		length++
	}
	_, err = io.WriteString(server, strings.Replace(header, "00000", fmt.Sprint(length), 1)+strings.Repeat("x", unreadBytes-len(header)))
	check(t, err)
	if serverCloses {
		check(t, server.CloseWrite())
	}
	eventually(t, "the answer has been delivered", func() bool {
		inUse, _ := g.network.Outbound()
		return inUse == 0
	})
	return g, server
}

func wantRead(t *testing.T, g *guest, end string) {
	t.Helper()
	if g.do("call-hung-up") != "false" {
		t.Error("poll shows the connection's end before its last bytes, which Node would take for a clean end")
	}
	g.do("call-write")
	got := g.do("call-read")
	if !strings.HasPrefix(got, fmt.Sprint(unreadBytes, " ")) || !strings.Contains(got, end) {
		t.Errorf("the guest read %q, want %d bytes and then %q", got, unreadBytes, end)
	}
	if g.do("call-hung-up") != "true" {
		t.Error("poll does not show the connection's end after its last byte")
	}
}

func TestUnreadBytesAndTheirEndSurviveRestores(t *testing.T) {
	t.Parallel()
	for end, serverCloses := range map[string]bool{"<nil>": true, "connection reset": false} {
		t.Run(end, func(t *testing.T) {
			g, _ := answeredGuest(t, serverCloses)
			wantRead(t, g.cycle().cycle(), end)
		})
	}
}

func TestAResetAfterOneSaveIsStillAResetAfterTheNext(t *testing.T) {
	g, _ := answeredGuest(t, false)
	g.save()
	g.network.CloseEgress()
	g.do("ping") // The link keeps its order, so the reset has arrived.
	wantRead(t, g.cycle(), "connection reset")
}

// Many servers would log a reset after each request, or die of it. But a client that had more to send must not seem to have finished.
func TestOnlyAWholeRequestEndsCleanlyAfterARestore(t *testing.T) {
	g := newRig(t).boot()
	conn := g.echo()
	conn.(interface{ NoteWhole() }).NoteWhole()
	g = g.cycle()
	if end := g.do("echo-end"); end != "<nil>" {
		t.Errorf("the guest's read of a whole request ended with %q", end)
	}

	conn = g.echo()
	check(t, g.Freeze())
	check(t, conn.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	_, _ = conn.Write(make([]byte, 16<<20)) // This fills every buffer.
	conn.(interface{ NoteWhole() }).NoteWhole()
	g = g.cycle()
	if end := g.do("echo-end"); !strings.Contains(end, "connection reset") {
		t.Errorf("the guest's read of a request that had not all arrived ended with %q", end)
	}
}
