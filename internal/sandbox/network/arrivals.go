package network

import (
	"context"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// Each connection is read by a goroutine of its own, so the readers cannot tell which of two responses the guest wrote first.
// The link can, since it never reorders. This file notes when the first bytes on each connection of Dial's came over it.

// maxArrivals is how many segments of one connection are noted. It leaves room for informational responses, and is a judgement.
const maxArrivals = 64

// arrivals follows the connections of one link. The zero value is ready.
type arrivals struct {
	mu     sync.Mutex
	byPort map[uint16]*arrivalLog // The key is the port of the node's end.
	latest time.Time
}

// arrivalLog has the first segments of one connection. arrivals.mu guards it.
type arrivalLog struct {
	port      uint16
	connected bool
	firstByte seqnum.Value
	segments  []arrival

	// queued is closed once the guest has acknowledged more than ourFirstByte, or has hung up.
	queued       chan struct{}
	isQueued     bool
	ourFirstByte seqnum.Value
}

// arrival says when a segment came, and the offset of the byte that follows it.
type arrival struct {
	at  time.Time
	end int64
}

// follow begins the log of a connection that is about to be made from a port.
func (a *arrivals) follow(port uint16) *arrivalLog {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byPort == nil {
		a.byPort = map[uint16]*arrivalLog{}
	}
	a.byPort[port] = &arrivalLog{port: port, queued: make(chan struct{})}
	return a.byPort[port]
}

func (a *arrivals) forget(log *arrivalLog) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byPort[log.port] == log {
		delete(a.byPort, log.port)
	}
}

// note is given each of the guest's TCP segments, in the link's order, before the stack is.
func (a *arrivals) note(segment header.TCP) {
	if len(segment) < header.TCPMinimumSize {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	log := a.byPort[segment.DestinationPort()]
	size := len(segment) - int(segment.DataOffset())
	if log == nil {
		return
	}
	log.noteAcknowledgement(segment)
	switch {
	case segment.Flags().Contains(header.TCPFlagSyn | header.TCPFlagAck):
		log.connected = true
		log.ourFirstByte = seqnum.Value(segment.AckNumber())
		log.firstByte = seqnum.Value(segment.SequenceNumber()).Add(1)
	case log.connected && size > 0 && len(log.segments) < maxArrivals:
		// A connection that has been reused may get a segment of its last answer again.
		if end := seqnum.Value(segment.SequenceNumber()).Add(seqnum.Size(size)); log.firstByte.LessThan(end) {
			log.segments = append(log.segments, arrival{at: a.nowLocked(), end: int64(log.firstByte.Size(end))})
		}
	}
}

func (log *arrivalLog) noteAcknowledgement(segment header.TCP) {
	acknowledges := segment.Flags().Contains(header.TCPFlagAck) && log.ourFirstByte.LessThan(seqnum.Value(segment.AckNumber()))
	ends := segment.Flags().Intersects(header.TCPFlagFin | header.TCPFlagRst)
	if log.connected && (acknowledges || ends) && !log.isQueued {
		log.isQueued = true
		close(log.queued)
	}
}

// restart has the log begin again, after so many bytes.
func (a *arrivals) restart(log *arrivalLog, read int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	log.firstByte = log.firstByte.Add(seqnum.Size(read))
	log.segments = log.segments[:0]
}

// Queued is closed once the guest has acknowledged a byte on a connection of Dial's, or has hung up.
func (c *conn) Queued() <-chan struct{} { return c.arrivals.queued }

// nowLocked never returns one time twice, however coarse the clock is.
func (a *arrivals) nowLocked() time.Time {
	now := time.Now()
	if !now.After(a.latest) {
		now = a.latest.Add(time.Nanosecond)
	}
	a.latest = now
	return now
}

// ArrivedAt returns when a byte that has been read from a connection of Dial's came from the guest, or else the present time.
// Of two bytes on different connections, the one that the guest sent first has the earlier time.
func (c *conn) ArrivedAt(offset int64) time.Time {
	a := &c.network.link.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, segment := range c.arrivals.segments {
		if offset < segment.end {
			return segment.at
		}
	}
	return a.nowLocked()
}

// Sent returns how many bytes the guest has sent on a connection of Dial's, as far as its first segments go. They may not be readable yet.
func (c *conn) Sent(ctx context.Context) (sent int64) {
	c.network.link.catchUp(ctx)
	a := &c.network.link.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, segment := range c.arrivals.segments {
		sent = max(sent, segment.end)
	}
	return sent
}
