package network

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

// An actor that left its node would lose what only the node has.
func TestACallIsInUseUntilItsAnswerIsAcknowledged(t *testing.T) {
	t.Parallel()
	eachKindOfCall(t, func(t *testing.T, nw *Network, guest *gonet.TCPConn, server net.Conn) {
		const size = 700 << 10 // That is more than the guest's window, and about as much as the window and our buffer together.
		go func() {
			server.Write(make([]byte, size))
			server.Close()
		}()
		// How much a window holds depends on the sizes of its segments. If it is too little, the guest makes just enough room.
		const sip = 8 << 10
		left := size
		for ; !serverHasClosed(nw); left -= sip {
			time.Sleep(50 * time.Millisecond)
			_, err := io.ReadFull(guest, make([]byte, sip))
			must(t, err)
		}
		if inUse, _ := nw.Outbound(); inUse != 1 {
			t.Error("the call is over, while the node still has bytes for the guest")
		}
		_, err := io.ReadFull(guest, make([]byte, left))
		must(t, err)
		awaitOutbound(t, nw, 0, 0)
	})
}

func serverHasClosed(nw *Network) bool {
	nw.calls.mu.Lock()
	defer nw.calls.mu.Unlock()
	for call := range nw.calls.open {
		return call.usage.serverClosed
	}
	return true
}

func TestAClosedRequestIsInUseUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	g := newGuest(t)
	l := g.listen(t, 80)
	nw := g.connect(t)
	ours, err := nw.Dial(patient(t), 80)
	must(t, err)
	_, err = ours.Write(make([]byte, dialBuffer))
	must(t, err)
	must(t, ours.Close())
	if inUse, _ := nw.Outbound(); inUse != 1 {
		t.Error("nothing is in use, while the node still has bytes for the guest")
	}
	for read := int64(0); read == 0; { // Dial may leave connections that carry nothing.
		theirs, err := l.Accept()
		must(t, err)
		read, _ = io.Copy(io.Discard, theirs)
	}
	awaitOutbound(t, nw, 0, 0)
}

func TestAnAnswerThatNobodyReadsIsNewsForTheNextCut(t *testing.T) {
	t.Parallel()
	eachKindOfCall(t, func(t *testing.T, nw *Network, _ *gonet.TCPConn, server net.Conn) {
		nw.BeforeCut()
		_, err := io.WriteString(server, answer)
		must(t, err)
		must(t, server.Close())
		awaitOutbound(t, nw, 0, 0)
		if !nw.ArrivedSinceCut() {
			t.Error("the last cut passes for one that holds the answer")
		}
		nw.BeforeCut()
		nw.Outbound()
		if nw.ArrivedSinceCut() {
			t.Error("the answer is still news after a cut")
		}
	})
}

// olderKernel drops at a restore what its guest has not read.
type olderKernel struct {
	metered bool
	read    atomic.Int64
	looks   chan struct{}
}

func (k *olderKernel) KeepsUnread() bool       { return false }
func (k *olderKernel) AllArrived([]Connection) {}

func (k *olderKernel) BytesRead(Connection) (int64, bool) {
	leaveToken(k.looks)
	return k.read.Load(), k.metered
}

func TestOnAnOlderBuildACallIsInUseUntilItsAnswerIsRead(t *testing.T) {
	t.Parallel()
	for _, metered := range []bool{true, false} {
		t.Run(fmt.Sprint("metered=", metered), func(t *testing.T) {
			t.Parallel()
			eachKindOfCall(t, func(t *testing.T, nw *Network, guest *gonet.TCPConn, server net.Conn) {
				kernel := &olderKernel{metered: metered, looks: make(chan struct{}, 1)}
				nw.SetKernel(kernel)
				nw.HoldCalls(true)
				if metered { // The connection then ends with the server's close, and the guest has still to read it.
					must(t, guest.CloseWrite())
				}
				_, err := io.WriteString(server, answer)
				must(t, err)
				must(t, server.Close())
				<-kernel.looks
				<-kernel.looks // The first look has had its effect.
				if inUse, _ := nw.Outbound(); inUse != 1 {
					t.Error("the answer counts as read, so the actor would leave without it")
				}
				kernel.read.Store(int64(len(answer)))
				_, err = io.ReadAll(guest)
				must(t, err)
				must(t, guest.Close())
				awaitOutbound(t, nw, 0, 0)
			})
		})
	}
}

// The guest's bytes make the node reset a copied connection. An older sentry then cannot say how much was read, and may drop the rest.
func TestAnAnswerStaysUnreadThoughTheGuestGoesOnSending(t *testing.T) {
	t.Parallel()
	eachKindOfCall(t, func(t *testing.T, nw *Network, guest *gonet.TCPConn, server net.Conn) {
		kernel := &olderKernel{looks: make(chan struct{}, 1)}
		nw.SetKernel(kernel)
		_, err := io.WriteString(server, answer)
		must(t, err)
		must(t, server.Close())
		_, err = io.ReadAll(guest) // The node cannot see this, and it makes sure that the server's close has come through.
		must(t, err)
		for looks := 0; looks < 4; {
			io.WriteString(guest, "the rest of an upload")
			if inUse, _ := nw.Outbound(); inUse != 1 {
				t.Fatal("the answer counts as read, so the actor would leave without it")
			}
			select {
			case <-kernel.looks:
				looks++
			case <-time.After(10 * time.Millisecond):
			}
		}
		nw.CloseEgress()
		awaitOutbound(t, nw, 0, 0)
	})
}

func TestAnOlderBuildIsNotLetGoWithAnAnswerUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &call{all: newCalls(), ctx: t.Context(), dropsUnread: true}
		c.noteProgressLocked(time.Now())
		time.Sleep(3 * time.Minute)
		c.noteReading(true, false, true)
		if !c.awaitsReader() || !c.idleAtLocked().After(time.Now()) {
			t.Error("after 3 minutes the actor may sleep, and its build then drops the answer")
		}
	})
}

func TestOnlyWhatAnOlderBuildIsSeenNotToHaveReadCountsAsUnread(t *testing.T) {
	t.Parallel()
	eachKindOfCall(t, func(t *testing.T, nw *Network, guest *gonet.TCPConn, server net.Conn) {
		kernel := &olderKernel{metered: true, looks: make(chan struct{}, 1)}
		nw.SetKernel(kernel)
		_, err := io.WriteString(server, answer)
		must(t, err)
		_, err = io.ReadFull(guest, make([]byte, len(answer))) // The kernel above does not yet say so.
		must(t, err)
		before := nw.Unread()
		kernel.read.Store(1 << 20)
		if after := nw.Unread(); before != 1 || after != 0 {
			t.Errorf("%d connections were unread before the guest read, and %d after", before, after)
		}
	})
}
