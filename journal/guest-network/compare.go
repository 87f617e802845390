//go:build ignore

// Compare measures internal/sandbox/network against the option that lost: a TAP device in a network
// namespace. The guest's side is gVisor's stack in this process, the same for both. As root:
//
//	go run journal/guest-network/compare.go wire|tap|tap-jumbo
package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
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

	"github.com/torpor-dev/torpor/internal/sandbox/network"
)

type link struct {
	guestFD, mtu int
	dial         func() net.Conn
	setUp        time.Duration
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newWire() link {
	began := time.Now()
	fds := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0))
	unix.SetsockoptInt(fds[1], unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 4<<20)
	w := must(network.New(os.NewFile(uintptr(fds[0]), "link"), nil))
	return link{fds[1], network.MTU, func() net.Conn { return must(w.Dial(context.Background(), 80)) }, time.Since(began)}
}

// newTAP's time leaves out the run of ip, which netlink calls would replace, and so flatters it.
func newTAP(mtu int) link {
	l, calls, done := link{mtu: mtu}, make(chan func()), make(chan bool)
	go func() {
		runtime.LockOSThread()
		for fn := range calls {
			fn()
			done <- true
		}
	}()
	inside := func(fn func()) { calls <- fn; <-done }
	inside(func() {
		began := time.Now()
		must(0, unix.Unshare(unix.CLONE_NEWNET))
		l.guestFD = must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0))
		req := must(unix.NewIfreq("tap0"))
		req.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
		must(0, unix.IoctlIfreq(l.guestFD, unix.TUNSETIFF, req))
		l.setUp = time.Since(began)
		ip := exec.Command("ip", "-batch", "-")
		ip.Stdin = strings.NewReader(fmt.Sprintf("link set tap0 mtu %d up\naddress add %s/30 dev tap0\nneighbour add %s lladdr %s dev tap0\n",
			mtu, network.HostIP, network.GuestIP, network.GuestMAC))
		must(0, ip.Run())
	})
	l.dial = func() (c net.Conn) {
		inside(func() { c = must(net.Dial("tcp", network.GuestIP.String()+":80")) })
		return c
	}
	return l
}

// serve answers 'p' with a byte, 'd' with 256 MiB, and 'u' with a byte once it has read 256 MiB.
func serve(l link) {
	s := stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol, arp.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol},
	})
	s.CreateNIC(1, must(fdbased.New(&fdbased.Options{FDs: []int{l.guestFD}, MTU: uint32(l.mtu), EthernetHeader: true, Address: tcpip.LinkAddress(network.GuestMAC)})))
	s.AddProtocolAddress(1, tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: tcpip.AddrFrom4(network.GuestIP.As4()).WithPrefix()}, stack.AddressProperties{})
	s.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: 1}})
	listener := must(gonet.ListenTCP(s, tcpip.FullAddress{Port: 80}, ipv4.ProtocolNumber))
	go func() {
		for op := make([]byte, 1); ; {
			c := must(listener.Accept())
			c.Read(op)
			switch op[0] {
			case 'd':
				bulk(c.Write)
			case 'u':
				bulk(func(p []byte) (int, error) { return io.ReadFull(c, p) })
			}
			c.Write(op)
			c.Close()
		}
	}()
}

func bulk(move func([]byte) (int, error)) {
	buf := make([]byte, 128<<10)
	for range 2048 {
		must(move(buf))
	}
}

func report(what string, n int, once func() time.Duration) {
	took := make([]time.Duration, n)
	for i := range took {
		took[i] = once()
	}
	slices.Sort(took)
	fmt.Printf("%-12s median %v, p99 %v\n", what, took[n/2], took[n*99/100])
}

func main() {
	newLink := map[string]func() link{
		"wire": newWire, "tap": func() link { return newTAP(1500) }, "tap-jumbo": func() link { return newTAP(network.MTU) },
	}[os.Args[1]]
	report("set-up", 200, func() time.Duration { return newLink().setUp })
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	fmt.Printf("200 links    %d threads, %d goroutines, %d KiB of Go memory each\n",
		pprof.Lookup("threadcreate").Count(), runtime.NumGoroutine(), (m.HeapAlloc+m.StackInuse)/200>>10)

	l := newLink()
	serve(l)
	exchange := func(op string) func() time.Duration {
		return func() time.Duration {
			began, c := time.Now(), l.dial()
			defer c.Close()
			must(c.Write([]byte(op)))
			switch op {
			case "d":
				bulk(func(p []byte) (int, error) { return io.ReadFull(c, p) })
			case "u":
				bulk(c.Write)
			}
			must(c.Read(make([]byte, 1)))
			return time.Since(began)
		}
	}
	report("dial + ping", 2000, exchange("p"))
	report("256 MiB in", 3, exchange("u"))
	report("256 MiB out", 3, exchange("d"))
}
