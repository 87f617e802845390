// Package network is a guest's only network: a TCP/IP stack inside the node's process.
//
// The guest's frames never reach the host's kernel as packets. They end here, and
// only what this package chooses to pass on goes further, on sockets of the node's
// own. So a node that is stopped or cut off silences its guests, with no firewall.
package network

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
	"gvisor.dev/gvisor/pkg/gomaxprocs"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
)

const (
	nicID = 1
	// These bound a connection, each way. A guest chooses how many it opens, so those get less.
	dialBuffer   = 1 << 20
	egressBuffer = 256 << 10
)

var (
	hostAddr  = tcpip.AddrFrom4(HostIP.As4())
	guestAddr = tcpip.AddrFrom4(GuestIP.As4())
)

// A stack starts gomaxprocs.Base() goroutines, and a node has hundreds of stacks. Make that
// one. SetBase also changes the runtime's own setting, so put that back.
func init() {
	procs := runtime.GOMAXPROCS(0)
	gomaxprocs.SetBase(1)
	runtime.SetDefaultGOMAXPROCS()
	if runtime.GOMAXPROCS(0) != procs {
		runtime.GOMAXPROCS(procs)
	}
}

// Gate returns nil once the node has confirmed its lease, by a read that began
// after the call. Whatever the guest made before the call may then leave.
// It may call CloseEgress or Close, which never wait for it.
type Gate func(ctx context.Context) error

// Network is the node's end of one sandbox's link.
type Network struct {
	stack    *stack.Stack
	link     *endpoint
	dns      *gonet.UDPConn
	policy   atomic.Pointer[Policy]
	pace     *rate.Limiter
	lastPort atomic.Uint32
	close    sync.Once

	life   context.Context // ends at Close
	cancel context.CancelFunc

	mu        sync.Mutex
	gate      Gate               // nil while shut
	flows     map[*flow]struct{} // outbound connections and lookups
	roomy     int                // how many of them have large buffers
	lingering []tcpip.Endpoint   // see maxUnheard
}

// New serves link, which the caller keeps. Nothing gets out until OpenEgress, or at all with a nil policy.
// The Network closes by itself when the other end of the link does.
func New(link *os.File, policy *Policy) (_ *Network, err error) {
	w := &Network{pace: rate.NewLimiter(flowsPerSecond, maxFlows), flows: map[*flow]struct{}{}}
	w.policy.Store(cmp.Or(policy, new(Policy)))
	if w.link, err = newEndpoint(link); err != nil {
		return nil, fmt.Errorf("take the guest's link: %w", err)
	}
	w.life, w.cancel = context.WithCancel(context.Background())
	w.lastPort.Store(rand.Uint32())
	w.stack = stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
	})
	if err := w.configure(); err != nil {
		w.Close()
		return nil, fmt.Errorf("set up the guest's network: %w", err)
	}
	go w.serveDNS()
	go func() {
		w.link.receive()
		w.Close()
	}()
	return w, nil
}

func (w *Network) configure() (err error) {
	s := w.stack
	// The limit on connections is ours. This one, above it, only bounds the goroutines that refuse.
	s.SetTransportProtocolHandler(tcp.ProtocolNumber, tcp.NewForwarder(s, egressBuffer, 4*maxFlows, w.forward).HandlePacket)
	s.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: nicID}})
	setTCP := func(o tcpip.SettableTransportProtocolOption) tcpip.Error {
		return s.SetTransportProtocolOption(tcp.ProtocolNumber, o)
	}
	for _, err := range []tcpip.Error{
		setTCP(&tcpip.TCPSendBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: egressBuffer, Max: dialBuffer}),
		setTCP(&tcpip.TCPReceiveBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: egressBuffer, Max: dialBuffer}),
		setTCP(new(tcpip.TCPModerateReceiveBufferOption(false))),
		setTCP(new(tcpip.TCPDelayedACKEnabled(false))), // a guest that uses Nagle's algorithm would wait for it
		setTCP(new(tcpip.TCPTimeWaitTimeoutOption(0))), // the link never reorders
		s.CreateNIC(nicID, w.link),
		s.AddProtocolAddress(nicID, tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: hostAddr.WithPrefix()}, stack.AddressProperties{}),
		// Stand in for every address, to forward or to refuse.
		s.SetPromiscuousMode(nicID, true),
		s.SetSpoofing(nicID, true),
	} {
		if err != nil {
			return errors.New(err.String())
		}
	}
	w.dns, err = gonet.DialUDP(s, &tcpip.FullAddress{NIC: nicID, Addr: hostAddr, Port: 53}, nil, ipv4.ProtocolNumber)
	return err
}

// OpenEgress lets outbound traffic leave through gate. Each connection keeps the gate that it began under.
func (w *Network) OpenEgress(gate Gate) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.life.Err() == nil {
		w.gate = gate
	}
}

// CloseEgress resets all outbound connections, and refuses new ones until OpenEgress.
func (w *Network) CloseEgress() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.gate = nil
	for f := range w.flows {
		f.reset()
	}
}

// SetPolicy resets all outbound connections, since the new policy may not allow them, and has new ones follow it.
func (w *Network) SetPolicy(policy *Policy) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.policy.Store(policy)
	for f := range w.flows {
		f.reset()
	}
}

// Close fails every connection.
func (w *Network) Close() {
	w.close.Do(func() {
		w.cancel()
		w.CloseEgress()
		if w.dns != nil {
			w.dns.Close()
		}
		w.stack.Close() // first, so that the guest hears the resets
		w.link.stop()
		w.stack.Wait()
	})
}
