package network

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func wantRefused(t *testing.T, g *guest, addr netip.Addr, port uint16) {
	t.Helper()
	if _, err := g.dial(t, addr, port); err == nil || !strings.Contains(err.Error(), "refused") {
		t.Errorf("a connection to %s:%d gave %v, not a refusal", addr, port, err)
	}
}

func wantNoVisitor(t *testing.T, l *net.TCPListener) {
	t.Helper()
	l.SetDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := l.Accept(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a connection got out (%v)", err)
	}
	l.SetDeadline(time.Now().Add(time.Minute))
}

func TestOnlyAllowedHostsAndPortsAreReached(t *testing.T) {
	allowed, port := outside(t)
	go echo(allowed)
	other, otherPort := outside(t)
	g := newGuest(t)
	g.connect(t, fmt.Sprint("localhost:", port)).OpenEgress(alwaysOpen)

	for _, addr := range []netip.Addr{HostIP, firstAlias} {
		c, err := g.dial(t, addr, port)
		must(t, err)
		sent := make([]byte, 4<<20)
		rand.Read(sent)
		go func() { c.Write(sent); c.CloseWrite() }()
		if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("got %d bytes back of %d, and %v", len(got), len(sent), err)
		}
		wantRefused(t, g, addr, otherPort)
	}
	wantRefused(t, g, firstAlias.Next(), port)
	wantRefused(t, g, netip.MustParseAddr("169.254.169.254"), port)
	wantNoVisitor(t, other)
}

func TestNothingLeavesWhileShutOrFenced(t *testing.T) {
	l, port := outside(t)
	g := newGuest(t)
	nw := g.connect(t, "localhost", "example.test")
	gate, fenced := gateThatFails()
	fenced.Store(true)
	for _, step := range []func(){func() {}, func() { nw.OpenEgress(gate) }, func() { nw.OpenEgress(alwaysOpen); nw.CloseEgress() }} {
		step()
		wantRefused(t, g, HostIP, port)
		if addr, err := g.resolve(t, "example.test"); err == nil {
			t.Errorf("a lookup gave %s", addr)
		}
	}
	wantNoVisitor(t, l)
}

func TestAFenceStopsOpenConnections(t *testing.T) {
	for _, late := range []string{"write", "half-close", "nothing, and egress is closed"} {
		t.Run(late, func(t *testing.T) {
			l, port := outside(t)
			g := newGuest(t)
			nw := g.connect(t, "127.0.0.1")
			gate, fenced := gateThatFails()
			nw.OpenEgress(gate)
			c, err := g.dial(t, HostIP, port)
			must(t, err)
			witness, err := l.Accept()
			must(t, err)
			defer witness.Close()
			c.Write([]byte("early"))
			_, err = io.ReadFull(witness, make([]byte, 5))
			must(t, err)

			deadline := time.Now().Add(time.Minute) // without a reset, the reads below would never end
			must(t, errors.Join(witness.SetDeadline(deadline), c.SetDeadline(deadline)))
			fenced.Store(true)
			nw.OpenEgress(alwaysOpen) // the next incarnation's gate must not serve this connection
			switch late {
			case "write":
				c.Write([]byte("late"))
			case "half-close":
				c.CloseWrite()
			default:
				nw.CloseEgress()
			}
			if got, err := io.ReadAll(witness); len(got) > 0 || !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("the outside got %q and %v, not just a reset", got, err)
			}
			if _, err := c.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "reset") {
				t.Errorf("the guest got %v, not a reset", err)
			}
		})
	}
}

// A confirmation that began before some bytes were made must not let them out.
func TestEachWriteWaitsForItsOwnConfirmation(t *testing.T) {
	l, port := outside(t)
	g := newGuest(t)
	nw := g.connect(t, "localhost")
	asked := make(chan struct{})
	verdict := make(chan error)
	nw.OpenEgress(func(context.Context) error { asked <- struct{}{}; return <-verdict })
	go func() { <-asked; verdict <- nil }()
	c, err := g.dial(t, HostIP, port)
	must(t, err)
	witness, err := l.Accept()
	must(t, err)
	defer witness.Close()

	c.Write([]byte("1"))
	<-asked
	c.Write([]byte("2"))
	verdict <- nil
	<-asked
	got := make([]byte, 2)
	if n, _ := witness.Read(got); string(got[:n]) != "1" {
		t.Errorf("the first confirmation let out %q", got[:n])
	}
	nw.Close() // does not wait for the gate
	verdict <- nil
	if rest, _ := io.ReadAll(witness); len(rest) > 0 {
		t.Errorf("%q got out after Close", rest)
	}
}

func TestAnAddressOutlivesItsWire(t *testing.T) {
	allow := []string{"198.19.128.1", "a.test:1", "B.test.", "a.test:2"}
	lookUp := func() (addrs [2]netip.Addr) {
		g := newGuest(t)
		g.connect(t, allow...).OpenEgress(alwaysOpen)
		for i, name := range []string{"A.test", "b.test"} {
			var err error
			addrs[i], err = g.resolve(t, name)
			must(t, err)
		}
		_, err := g.resolve(t, "secret.a.test")
		if e, ok := errors.AsType[*net.DNSError](err); !ok || !e.IsNotFound {
			t.Errorf("a name that is not allowed gave %v", err)
		}
		return addrs
	}
	// Sleeping actors remember these, so the numbering may never change.
	want := [2]netip.Addr{netip.MustParseAddr("198.19.128.2"), netip.MustParseAddr("198.19.128.3")}
	if first, second := lookUp(), lookUp(); first != want || second != want {
		t.Errorf("got %s and then %s, want %s", first, second, want)
	}
}

func TestANameCannotRebindInwards(t *testing.T) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	must(t, err)
	defer server.Close()
	go func() {
		for buf := make([]byte, 1500); ; {
			var m dnsmessage.Message
			n, from, err := server.ReadFrom(buf)
			if err != nil || m.Unpack(buf[:n]) != nil {
				return
			}
			m.Response = true
			m.Authoritative = true
			if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
				m.Answers = []dnsmessage.Resource{{
					Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class},
					Body:   &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}},
				}}
			}
			packed, _ := m.Pack()
			server.WriteTo(packed, from)
		}
	}()
	defer func(old *net.Resolver) { publicDNS = old }(publicDNS)
	publicDNS = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", server.LocalAddr().String())
	}}

	l, port := outside(t)
	_, _, err = new(Policy).dial(patient(t), target{"evil.test", port, true}, &smallBuffers)
	if err == nil || !strings.Contains(err.Error(), "may not lead to 127.0.0.1") {
		t.Errorf("got %v", err)
	}
	wantNoVisitor(t, l)
	for addr, inward := range map[string]bool{
		"169.254.169.254": true, "[::1]": true, "[::ffff:127.0.0.1]": true, "0.0.0.0": true, "[fe80::1]": true, "[fd00:ec2::254]": true,
		"10.1.2.3": true, "192.0.2.1": true, "100.64.0.1": true, "168.63.129.16": true, "[fec0::1]": true, "[::10.1.2.3]": true,
		"[64:ff9b::a9fe:a9fe]": true, "[64:ff9b:1::1]": true, "[2002:a01:203::1]": true, "[2001:0:a01:203::1]": true,
		"192.31.196.1": false, "[64:ff9b::192.31.196.1]": false, "[2620:4f:8000::1]": false,
	} {
		if err := new(Policy).checkDestination(addr + ":80"); (err != nil) != inward {
			t.Errorf("%s gave %v", addr, err)
		}
	}
}

func TestConnectionsAreBounded(t *testing.T) {
	l, port := outside(t)
	go echo(l)
	g := newGuest(t)
	g.connect(t, "localhost").OpenEgress(alwaysOpen)
	for range maxFlows {
		_, err := g.dial(t, HostIP, port)
		must(t, err)
	}
	wantRefused(t, g, HostIP, port)
}

func synFrame(port uint16) []byte {
	frame := make([]byte, header.EthernetMinimumSize+header.IPv4MinimumSize+header.TCPMinimumSize)
	header.Ethernet(frame).Encode(&header.EthernetFields{Type: header.IPv4ProtocolNumber})
	ip := header.IPv4(frame[header.EthernetMinimumSize:])
	ip.Encode(&header.IPv4Fields{
		TotalLength: uint16(len(ip)),
		TTL:         64,
		Protocol:    uint8(header.TCPProtocolNumber),
		SrcAddr:     guestAddr,
		DstAddr:     hostAddr,
	})
	ip.SetChecksum(^ip.CalculateChecksum())
	header.TCP(ip.Payload()).Encode(&header.TCPFields{
		SrcPort:    4000,
		DstPort:    port,
		DataOffset: header.TCPMinimumSize,
		Flags:      header.TCPFlagSyn,
		WindowSize: 1000,
	})
	return frame
}

func TestShutEndsAHandshakeThatTheGuestLeftHanging(t *testing.T) {
	l, port := outside(t)
	link, fd := socketPair(t)
	defer link.Close()
	defer unix.Close(fd)
	nw := (&guest{link: link}).connect(t, "127.0.0.1")
	nw.OpenEgress(alwaysOpen)
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())

	unix.Write(fd, synFrame(port))
	witness, err := l.Accept()
	must(t, err)
	defer witness.Close()
	nw.CloseEgress()
	witness.SetDeadline(time.Now().Add(30 * time.Second))
	if _, err := witness.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the outside got %v", err)
	}
}

func FuzzFrames(f *testing.F) {
	link, fd := socketPair(f)
	defer link.Close()
	defer unix.Close(fd)
	nw := (&guest{link: link}).connect(f, "a.test")
	f.Add(synFrame(80))
	f.Add(synFrame(80)[:20])
	f.Fuzz(func(_ *testing.T, frame []byte) { nw.link.handle(frame) })
}

func TestCheckAllow(t *testing.T) {
	must(t, CheckAllow([]string{
		"pypi.org", "PyPI.org.:443", "10.0.0.1", "10.0.0.1:65535", "localhost:1", "my_db",
		"*.a.org", "*.a.org:443", "*", "*:443", "10.0.0.0/8", "10.0.0.0/8:80",
	}))
	for _, bad := range []string{
		"", ":80", "a.org:", "a.org:0", "a.org:65536", "https://a.org", "a.org/x", "*a.org", "a.*.org", "*.*.org", "*.",
		"a..org", "[::1]:80", "::1", "0.0.0.0", "10.0.0.1/8", "10.1", "a b",
	} {
		if CheckAllow([]string{bad}) == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestAliasesAreBoundedAndOutliveTheirPolicy(t *testing.T) {
	p, err := NewPolicy([]string{"*.a.test"}, nil, nil)
	must(t, err)
	addrs := map[string]netip.Addr{}
	for i := range 3 * maxAliases { // enough for some hashes to collide
		name := fmt.Sprint("n", i, ".a.test")
		addr, _ := p.alias(name)
		if i >= 2*maxAliases {
			addrs[name] = addr
		}
	}
	saved := p.Save()
	if n := bytes.Count(saved, []byte("\n")); n != maxAliases {
		t.Errorf("%d names were saved", n)
	}
	woken, err := NewPolicy([]string{"*.a.test"}, nil, saved)
	must(t, err)
	narrowed, err := NewPolicy([]string{"*.b.test"}, nil, saved)
	must(t, err)
	for name, addr := range addrs {
		if to, ok := woken.match(netip.AddrPortFrom(addr, 80)); !ok || to.host != name+"." {
			t.Fatalf("%s was given %s, which now leads to %+v (%v)", name, addr, to, ok)
		}
		if _, ok := narrowed.match(netip.AddrPortFrom(addr, 80)); ok {
			t.Fatalf("%s outlived its rule", name)
		}
	}
}

func TestAServersResetThatAWriteTookIsNoCleanEnd(t *testing.T) {
	l, port := outside(t)
	remote, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(port)})
	must(t, err)
	defer remote.Close()
	server, err := l.AcceptTCP()
	must(t, err)
	must(t, errors.Join(server.SetLinger(0), server.Close()))
	f := &flow{ctx: t.Context(), gate: alwaysOpen, remote: remote, trickles: new(trickles)}
	for err == nil {
		var c chunk
		c.append([]byte("more"))
		err = f.confirmAndWrite(c)
	}
	if _, err := f.input().Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the read gave %v, want a reset", err)
	}
}
