// Package network is a guest's only network: a TCP/IP stack inside the node's process.
//
// The guest's frames never reach the host's kernel as packets. They end here, and only what this package chooses to
// pass on goes further, on sockets of the node's own. So a node that is stopped or partitioned silences its guests,
// with no firewall. Traffic is of three kinds:
//
//   - The node connects to the guest, to deliver requests (dial.go).
//   - The guest looks up names, and gets made-up addresses for those that its rules list (dns.go, alias.go).
//   - The guest connects outwards, if its Policy allows (policy.go). The node makes the same connection from the host,
//     and copies the data. Whatever leaves must first pass the Gate (egress.go and send.go).
//
// For some hosts the node also adds headers to the guest's requests (intercept.go).
// calls.go says which outbound connections are in use, and delivery.go which bytes a checkpoint would hold.
// address.go says which addresses are public, and which belong to the cluster's own machines.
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
	"time"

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
	// These are the stack's buffers for one connection, each way: dialBuffer for the node's own, and egressBuffer for the
	// guest's. A guest chooses how many it opens, so those get less.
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

// Network is the node's end of one guest's network.
type Network struct {
	stack     *stack.Stack
	link      *endpoint
	dns       *gonet.UDPConn
	policy    atomic.Pointer[Policy]
	kernel    atomic.Pointer[Kernel]
	flowRate  *rate.Limiter // flowRate paces new connections and real lookups.
	lastPort  atomic.Uint32 // lastPort picks the source port of the next Dial.
	calls     *calls
	trickles  trickles
	closeOnce sync.Once

	ctx    context.Context // ctx ends at Close.
	cancel context.CancelFunc

	mu          sync.Mutex
	gate        Gate                   // gate is nil while egress is closed.
	nextRound   func() <-chan struct{} // See SetRounds.
	flows       map[*flow]struct{}     // flows has the outbound connections and lookups in progress.
	flowsOfKind [flowKinds]int         // flowsOfKind counts them by kind.
	largeFlows  int                    // largeFlows counts those that have large buffers.
	flowBytes   int64                  // flowBytes is the sum of their costs.
	whole       map[*conn]struct{}     // whole has the open connections of Dial's that will carry no more to the guest.
	lingering   []*conn                // These are closed connections of Dial's. See maxLingering.
}

// New serves link, which the caller keeps. Nothing gets out until OpenEgress, or at all with a nil policy.
// The Network closes by itself when the other end of the link does.
func New(link *os.File, policy *Policy) (_ *Network, err error) {
	nw := &Network{flowRate: rate.NewLimiter(flowsPerSecond, maxFlows), flows: map[*flow]struct{}{}, nextRound: roundAtOnce}
	nw.calls = newCalls()
	nw.whole = map[*conn]struct{}{}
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

// configure sets up the stack's interface, its TCP options and the DNS socket.
func (nw *Network) configure() (err error) {
	s := nw.stack
	// The limit on connections is ours. This one, above it, only bounds the goroutines that refuse.
	s.SetTransportProtocolHandler(tcp.ProtocolNumber, tcp.NewForwarder(s, egressBuffer, 4*maxFlows, nw.forward).HandlePacket)
	s.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: nicID}})
	setTCP := func(o tcpip.SettableTransportProtocolOption) tcpip.Error {
		return s.SetTransportProtocolOption(tcp.ProtocolNumber, o)
	}
	address := tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: hostAddr.WithPrefix()}
	for _, err := range []tcpip.Error{
		setTCP(&tcpip.TCPSendBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: egressBuffer, Max: dialBuffer}),
		setTCP(&tcpip.TCPReceiveBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: egressBuffer, Max: dialBuffer}),
		setTCP(new(tcpip.TCPModerateReceiveBufferOption(false))),
		setTCP(new(tcpip.TCPDelayedACKEnabled(false))), // A guest that uses Nagle's algorithm would wait for it.
		setTCP(new(tcpip.TCPTimeWaitTimeoutOption(0))), // The link never reorders.
		s.CreateNIC(nicID, nw.link),
		s.AddProtocolAddress(nicID, address, stack.AddressProperties{}),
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

// SetRounds has later connections gather their small writes until the channel that next returns is closed, and only
// then ask the gate. That lets a node confirm the traffic of all its guests together. Without it, they ask at once.
func (nw *Network) SetRounds(next func() <-chan struct{}) {
	nw.mu.Lock()
	defer nw.mu.Unlock()
	nw.nextRound = next
}

func roundAtOnce() <-chan struct{} {
	begun := make(chan struct{})
	close(begun)
	return begun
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
	nw.calls.forgetAll()
	nw.HoldCalls(false)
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

// Input returns when a packet last went to the guest, and a channel that gets a value when one next does.
func (nw *Network) Input() (time.Time, <-chan struct{}) {
	return time.Unix(0, nw.link.lastSent.Load()), nw.link.sent
}

// LastTraffic returns when the guest last sent or got more than an acknowledgement or a keepalive.
func (nw *Network) LastTraffic() time.Time {
	return origin.Add(time.Duration(nw.link.lastTraffic.Load()))
}

// Close fails every connection.
func (nw *Network) Close() {
	nw.closeOnce.Do(func() {
		nw.cancel()
		nw.CloseEgress()
		if nw.dns != nil {
			nw.dns.Close()
		}
		nw.stack.Close() // The stack closes before the link, so that the guest hears the resets.
		nw.link.stop()
		nw.stack.Wait()
	})
}
