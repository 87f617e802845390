package network

import (
	"io"
	"net"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// A client's pool keeps its connections to a model open with keepalives, for as long as its agent is idle.
func TestKeepalivesAreNoTraffic(t *testing.T) {
	g := newGuest(t)
	nw := g.connect(t)
	l := g.listen(t, 80)
	ours, err := nw.Dial(patient(t), 80)
	must(t, err)
	defer ours.Close()
	var theirs net.Conn
	for theirs == nil || theirs.RemoteAddr().String() != ours.LocalAddr().String() { // Dial may have given up an earlier port.
		theirs, err = l.Accept()
		must(t, err)
	}
	defer theirs.Close()

	ep := ours.(*conn).ep
	const often = 10 * time.Millisecond
	if ep.SetSockOpt(new(tcpip.KeepaliveIdleOption(often))) != nil || ep.SetSockOpt(new(tcpip.KeepaliveIntervalOption(often))) != nil ||
		ep.SetSockOptInt(tcpip.KeepaliveCountOption, 1<<20) != nil {
		t.Fatal("cannot ask for keepalives")
	}
	ep.SocketOptions().SetKeepAlive(true)
	// On a loaded machine, a part of the handshake may yet be sent again.
	for began, last := time.Now(), nw.LastTraffic(); last.Sub(nw.LastTraffic()) < 100*time.Millisecond; last, _ = nw.Input() {
		if time.Since(began) > time.Minute {
			t.Fatal("keepalives count as traffic, or none are sent")
		}
		time.Sleep(time.Millisecond)
	}
	if at := nw.LastTraffic(); at == at.Round(0) {
		t.Error("the time of the last traffic goes by the wall clock, which can be set back")
	}

	for name, ends := range map[string][2]io.ReadWriter{"to the guest": {ours, theirs}, "from the guest": {theirs, ours}} {
		before := nw.LastTraffic()
		_, err = ends[0].Write([]byte("x"))
		must(t, err)
		_, err = ends[1].Read(make([]byte, 1))
		must(t, err)
		if !nw.LastTraffic().After(before) {
			t.Errorf("a byte %s does not count as traffic", name)
		}
	}
}

// TestKeepalivesAreNoTraffic has to bear a handshake that is repeated, so it would miss a keepalive that counts only now and then.
func TestNotEvenTheFirstKeepaliveIsTraffic(t *testing.T) {
	for _, c := range []struct {
		flags  header.TCPFlags
		bytes  int
		counts bool
	}{{header.TCPFlagAck, 0, false}, {header.TCPFlagAck, 1, true}, {header.TCPFlagAck | header.TCPFlagFin, 0, true}} {
		segment := make(header.TCP, header.TCPMinimumSize)
		segment.Encode(&header.TCPFields{DataOffset: header.TCPMinimumSize, Flags: c.flags})
		var e endpoint
		e.noteTraffic(header.TCPProtocolNumber, segment, len(segment)+c.bytes)
		if counts := e.lastTraffic.Load() != 0; counts != c.counts {
			t.Errorf("a segment with the flags %v and %d bytes counts as traffic: %v", c.flags, c.bytes, counts)
		}
	}
}
