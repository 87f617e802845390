package router

import (
	"context"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// A call to a held actor needs no read of the registry. A router remembers where it has seen each actor's calls delivered,
// and tells one node, that actor's directory, which other routers ask.
//
// What is remembered may be of any age, and nothing ever revokes it. That is safe because an attempt names its fence, and a node
// that does not hold the actor under that fence turns it back. So a holding only chooses where to try first.
// No answer or error is ever drawn from one.

// These values are judgements.
const (
	// maxHoldings takes about 16 MiB. Eight directories then have room for ten times the 40,000 active actors of the design.
	maxHoldings = 1 << 16
	// directoryTimeout is how long a request waits for a directory, before it reads the registry instead.
	directoryTimeout = 30 * time.Millisecond
)

// Holdings is what one node remembers of where actors are held, for its own router and as a directory.
type Holdings struct {
	known *lru.Cache[actor.ID, peer.Holding]
	// dialer is nil if the node shares nothing.
	dialer  *peer.Dialer
	timeout time.Duration
}

func newHoldings() *Holdings {
	known, _ := lru.New[actor.ID, peer.Holding](maxHoldings) // Only a size below 1 is an error.
	return &Holdings{known: known, timeout: directoryTimeout}
}

// ShareHoldings returns Holdings that answer other routers through s, and ask them through dialer. Call it before s serves.
func ShareHoldings(s *http.Server, dialer *peer.Dialer) *Holdings {
	h := newHoldings()
	h.dialer = dialer
	peer.HoldingQuestion.Handle(s, func(id actor.ID) (peer.Holding, error) {
		holding, _ := h.known.Get(id)
		return holding, nil
	})
	peer.HoldingNotice.Handle(s, func(holding peer.Holding) (bool, error) {
		h.known.Add(holding.ID, holding)
		return true, nil
	})
	return h
}

// otherDirectoryOf returns the address of an actor's directory, unless that is this node or there is none to ask.
func (r *Router) otherDirectoryOf(id actor.ID) (addr string, ok bool) {
	directory, ok := r.nodes.directoryOf(id)
	return directory.Addr, ok && directory.Holder != r.cfg.Self && r.cfg.Holdings.dialer != nil
}

// remember notes where an actor is held, and tells its directory if that is news.
func (r *Router) remember(holding peer.Holding) {
	h := r.cfg.Holdings
	if known, _ := h.known.Get(holding.ID); known == holding {
		return
	}
	h.known.Add(holding.ID, holding)
	if addr, ok := r.otherDirectoryOf(holding.ID); ok {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), r.cfg.Lease)
			defer cancel()
			_, _ = peer.HoldingNotice.Ask(ctx, h.dialer, addr, holding) // If this is lost, the next router reads the registry.
		}()
	}
}

// recall is how far a request has got through what is remembered of its actor.
type recall uint8

const (
	recallOwn     recall = iota // The router's own memory comes next.
	recallShared                // The actor's directory comes next.
	recallNothing               // Only the registry is left.
)

// rememberedRecord returns a record for a call to try without reading the registry, if there is one that it has not tried.
func (rr *routedRequest) rememberedRecord(ctx context.Context) (_ actor.Record, ok bool) {
	h := rr.router.cfg.Holdings
	if rr.Kind != peer.Call || rr.uncertain || rr.recall == recallNothing {
		return actor.Record{}, false
	}
	if rr.recall == recallOwn {
		rr.recall = recallShared
		if own, _ := h.known.Get(rr.ID); rr.isWorthTrying(own) {
			return own.Record(), true
		}
	}
	rr.recall = recallNothing
	addr, ok := rr.router.otherDirectoryOf(rr.ID)
	if !ok {
		return actor.Record{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, h.timeout)
	defer cancel()
	shared, err := peer.HoldingQuestion.Ask(ctx, h.dialer, addr, rr.ID)
	if err != nil || !rr.isWorthTrying(shared) {
		return actor.Record{}, false
	}
	h.known.Add(rr.ID, shared)
	return shared.Record(), true
}

// isWorthTrying reports whether a holding may still be true, as far as the router knows.
// It is false for one that would make the router refuse the request, since only the registry's word is good for that.
func (rr *routedRequest) isWorthTrying(h peer.Holding) bool {
	seen := rr.router.cachedRecord(rr.queue)
	outdated := h.Created < seen.Created || h.UID == seen.UID && h.Fence < seen.Fence
	tried := h.UID == rr.uid && h.Fence <= rr.fence
	return !outdated && !tried && rr.router.Alive(h.Holder) && rr.isFor(h.Record()) && !rr.predates(h.Created)
}

// checkHolding reads the record once a remembered holder has been silent for so long.
// The channel is closed if the actor turns out to have left that holder, which is then not worth waiting for.
func (r *Router) checkHolding(ctx context.Context, sent actor.Record, after time.Duration) (left <-chan struct{}, stop func() bool) {
	closed := make(chan struct{})
	timer := time.AfterFunc(after, func() {
		rec, _, err := r.cfg.Registry.Get(ctx, sent.ID)
		moved := err == nil && (rec.UID != sent.UID || rec.Fence != sent.Fence)
		if moved || actor.CodeOf(err) == actor.NotFound {
			close(closed)
		}
	})
	return closed, timer.Stop
}
