package node

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// Concurrent requests may come by the hundred. So those that wait together for one port are a burst, whose ids are spent in one step.
//
// Such a burst fills the backlog of most servers, and the actor's goroutine must not wait for room in that. So once a port is known
// to listen, each request makes its own connection, after the one before it. To the request, that is only a longer backlog.

// These values are judgements.
const (
	// maxBurst keeps a burst within one transaction of the registry.
	maxBurst = 32
	// overtakeAfter is how long a request waits for the one before it to be written, which a server that is not reading can put off.
	overtakeAfter = 100 * time.Millisecond
)

// delivery is a request that is about to be delivered.
type delivery struct {
	req   *queuedRequest
	entry actor.Entry
}

// line keeps the requests that have been delivered in order, on their way to the guest. The zero value is empty.
type line struct {
	lastSent      <-chan struct{}         // lastSent is exchange.sent of the latest request.
	lastInput     <-chan struct{}         // lastInput is exchange.epochFixed of the latest that carries input.
	lastConnected map[int]<-chan struct{} // lastConnected is exchange.connected of the latest that had to connect, for each port.
}

// join puts an exchange last. connects is set if it has yet to make its connection.
func (l *line) join(x *exchange, connects bool) {
	x.sent = make(chan struct{})
	x.sendAfter, l.lastSent = l.lastSent, x.sent
	if x.carriesInput() {
		x.inputAfter, l.lastInput = l.lastInput, x.epochFixed
	}
	if !connects {
		return
	}
	if l.lastConnected == nil {
		l.lastConnected = map[int]<-chan struct{}{}
	}
	x.connected = make(chan struct{})
	x.connectAfter, l.lastConnected[x.port] = l.lastConnected[x.port], x.connected
}

// gatherBurst returns the first request, and up to room in all with those behind it that need no step or answer of their own.
func (a *localActor) gatherBurst(ctx context.Context, first delivery, room int) []delivery {
	inc := a.inc
	a.node.mu.Lock()
	slots := a.mailbox.First(min(room, maxBurst))
	a.node.mu.Unlock()
	burst := []delivery{first}
	if len(slots) == 0 || slots[0] != first.req.slot {
		return burst
	}
	port := inc.portOf(first.req)
	for _, slot := range slots[1:] {
		req := slot.Value
		alike := req.Kind == peer.Call && inc.portOf(req) == port && req.Fence() == inc.rec.Fence
		if !alike || req.isTimerCall() || req.CheckRollbacks(inc.rec.Rollbacks) != nil {
			break
		}
		entry := entryOf(req.Attempt, port != inc.spec.Port)
		_, spent, err := a.instance.Ledger().Lookup(ctx, entry.Key)
		if err != nil || spent || slices.ContainsFunc(burst, func(d delivery) bool { return d.entry.Key == entry.Key }) {
			break
		}
		burst = append(burst, delivery{req, entry})
	}
	return burst
}

// listening is Instance.Listening, until the incarnation ends.
func (a *localActor) listening(port int) (listens bool, err error) {
	err = a.interruptibly(func() (err error) {
		listens, err = a.instance.Listening(port)
		return err
	})
	return listens, err
}

// connect makes the connection of a request that was delivered without one.
func (x *exchange) connect() (net.Conn, error) {
	defer close(x.connected)
	if x.connectAfter != nil {
		select {
		case <-x.connectAfter:
		case <-x.lifetime.Done():
		}
	}
	return x.instance.Dial(x.lifetime, x.port)
}

// awaitTurnToSend waits until the request before this one has been written, or is slow.
func (x *exchange) awaitTurnToSend() {
	if x.inputAfter != nil {
		select {
		case <-x.inputAfter:
		case <-x.lifetime.Done():
		}
	}
	if x.sendAfter == nil || closed(x.sendAfter) {
		return
	}
	select {
	case <-x.sendAfter:
	case <-time.After(overtakeAfter):
	}
}
