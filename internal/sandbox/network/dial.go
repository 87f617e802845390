package network

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"
)

const (
	lowestPort = 1024
	// Dial waits firstSYNTimeout for an answer from its first port, and twice as long for each next one, up to
	// maxSYNTimeout.
	firstSYNTimeout = 20 * time.Millisecond
	maxSYNTimeout   = 2 * time.Second
)

var errNextPort = errors.New("try the next source port")

// Dial connects to a port of the guest. If nothing listens there, the error is syscall.ECONNREFUSED.
//
// A restored guest may remember a connection from the source port that we pick, and in
// TIME-WAIT it may ignore our SYN. TCP would try again after a second. So ports run on from
// a random start, which makes that rare, and an unanswered SYN soon gives way to the next port.
// On a busy machine, the guest may therefore accept a connection that ends with nothing sent.
func (nw *Network) Dial(ctx context.Context, port int) (net.Conn, error) {
	for timeout := firstSYNTimeout; ; timeout = min(2*timeout, maxSYNTimeout) {
		from := lowestPort + nw.lastPort.Add(1)%(1<<16-lowestPort)
		c, err := nw.connect(ctx, uint16(from), uint16(port), timeout)
		if err == nil {
			return c, nil
		}
		if err != errNextPort {
			return nil, fmt.Errorf("connect to the guest's port %d: %w", port, err)
		}
	}
}

// connect makes one try from one source port. It returns errNextPort if that is taken, or the guest does not answer in
// time.
func (nw *Network) connect(ctx context.Context, from, to uint16, timeout time.Duration) (_ *conn, err error) {
	if nw.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	var queue waiter.Queue
	ep, problem := nw.stack.NewEndpoint(tcp.ProtocolNumber, ipv4.ProtocolNumber, &queue)
	if problem != nil {
		return nil, errors.New(problem.String())
	}
	defer func() {
		if err != nil {
			ep.Close()
		}
	}()
	ep.SocketOptions().SetSendBufferSize(dialBuffer, true) // With true, the buffer does not grow.
	ep.SocketOptions().SetReceiveBufferSize(dialBuffer, false)
	entry, settled := waiter.NewChannelEntry(waiter.WritableEvents)
	queue.EventRegister(&entry)
	defer queue.EventUnregister(&entry)

	var arrivals *arrivalLog
	if problem = ep.Bind(tcpip.FullAddress{Addr: hostAddr, Port: from}); problem == nil {
		arrivals = nw.link.arrivals.follow(from)
		defer func() {
			if err != nil {
				nw.link.arrivals.forget(arrivals)
			}
		}()
		problem = ep.Connect(tcpip.FullAddress{Addr: guestAddr, Port: to})
	}
	if _, started := problem.(*tcpip.ErrConnectStarted); started {
		select {
		case <-settled:
			problem = ep.LastError()
		case <-time.After(timeout):
			return nil, errNextPort
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-nw.ctx.Done():
		}
	}
	if nw.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	switch problem.(type) {
	case nil:
		c := nw.newConn(&queue, ep, dialBuffer)
		c.arrivals = arrivals
		return c, nil
	case *tcpip.ErrPortInUse:
		return nil, errNextPort
	case *tcpip.ErrConnectionRefused:
		return nil, syscall.ECONNREFUSED
	}
	return nil, errors.New(problem.String())
}

// conn is a connection with the guest.
type conn struct {
	*gonet.TCPConn
	network    *Network
	ep         tcpip.Endpoint
	id         Connection
	sendBuffer int64        // sendBuffer is the most bytes that may wait for the guest.
	call       *call        // call is nil unless the connection is an outbound one.
	arrivals   *arrivalLog  // arrivals is nil unless the connection is from Dial.
	written    atomic.Int64 // written counts what the guest has been sent, or is being sent.
	read       atomic.Int64 // read counts what has been read since the connection was made or reused.
	closed     atomic.Bool
	// closedEarly is set if the guest had yet to acknowledge some bytes at the close. Network.mu guards it.
	closedEarly bool

	mu      sync.Mutex // mu is taken after Network.mu and calls.mu.
	writers int        // writers counts the writes in progress.
}

func (nw *Network) newConn(queue *waiter.Queue, ep tcpip.Endpoint, sendBuffer int64) *conn {
	c := &conn{TCPConn: gonet.NewTCPConn(queue, ep), network: nw, ep: ep, sendBuffer: sendBuffer}
	// These fail only if the connection has already ended, and then nothing is left to read.
	ours, _ := ep.GetLocalAddress()
	theirs, _ := ep.GetRemoteAddress()
	addr, _ := netip.AddrFromSlice(ours.Addr.AsSlice())
	c.id = Connection{Port: theirs.Port, Peer: netip.AddrPortFrom(addr, ours.Port)}
	return c
}

// Read gives io.EOF only for the guest's own clean close. The stack also gives it after our
// Close, and after a reset that a Write has reported, which would pass off half an answer as whole.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	c.read.Add(int64(n))
	switch {
	case err != io.EOF:
	case c.closed.Load():
		err = net.ErrClosed
	case tcp.EndpointState(c.ep.State()) == tcp.StateError:
		err = syscall.ECONNRESET
	}
	if c.call == nil {
		return n, err
	}
	if n > 0 {
		if err := c.call.sent(p[:n]); err != nil {
			return 0, err
		}
	}
	if err == io.EOF {
		c.call.guestClosed()
	}
	if err != nil {
		c.call.readEnded(err)
	}
	return n, err
}

// The stack keeps each write as a segment of its own, which costs about 700 bytes, and counts only the bytes in it. So a
// write of less than smallWrite goes in only while less than writesAhead times its size is waiting. In whatever order
// such writes come, at most about 300 of them wait.
const (
	smallWrite  = 4 << 10
	writesAhead = 32
)

func (c *conn) Write(p []byte) (int, error) {
	defer c.beginWrite()()
	c.noteWrite(p)
	if c.call != nil {
		c.call.got(p)
	}
	room := c.sendBuffer
	if len(p) > 0 && len(p) < smallWrite {
		room = min(room, int64(len(p))*writesAhead)
	}
	c.ep.SocketOptions().SetSendBufferSize(room, false)
	return c.TCPConn.Write(p)
}

func (c *conn) CloseWrite() error {
	defer c.beginWrite()()
	if c.call != nil {
		c.call.serverClosed()
	}
	return c.TCPConn.CloseWrite()
}

// Connection names the connection as the guest knows it.
func (c *conn) Connection() Connection { return c.id }

// Abort resets the connection.
func (c *conn) Abort() { c.ep.Abort() }

func (c *conn) Close() error {
	if !c.closed.Swap(true) && c.call == nil {
		return c.network.closeDialled(c)
	}
	return c.TCPConn.Close()
}
