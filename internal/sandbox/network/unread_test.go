package network

import (
	"io"
	"net"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
)

const answer = "an answer that the guest has yet to read"

// eachKindOfCall runs a test with a connection that is only copied, and with one that has a relay.
func eachKindOfCall(t *testing.T, test func(t *testing.T, nw *Network, guest *gonet.TCPConn, server net.Conn)) {
	for _, kind := range []string{"copied", "relayed"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			l, port := outside(t)
			g := newGuest(t)
			var nw *Network
			if kind == "relayed" {
				nw = g.connectIntercepted(t, alwaysOpen, "127.0.0.1")
			} else {
				nw = g.connect(t, "127.0.0.1")
				nw.OpenEgress(alwaysOpen)
			}
			c, err := g.dial(t, HostIP, port)
			must(t, err)
			server, err := l.Accept()
			must(t, err)
			defer server.Close()
			test(t, nw, c, server)
		})
	}
}

// NEW-71. An actor that leaves its node loses what its guest has not read. A guest that is short of processor time may be slow to read.
func TestAnAnswerStaysUnreadAfterItsCallIsNoLongerInUse(t *testing.T) {
	eachKindOfCall(t, func(t *testing.T, nw *Network, _ *gonet.TCPConn, server net.Conn) {
		before := time.Now()
		_, err := io.WriteString(server, answer)
		must(t, err)
		must(t, server.Close())
		awaitOutbound(t, nw, 0, 0)
		if nw.LastUnread().Before(before) {
			t.Error("the answer counts as read, so the actor would leave without it")
		}
	})
}

func TestAnAnswerStaysUnreadThoughTheGuestGoesOnSending(t *testing.T) {
	eachKindOfCall(t, func(t *testing.T, nw *Network, guest *gonet.TCPConn, server net.Conn) {
		before := time.Now()
		_, err := io.WriteString(server, answer)
		must(t, err)
		must(t, server.Close())
		_, err = io.ReadAll(guest) // The node cannot see this, and it makes sure that the server's close has come through.
		must(t, err)
		for err == nil {
			_, err = io.WriteString(guest, "the rest of an upload")
			time.Sleep(time.Millisecond)
		}
		awaitOutbound(t, nw, 0, 0)
		if nw.LastUnread().Before(before) {
			t.Error("the answer counts as read, so the actor would leave without it")
		}
	})
}

func TestAGuestThatClosesHasFinishedWithItsAnswer(t *testing.T) {
	eachKindOfCall(t, func(t *testing.T, nw *Network, guest *gonet.TCPConn, server net.Conn) {
		_, err := io.WriteString(server, answer)
		must(t, err)
		_, err = io.ReadFull(guest, make([]byte, len(answer)))
		must(t, err)
		must(t, guest.Close())
		timeout := time.After(time.Minute)
		for _, changed := nw.Outbound(); !nw.LastUnread().IsZero(); {
			select {
			case <-changed:
			case <-timeout:
				t.Fatal("the answer still counts as unread")
			}
		}
	})
}
