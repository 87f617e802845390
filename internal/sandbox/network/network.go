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
	stack     *stack.Stack
	link      *endpoint
	dns       *gonet.UDPConn
	policy    atomic.Pointer[Policy]
	flowRate  *rate.Limiter
	lastPort  atomic.Uint32
	closeOnce sync.Once

	ctx    context.Context // ends at Close
	cancel context.CancelFunc

	mu         sync.Mutex
	gate       Gate               // nil while shut
	flows      map[*flow]struct{} // outbound connections and lookups
	largeFlows int                // how many of them have large buffers
	lingering  []tcpip.Endpoint   // see maxLingering
}

// New serves link, which the caller keeps. Nothing gets out until OpenEgress, or at all with a nil policy.
// The Network closes by itself when the other end of the link does.
func New(link *os.File, policy *Policy) (_ *Network, err error) {
	nw := &Network{flowRate: rate.NewLimiter(flowsPerSecond, maxFlows), flows: map[*flow]struct{}{}}
	nw.policy.Store(cmp.Or(policy, new(Policy)))
	if nw.link, err = newEndpoint(link); err != nil {
		return nil, fmt.Errorf("take the guest's link: %w", err)
	}
	nw.ctx, nw.cancel = context.WithCancel(context.Background())
	nw.lastPort.Store(rand.Uint32())
	nw.stack = stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
	})
	if err := nw.configure(); err != nil {
		nw.Close()
		return nil, fmt.Errorf("set up the guest's network: %w", err)
	}
	go nw.serveDNS()
	go func() {
		nw.link.receive()
		nw.Close()
	}()
	return nw, nil
}

func (nw *Network) configure() (err error) {
	s := nw.stack
	// The limit on connections is ours. This one, above it, only bounds the goroutines that refuse.
	s.SetTransportProtocolHandler(tcp.ProtocolNumber, tcp.NewForwarder(s, egressBuffer, 4*maxFlows, nw.forward).HandlePacket)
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
		s.CreateNIC(nicID, nw.link),
		s.AddProtocolAddress(nicID, tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: hostAddr.WithPrefix()}, stack.AddressProperties{}),
		// Stand in for every address, to forward or to refuse.
		s.SetPromiscuousMode(nicID, true),
		s.SetSpoofing(nicID, true),
	} {
		if err != nil {
			return errors.New(err.String())
		}
	}
	nw.dns, err = gonet.DialUDP(s, &tcpip.FullAddress{NIC: nicID, Addr: hostAddr, Port: 53}, nil, ipv4.ProtocolNumber)
	return err
}

// OpenEgress lets outbound traffic leave through gate. Each connection keeps the gate that it began under.
func (nw *Network) OpenEgress(gate Gate) {
	nw.mu.Lock()
	defer nw.mu.Unlock()
	if nw.ctx.Err() == nil {
		nw.gate = gate
	}
}

// CloseEgress resets all outbound connections, and refuses new ones until OpenEgress.
func (nw *Network) CloseEgress() {
	nw.mu.Lock()
	defer nw.mu.Unlock()
	nw.gate = nil
	for f := range nw.flows {
		f.reset()
	}
}

// SetPolicy resets all outbound connections, since the new policy may not allow them, and has new ones follow it.
func (nw *Network) SetPolicy(policy *Policy) {
	nw.mu.Lock()
	defer nw.mu.Unlock()
	nw.policy.Store(policy)
	for f := range nw.flows {
		f.reset()
	}
}

// Close fails every connection.
func (nw *Network) Close() {
	nw.closeOnce.Do(func() {
		nw.cancel()
		nw.CloseEgress()
		if nw.dns != nil {
			nw.dns.Close()
		}
		nw.stack.Close() // first, so that the guest hears the resets
		nw.link.stop()
		nw.stack.Wait()
	})
}
