package network

import (
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// maxFlows bounds a guest's outbound connections and lookups, and so the node's memory and sockets.
	maxFlows = 256
	// flowsPerSecond paces connections and real lookups, which use up the node's ports and its resolver.
	flowsPerSecond = 200
)

// flowKind tells connections from lookups. A guest is assured of some of each, so that neither keeps the other out.
type flowKind int

const (
	connectionFlow flowKind = iota
	lookupFlow
	flowKinds
)

// flow is one outbound connection or lookup.
type flow struct {
	kind      flowKind
	gate      Gate
	nextRound func() <-chan struct{}
	buffers   *buffers
	cost      int64           // cost is what the flow has taken of flowMemory.
	ctx       context.Context // ctx ends when the flow is reset.
	cancel    context.CancelFunc

	// These are for the flow's trickleReader.
	trickles   *trickles
	guestSpoke atomic.Bool

	writes wait.Writes // writes are those to remote.

	mu     sync.Mutex   // mu is taken after Network.mu.
	guest  *conn        // guest is nil until both sides are connected.
	remote *net.TCPConn // remote is the host's connection to where the guest wants to go.
}

// beginFlow returns a new flow, or nil if egress is closed, the guest has too many, or the node has no room for more of
// this guest's. extra is what the flow may hold beside its buffers.
func (nw *Network) beginFlow(kind flowKind, extra int64) *flow {
	nw.mu.Lock()
	defer nw.mu.Unlock()
	if nw.gate == nil || len(nw.flows) >= maxFlows {
		return nil
	}
	f := &flow{kind: kind, gate: nw.gate, nextRound: nw.nextRound, buffers: &smallBuffers, trickles: &nw.trickles}
	if nw.largeFlows < maxLargeFlows && flowMemory.isRoomy() {
		f.buffers = &largeBuffers
	}
	f.cost = f.buffers.heap() + extra
	if !flowMemory.take(f.cost, nw.flowBytes, nw.flowsOfKind[kind] < assuredFlows) {
		return nil
	}
	nw.flowBytes += f.cost
	if f.buffers == &largeBuffers {
		nw.largeFlows++
	}
	f.ctx, f.cancel = context.WithCancel(nw.ctx)
	nw.flows[f] = struct{}{}
	nw.flowsOfKind[kind]++
	return f
}

func (nw *Network) endFlow(f *flow) {
	f.cancel()
	nw.mu.Lock()
	defer nw.mu.Unlock()
	delete(nw.flows, f)
	nw.flowsOfKind[f.kind]--
	nw.flowBytes -= f.cost
	flowMemory.give(f.cost)
	if f.buffers == &largeBuffers {
		nw.largeFlows--
	}
}

// passGate returns nil if what the guest has sent so far may leave.
func (f *flow) passGate() error {
	if err := f.gate(f.ctx); err != nil {
		return err
	}
	return f.ctx.Err()
}

// admit waits for the limit on new flows and for the gate. It returns nil when the flow may go outside.
func (nw *Network) admit(f *flow) error {
	if err := nw.flowRate.Wait(f.ctx); err != nil {
		return err
	}
	return f.passGate()
}

// reset ends the flow, in a way that neither side can take for a clean close.
func (f *flow) reset() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cancel()
	if f.guest != nil {
		f.guest.ep.Abort()
		f.remote.Close()
	}
}

// forward handles a guest's SYN. It connects first and answers after, so the guest sees a refusal as one.
// req.Complete(true) refuses the connection with a reset.
func (nw *Network) forward(req *tcp.ForwarderRequest) {
	id := req.ID()
	policy := nw.policy.Load()
	to, allowed := policy.match(netip.AddrPortFrom(netip.AddrFrom4(id.LocalAddress.As4()), id.LocalPort))
	var f *flow
	if allowed {
		var extra int64
		if policy.relayFor(to) != nil {
			extra = relayCost
		}
		f = nw.beginFlow(connectionFlow, extra)
	}
	if f == nil {
		req.Complete(true)
		return
	}
	defer nw.endFlow(f)
	if nw.policy.Load() != policy { // SetPolicy came too early to reset this flow
		req.Complete(true)
		return
	}

	call := nw.calls.begin(f.ctx)
	defer call.end()

	var remote *net.TCPConn
	var shared bool
	err := nw.admit(f)
	if err == nil {
		remote, shared, err = policy.dial(f.ctx, to, f.buffers)
	}
	if err != nil {
		req.Complete(true)
		return
	}
	defer remote.Close()
	// Until the guest closes cleanly, any end is a reset, this process's death too.
	remote.SetLinger(0)

	guest := nw.accept(f.ctx, req, f.buffers.stack)
	req.Complete(guest == nil)
	if guest == nil {
		return
	}
	defer guest.Close()
	call.attach(guest)
	guest.ep.SocketOptions().SetSendBufferSize(f.buffers.stack, true) // With true, the buffer does not grow.
	guest.ep.SocketOptions().SetReceiveBufferSize(f.buffers.stack, true)
	f.mu.Lock()
	f.guest = guest
	f.remote = remote
	f.mu.Unlock()
	if f.ctx.Err() != nil {
		f.reset()
		return
	}

	if relay := policy.relayFor(to); relay != nil {
		f.copyThrough(relay)
		return
	}
	send := func() error { return f.send(guest) }
	// An address that serves many sites would let the guest reach any of them, so it must name an allowed one.
	at := remote.RemoteAddr().(*net.TCPAddr).AddrPort()
	if shared && to.port == httpsPort && !policy.allowsSite("", at) {
		send = func() error {
			checked, err := checkHello(guest, func(name string) bool { return policy.allowsSite(name, at) })
			if err != nil {
				return err
			}
			return f.send(checked)
		}
	}
	f.copyBothWays(send)
}

// copyBothWays runs send and f.receive, and returns when all their data has been delivered. An error in either resets the flow.
func (f *flow) copyBothWays(send func() error) {
	var wg sync.WaitGroup
	for _, copyOneWay := range []func() error{send, f.receive} {
		wg.Go(func() {
			if copyOneWay() != nil {
				f.reset()
			}
		})
	}
	wg.Wait()
	f.drain()
}

// accept finishes the guest's handshake, or returns nil.
func (nw *Network) accept(ctx context.Context, req *tcp.ForwarderRequest, sendBuffer int64) *conn {
	// CreateEndpoint takes no context, and waits minutes for a frozen guest. Only an
	// abort of its endpoint stops it, and that endpoint may not exist yet when ctx ends.
	id := req.ID()
	returned := make(chan struct{})
	defer close(returned)
	defer context.AfterFunc(ctx, func() {
		for {
			if ep := nw.stack.FindTransportEndpoint(ipv4.ProtocolNumber, tcp.ProtocolNumber, id, nicID); ep != nil {
				ep.Abort()
			}
			select {
			case <-returned:
				return
			case <-time.After(time.Millisecond):
			}
		}
	})()
	var queue waiter.Queue
	ep, err := req.CreateEndpoint(&queue)
	if err != nil {
		return nil
	}
	return nw.newConn(&queue, ep, sendBuffer)
}

// receive copies to the guest. Input needs no gate.
func (f *flow) receive() error {
	if _, err := io.Copy(f.guest, f.input()); err != nil {
		return err
	}
	return f.guest.CloseWrite()
}
