package network

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
)

func TestALeanConnectionCarriesEverything(t *testing.T) {
	l, port := outside(t)
	go echo(l)
	g := newGuest(t)
	g.connect(t, "localhost").OpenEgress(alwaysOpen)
	var c *gonet.TCPConn
	for range maxLargeFlows + 1 {
		var err error
		c, err = g.dial(t, HostIP, port)
		must(t, err)
	}
	sent := make([]byte, 4<<20)
	rand.Read(sent)
	go func() { c.Write(sent); c.CloseWrite() }()
	if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes back of %d, and %v", len(got), len(sent), err)
	}
}

func TestRequestsThatAreNeverReadDoNotPileUp(t *testing.T) {
	g := newGuest(t)
	sizes := &tcpip.TCPReceiveBufferSizeRangeOption{Min: 4096, Default: 128 << 10, Max: 128 << 10}
	g.stack.SetTransportProtocolOption(tcp.ProtocolNumber, sizes)
	nw, l := g.connect(t), g.listen(t, 80)
	var ours []*conn
	for range 2 * maxLingering {
		c, err := nw.Dial(patient(t), 80)
		must(t, err)
		var theirs net.Conn
		for theirs == nil || theirs.RemoteAddr().String() != c.LocalAddr().String() { // Dial may have tried others
			theirs, err = l.Accept()
			must(t, err)
			defer theirs.Close()
		}
		_, err = c.Write(make([]byte, dialBuffer/2)) // more than the guest's window, and less than our buffer
		must(t, err)
		c.Close()
		ours = append(ours, c.(*conn))
	}
	lingering := 0
	for _, c := range ours {
		if c.endIsUndelivered() {
			lingering++
		}
	}
	if lingering != maxLingering {
		t.Errorf("%d connections still hold their request", lingering)
	}
}
