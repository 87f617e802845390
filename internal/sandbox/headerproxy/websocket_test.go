package headerproxy

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// The payload of each text frame looks like a close frame.
const (
	serversText  = "\x81\x02\x88\x00"
	serversClose = "\x88\x02\x03\xe8"
	guestsText   = "\x81\x82\x00\x00\x88\x00\x88\x00"
	guestsClose  = "\x88\x82\x00\x00\x00\x00\x03\xe8"
)

// openWebSocket returns both ends of a WebSocket that goes through the proxy.
func openWebSocket(t *testing.T) (guest, server *tls.Conn) {
	accepted := make(chan net.Conn, 1)
	r := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
		c, _, _ := http.NewResponseController(w).Hijack()
		io.WriteString(c, "HTTP/1.1 101 OK\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		accepted <- c
	})
	c := r.connect(site)
	c.send("GET / HTTP/1.1\nHost: example.com\nConnection: Upgrade\nUpgrade: websocket\n\n")
	server = (<-accepted).(*tls.Conn)
	t.Cleanup(func() { server.Close() })
	must(t, server.SetDeadline(time.Now().Add(5*time.Minute)))
	return c.Conn, server
}

func pass(t *testing.T, from, to net.Conn, frames string) {
	t.Helper()
	_, err := io.WriteString(from, frames)
	must(t, err)
	_, err = io.ReadFull(to, make([]byte, len(frames)))
	must(t, err)
}

func TestAWebSocketPassesOnAResetUnlessItHadClosed(t *testing.T) {
	tests := []struct {
		name, sent string
		byGuest    bool
		want       error
	}{
		{name: "the server's", sent: serversText, want: syscall.ECONNRESET},
		{name: "the server's after a close frame", sent: serversText + serversClose},
		{name: "the guest's", sent: guestsText, byGuest: true, want: syscall.ECONNRESET},
		{name: "the guest's after a close frame", sent: guestsText + guestsClose, byGuest: true},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			to, from := openWebSocket(t)
			if test.byGuest {
				from, to = to, from
			}
			pass(t, from, to, test.sent)
			abortable{from.NetConn().(*net.TCPConn)}.Abort()
			if _, err := io.ReadAll(to); !errors.Is(err, test.want) {
				t.Errorf("the other end read %v, want %v", err, test.want)
			}
		})
	}
}

func TestAWebSocketPassesOnAHalfClose(t *testing.T) {
	for _, byGuest := range []bool{false, true} {
		second, first := openWebSocket(t)
		if byGuest {
			first, second = second, first
		}
		must(t, first.CloseWrite())
		_, err := io.ReadAll(second)
		must(t, err)
		pass(t, second, first, serversText)
		must(t, second.CloseWrite())
		_, err = io.ReadAll(first)
		must(t, err)
	}
}

// brokenConn takes no writes, but has bytes left to read.
type brokenConn struct{ io.ReadCloser }

func (brokenConn) Write([]byte) (int, error) { return 0, syscall.EPIPE }

func TestAFailedWriteWaitsForACloseFrame(t *testing.T) {
	for _, otherEndReads := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			reset := false
			end := new(webSocket).newEnd(brokenConn{io.NopCloser(strings.NewReader(serversClose))}, nil, func() { reset = true })
			if otherEndReads {
				time.AfterFunc(lingerFor/2, func() { io.ReadAll(end) })
			}
			if _, err := end.Write([]byte(guestsText)); err == nil || reset == otherEndReads {
				t.Errorf("the other end reads: %v, the write gave %v, and there was a reset: %v", otherEndReads, err, reset)
			}
		})
	}
}

// hijackable is the ResponseWriter of a connection.
type hijackable struct {
	http.ResponseWriter
	conn net.Conn
}

func (h hijackable) Hijack() (net.Conn, *bufio.ReadWriter, error) { return h.conn, nil, nil }

// An error would end both directions, with a reset that destroys what the guest has yet to read.
func TestAHalfCloseDoesNotFailIfTheGuestIsSlowToRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := NewAuthority([32]byte{1})
		must(t, err)
		certificate, err := authority.issue("example.com")
		must(t, err)
		ours, theirs := net.Pipe()
		defer theirs.Close()
		guest := tls.Server(ours, &tls.Config{Certificates: []tls.Certificate{*certificate}, SessionTicketsDisabled: true})
		go tls.Client(theirs, &tls.Config{InsecureSkipVerify: true}).Handshake()
		must(t, guest.Handshake())

		server := &serverConn{Conn: tls.Client(&handshakeConn{}, nil)}
		socket := &webSocket{ResponseWriter: hijackable{conn: guest}, session: &session{guest: guest, conn: server}}
		conn, _, err := socket.Hijack()
		must(t, err)
		must(t, conn.(hijackedEnd).CloseWrite())
	})
}
