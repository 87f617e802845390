package router

import (
	"context"

	"github.com/torpor-dev/torpor/internal/node/peer"
)

// Only a call may follow another request into a mailbox, and only if that is a call too. Any other kind may have to be made again
// after it has had its turn, which must not be after a later request. So that other routers' requests do not pass one that is
// kept back for this reason, it reserves its place. So does one with a large body. See mailbox.Reservation.

// reservation is a request's place in a mailbox that it has yet to be sent to. The zero value is none.
type reservation struct {
	at     *knownNode
	cancel context.CancelFunc
}

// reserve asks the node of a route to keep the request's place, until ctx or the reservation ends.
func (rr *routedRequest) reserve(ctx context.Context, at *route) {
	if rr.reservation.at == at.to {
		return
	}
	rr.reservation.end()
	r := rr.router
	ctx, cancel := context.WithCancel(ctx)
	rr.reservation = reservation{at.to, cancel}
	message := &peer.Attempt{
		Kind:     peer.Reserve,
		Record:   at.rec,
		Router:   r.cfg.Self.Boot,
		Counter:  rr.place.Counter,
		Transfer: rr.transfer(),
	}
	rr.stamp(message)
	go func() {
		_ = r.cfg.Reach(at.to.Node).Serve(ctx, message, func(peer.Event) error { return nil }) // The request needs no reservation to run.
	}()
	r.setReserved(rr, at)
}

func (r *reservation) end() {
	if r.cancel != nil {
		r.cancel()
	}
	*r = reservation{}
}

// setReserved has the request behind rr reserve its place along the same route.
func (r *Router) setReserved(rr *routedRequest, at *route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	rr.queue.SetReserved(rr.place, at)
}
