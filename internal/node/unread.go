package node

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A request that the node cuts off before its response counts as having run only if the guest has read all of it, or still can.
// It cannot if the node had yet to write some of it, or if a reboot ends the guest. A repeat is then told that the outcome is unknown.

// readingWait is how long a reboot waits to hear what the guest has read. It is a judgement.
const readingWait = 300 * time.Millisecond

// receipt is what is known of whether the guest got a request. The zero value is ready.
type receipt struct {
	// meter is nil until the request has a connection that can tell.
	meter atomic.Pointer[MeteredConn]
	// doubted is set once the request has been cut off, and the guest may never have all of it.
	doubted atomic.Bool
}

func (r *receipt) follow(conn net.Conn) {
	if meter, ok := conn.(MeteredConn); ok {
		r.meter.Store(&meter)
	}
}

// noteUnread comes just before a halt. It doubts each request that the guest is not seen to have read.
func (inc *incarnation) noteUnread() {
	var asking sync.WaitGroup
	inc.node.mu.Lock()
	for x := range inc.exchanges {
		meter := x.receipt.meter.Load()
		if !x.working || !x.began.IsZero() || meter == nil {
			continue
		}
		x.receipt.doubted.Store(true)
		asking.Go(func() {
			sentWhole := x.sentWhole.Load()
			read, more := (*meter).Reading(true)
			x.receipt.doubted.Store(!sentWhole || read == 0 || more)
		})
	}
	inc.node.mu.Unlock()
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		asking.Wait()
	}()
	select {
	case <-answered:
	case <-time.After(readingWait):
	}
}

// noteUnanswered follows a request that has ended with no response. No cut can hold its end before this returns.
func (x *exchange) noteUnanswered() {
	cutShort := x.lifetime.Err() != nil && !x.sentWhole.Load()
	if !cutShort && !x.receipt.doubted.Load() {
		return
	}
	x.unread.Store(true)
	if !x.concurrent && x.inc.ctx.Err() == nil { // fixEpoch sees to a concurrent one.
		x.instance.Ledger().Add(x.finalEntry(x.entry.Epoch))
	}
}

// ofUnknownOutcome returns the entry for a request that the guest may or may not have carried out.
func ofUnknownOutcome(entry actor.Entry) actor.Entry {
	entry.Undone = true
	entry.Reach = actor.UndoneInPart
	return entry
}
