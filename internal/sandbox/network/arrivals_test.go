package network

import (
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// The guest writes one byte to each connection in one order, and a second in another. The node reads them in a third.
func TestBytesArriveInTheOrderInWhichTheGuestWroteThem(t *testing.T) {
	const connections = 50
	g := newGuest(t)
	nw := g.connect(t)
	listener := g.listen(t, 80)
	var ours, theirs []net.Conn
	for range connections {
		c, err := nw.Dial(patient(t), 80)
		must(t, err)
		defer c.Close()
		ours = append(ours, c)
		for len(theirs) < len(ours) {
			accepted, err := listener.Accept()
			must(t, err)
			defer accepted.Close()
			if accepted.RemoteAddr().String() == c.LocalAddr().String() { // Dial may have given up an earlier port.
				theirs = append(theirs, accepted)
			}
		}
	}
	orders := [][]int{rand.Perm(connections), rand.Perm(connections)}
	for _, order := range orders {
		for _, i := range order {
			_, err := theirs[i].Write([]byte{0})
			must(t, err)
		}
		for _, c := range ours {
			_, err := io.ReadFull(c, make([]byte, 1))
			must(t, err)
		}
	}
	var last time.Time
	for offset, order := range orders {
		times := make([]time.Time, connections)
		for i, c := range ours {
			times[i] = c.(*conn).ArrivedAt(int64(offset))
		}
		for _, i := range order {
			if !times[i].After(last) {
				t.Fatalf("byte %d of connection %d arrived before one that was written earlier", offset, i)
			}
			last = times[i]
		}
	}
}

func TestAConnectionIsQueuedOnceTheGuestHasAcknowledgedAByte(t *testing.T) {
	g := newGuest(t)
	nw := g.connect(t)
	g.listen(t, 80)
	c, err := nw.Dial(patient(t), 80)
	must(t, err)
	defer c.Close()
	select {
	case <-c.(*conn).Queued():
		t.Fatal("the handshake alone has counted")
	default:
	}
	_, err = c.Write([]byte{0})
	must(t, err)
	select {
	case <-c.(*conn).Queued():
	case <-patient(t).Done():
		t.Fatal("a connection that has not been accepted is never queued")
	}
}

func TestAConnectionThatTheGuestHasEndedHoldsUpNoOther(t *testing.T) {
	for _, end := range []header.TCPFlags{header.TCPFlagFin | header.TCPFlagAck, header.TCPFlagRst} {
		var a arrivals
		log := a.follow(1000)
		for _, flags := range []header.TCPFlags{header.TCPFlagSyn | header.TCPFlagAck, end} {
			segment := make(header.TCP, header.TCPMinimumSize)
			segment.Encode(&header.TCPFields{DstPort: 1000, AckNum: 7, DataOffset: header.TCPMinimumSize, Flags: flags})
			a.note(segment)
		}
		if !log.isQueued {
			t.Errorf("after %v, the next connection still waits", end)
		}
	}
}

func TestAConnectionKnowsWhatTheGuestHasSentBeforeThatIsRead(t *testing.T) {
	g := newGuest(t)
	nw := g.connect(t)
	listener := g.listen(t, 80)
	ours, err := nw.Dial(patient(t), 80)
	must(t, err)
	defer ours.Close()
	var theirs net.Conn
	for theirs == nil || theirs.RemoteAddr().String() != ours.LocalAddr().String() { // Dial may have given up an earlier port.
		theirs, err = listener.Accept()
		must(t, err)
		defer theirs.Close()
	}
	_, err = theirs.Write([]byte("header"))
	must(t, err)
	ctx := patient(t)
	for ours.(*conn).Sent(ctx) != int64(len("header")) {
		must(t, ctx.Err())
		time.Sleep(time.Millisecond)
	}
}

func TestOnlyAnOpenAndSilentConnectionIsReusedAndItsOffsetsBeginAfresh(t *testing.T) {
	g := newGuest(t)
	nw := g.connect(t)
	listener := g.listen(t, 80)
	dialled, err := nw.Dial(patient(t), 80)
	must(t, err)
	defer dialled.Close()
	ours := dialled.(*conn)
	var theirs net.Conn
	for theirs == nil || theirs.RemoteAddr().String() != ours.LocalAddr().String() { // Dial may have given up an earlier port.
		theirs, err = listener.Accept()
		must(t, err)
	}
	for range 2 * maxArrivals {
		before := time.Now()
		_, err = theirs.Write([]byte("ab"))
		must(t, err)
		_, err = ours.Read(make([]byte, 1))
		must(t, err)
		if at, sent := ours.ArrivedAt(0), ours.Sent(t.Context()); at.Before(before) || sent != 2 {
			t.Fatalf("the guest has sent %d bytes, and the first came %v after it was written", sent, at.Sub(before))
		}
		if ours.Reuse() {
			t.Fatal("a connection with an unread byte is reused")
		}
		_, err = ours.Read(make([]byte, 1))
		must(t, err)
		if !ours.Reuse() {
			t.Fatal("a silent connection is not reused")
		}
	}
	theirs.Close()
	if _, err := ours.Read(make([]byte, 1)); err != io.EOF || ours.Reuse() {
		t.Errorf("a connection that the guest has closed gives %v, and may be reused", err)
	}
}
