package network

import (
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/fdbased"
	"gvisor.dev/gvisor/pkg/tcpip/network/arp"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
)

// guest is the network stack that a sandbox runs, without the sandbox.
type guest struct {
	stack *stack.Stack
	link  *os.File // the node's end
}

func socketPair(t testing.TB) (node *os.File, guest int) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	unix.SetsockoptInt(fds[1], unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, linkBuffer)
	return os.NewFile(uintptr(fds[0]), "link"), fds[1]
}

func newGuest(t testing.TB) *guest {
	link, fd := socketPair(t)
	t.Cleanup(func() { link.Close(); unix.Close(fd) })
	return &guest{guestStack(t, fd), link}
}

func guestStack(t testing.TB, fd int) *stack.Stack {
	ep, err := fdbased.New(&fdbased.Options{FDs: []int{fd}, MTU: MTU, EthernetHeader: true, Address: tcpip.LinkAddress(GuestMAC)})
	must(t, err)
	s := stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol, arp.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
	})
	t.Cleanup(func() {
		ep.Attach(nil) // Destroy would wait for the reader while holding a lock that the reader needs
		s.Destroy()
	})
	s.CreateNIC(1, ep)
	address := tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: guestAddr.WithPrefix()}
	s.AddProtocolAddress(1, address, stack.AddressProperties{})
	s.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, Gateway: hostAddr, NIC: 1}})
	return s
}

func (g *guest) connect(t testing.TB, allow ...string) *Network {
	policy, err := NewPolicy(allow, nil, nil)
	must(t, err)
	nw, err := New(g.link, policy)
	must(t, err)
	t.Cleanup(nw.Close)
	return nw
}

func (g *guest) listen(t testing.TB, port uint16) net.Listener {
	l, err := gonet.ListenTCP(g.stack, tcpip.FullAddress{Port: port}, ipv4.ProtocolNumber)
	must(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func (g *guest) dial(t testing.TB, addr netip.Addr, port uint16) (*gonet.TCPConn, error) {
	c, err := gonet.DialContextTCP(patient(t), g.stack, tcpip.FullAddress{Addr: tcpip.AddrFrom4(addr.As4()), Port: port}, ipv4.ProtocolNumber)
	if err == nil {
		c.SetDeadline(time.Now().Add(time.Minute))
		t.Cleanup(func() { c.Close() })
	}
	return c, err
}

func (g *guest) resolve(t testing.TB, name string) (netip.Addr, error) {
	r := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return gonet.DialUDP(g.stack, nil, &tcpip.FullAddress{Addr: hostAddr, Port: 53}, ipv4.ProtocolNumber)
	}}
	addrs, err := r.LookupNetIP(patient(t), "ip", name+".")
	if err != nil {
		return netip.Addr{}, err
	}
	return addrs[0].Unmap(), nil
}

func echo(l net.Listener) {
	for {
		c, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer c.Close()
			io.Copy(c, c)
		}()
	}
}

// outside listens on this machine's loopback.
func outside(t testing.TB) (*net.TCPListener, uint16) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	t.Cleanup(func() { l.Close() })
	l.SetDeadline(time.Now().Add(time.Minute))
	return l, uint16(l.Addr().(*net.TCPAddr).Port)
}

func alwaysOpen(context.Context) error { return nil }

// gateThatFails is open until the returned switch is set.
func gateThatFails() (Gate, *atomic.Bool) {
	var fenced atomic.Bool
	return func(context.Context) error {
		if fenced.Load() {
			return io.ErrClosedPipe
		}
		return nil
	}, &fenced
}

// patient returns a context that ends only if the test hangs.
func patient(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func roundTrip(t testing.TB, c net.Conn) {
	t.Helper()
	_, err := c.Write([]byte("ping"))
	must(t, err)
	got := make([]byte, 4)
	if _, err := io.ReadFull(c, got); err != nil || string(got) != "ping" {
		t.Fatalf("echo gave %q, %v", got, err)
	}
}
