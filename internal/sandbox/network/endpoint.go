package network

import (
	"bytes"
	"context"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

// linkBuffer is how much may wait in the link for a guest that is not reading. The
// default holds three frames, and each one dropped costs a retransmission timeout.
const linkBuffer = 4 << 20

// frames lends read buffers, so that an idle Network holds none.
var frames = sync.Pool{New: func() any { return new([1 << 16]byte) }}

// endpoint joins the stack to the link. gVisor's own, fdbased, keeps a thread in poll(2)
// for each link; this one waits in Go's poller. The link has only two ends, so it needs no ARP.
type endpoint struct {
	// lastSent is when a packet last went to the guest, in Unix nanoseconds. sent gets a value each time.
	lastSent atomic.Int64
	sent     chan struct{}
	arrivals arrivals
	// lastTraffic is when a packet that was more than an acknowledgement last passed in either direction, as the time since origin.
	lastTraffic atomic.Int64

	// taken counts the bytes that have been read from the link, and handled those that have also been passed on.
	// taking is held during a read, and guards taken.
	taking  sync.Mutex
	taken   int64
	handled atomic.Int64

	file       *os.File
	raw        syscall.RawConn
	dispatcher stack.NetworkDispatcher // dispatcher is set before receive starts.
}

// newEndpoint works on a copy of link's descriptor, so the caller keeps link.
func newEndpoint(link *os.File) (*endpoint, error) {
	raw, err := link.SyscallConn()
	if err != nil {
		return nil, err
	}
	var fd int
	if err := raw.Control(func(theirs uintptr) { fd, err = unix.FcntlInt(theirs, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return nil, err
	}
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		unix.Close(fd)
		return nil, err
	}
	setBuffer(fd, unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, linkBuffer)
	e := &endpoint{file: os.NewFile(uintptr(fd), "guest link"), sent: make(chan struct{}, 1)}
	e.raw, err = e.file.SyscallConn()
	return e, err
}

func (e *endpoint) stop() { e.file.Close() }

// receive passes the guest's frames to the stack. It returns when either end of the link has closed.
func (e *endpoint) receive() {
	for {
		var frame *[1 << 16]byte
		var n int
		var readErr error
		err := e.raw.Read(func(fd uintptr) bool {
			frame = frames.Get().(*[1 << 16]byte)
			e.taking.Lock()
			defer e.taking.Unlock()
			if n, _, readErr = unix.Recvfrom(int(fd), frame[:], unix.MSG_DONTWAIT); readErr == unix.EAGAIN {
				frames.Put(frame)
				return false
			}
			e.taken += int64(max(n, 0))
			return true
		})
		if err != nil || readErr != nil || n == 0 {
			return
		}
		e.handle(frame[:n])
		e.handled.Add(int64(n))
		frames.Put(frame)
	}
}

// catchUp returns once the frames that the guest has sent so far have been handled, or ctx has ended.
func (e *endpoint) catchUp(ctx context.Context) {
	var waiting int
	e.taking.Lock()
	_ = e.raw.Control(func(fd uintptr) { waiting, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) }) // Nothing waits in a closed link.
	sent := e.taken + int64(waiting)
	e.taking.Unlock()
	for e.handled.Load() < sent && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

// handle passes on whole TCP and UDP packets from the guest's address. The rest, which no
// guest needs, never reaches the stack's parsers.
func (e *endpoint) handle(frame []byte) {
	if len(frame) < header.EthernetMinimumSize {
		return
	}
	payload := frame[header.EthernetMinimumSize:]
	switch header.Ethernet(frame).Type() {
	case header.ARPProtocolNumber:
		e.answerARP(payload)
	case header.IPv4ProtocolNumber:
		ip := header.IPv4(payload)
		if !ip.IsValid(len(ip)) || ip.SourceAddress() != guestAddr {
			return
		}
		hasOptions := ip.HeaderLength() != header.IPv4MinimumSize
		isFragment := ip.More() || ip.FragmentOffset() != 0
		if hasOptions || isFragment {
			return
		}
		if ip.TransportProtocol() == header.TCPProtocolNumber {
			e.arrivals.note(ip.Payload())
		}
		e.noteTraffic(ip.TransportProtocol(), ip.Payload(), len(ip.Payload()))
		if p := ip.TransportProtocol(); p == header.TCPProtocolNumber || p == header.UDPProtocolNumber {
			// The stack would keep any padding after the packet, and not count it.
			pkt := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(ip[:ip.TotalLength()])})
			e.dispatcher.DeliverNetworkPacket(header.IPv4ProtocolNumber, pkt)
			pkt.DecRef()
		}
	}
}

// origin has a reading of the monotonic clock. So a time that is counted from it keeps its order if the wall clock is set.
var origin = time.Now()

// noteTraffic is given the start of a packet's payload, and the size of all of it. It leaves out TCP's keepalives and their answers.
func (e *endpoint) noteTraffic(protocol tcpip.TransportProtocolNumber, start []byte, size int) {
	segment := header.TCP(start)
	isTCP := protocol == header.TCPProtocolNumber && len(segment) >= header.TCPMinimumSize
	if !isTCP || segment.Flags() != header.TCPFlagAck || size != int(segment.DataOffset()) {
		e.lastTraffic.Store(int64(time.Since(origin)))
	}
}

// answerARP tells the guest the host's hardware address, if that is what it asks for.
func (e *endpoint) answerARP(request header.ARP) {
	if !request.IsValid() || request.Op() != header.ARPRequest || !bytes.Equal(request.ProtocolAddressTarget(), HostIP.AsSlice()) {
		return
	}
	reply := make(header.ARP, header.ARPSize)
	reply.SetIPv4OverEthernet()
	reply.SetOp(header.ARPReply)
	copy(reply.HardwareAddressSender(), HostMAC)
	copy(reply.ProtocolAddressSender(), HostIP.AsSlice())
	copy(reply.HardwareAddressTarget(), GuestMAC)
	copy(reply.ProtocolAddressTarget(), GuestIP.AsSlice())
	e.send(header.ARPProtocolNumber, [][]byte{reply})
}

// send writes one frame to the link. It never waits, since the guest may be frozen. A full link drops the frame, and
// TCP sends it again.
func (e *endpoint) send(protocol tcpip.NetworkProtocolNumber, payload [][]byte) {
	eth := make(header.Ethernet, header.EthernetMinimumSize)
	eth.Encode(&header.EthernetFields{SrcAddr: tcpip.LinkAddress(HostMAC), DstAddr: tcpip.LinkAddress(GuestMAC), Type: protocol})
	e.raw.Control(func(fd uintptr) {
		unix.SendmsgBuffers(int(fd), append([][]byte{eth}, payload...), nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	})
}

// The rest implements stack.LinkEndpoint.

func (e *endpoint) WritePackets(pkts stack.PacketBufferList) (int, tcpip.Error) {
	for _, pkt := range pkts.AsSlice() {
		transport := pkt.TransportHeader().Slice()
		e.noteTraffic(pkt.TransportProtocolNumber, transport, len(transport)+pkt.Data().Size())
		e.send(pkt.NetworkProtocolNumber, pkt.AsSlices())
	}
	e.lastSent.Store(time.Now().UnixNano())
	select {
	case e.sent <- struct{}{}:
	default:
	}
	return pkts.Len(), nil
}

func (e *endpoint) Attach(d stack.NetworkDispatcher) {
	if d != nil { // A removed interface drops packets by itself.
		e.dispatcher = d
	}
}

// Capabilities waives the check of received checksums: a socket pair damages nothing.
func (*endpoint) Capabilities() stack.LinkEndpointCapabilities {
	return stack.CapabilityRXChecksumOffload
}

func (e *endpoint) IsAttached() bool                      { return e.dispatcher != nil }
func (*endpoint) MTU() uint32                             { return MTU - header.EthernetMinimumSize }
func (*endpoint) SetMTU(uint32)                           {}
func (*endpoint) MaxHeaderLength() uint16                 { return 0 }
func (*endpoint) LinkAddress() tcpip.LinkAddress          { return "" }
func (*endpoint) SetLinkAddress(tcpip.LinkAddress)        {}
func (*endpoint) ARPHardwareType() header.ARPHardwareType { return header.ARPHardwareNone }
func (*endpoint) AddHeader(*stack.PacketBuffer)           {}
func (*endpoint) ParseHeader(*stack.PacketBuffer) bool    { return true }
func (*endpoint) SetOnCloseAction(func())                 {}
func (*endpoint) Close()                                  {}
func (*endpoint) Wait()                                   {}
