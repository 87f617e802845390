package router

import (
	"context"
	"net/http"
	"sync"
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

func (h *Holdings) add(holding peer.Holding) { h.known.Add(holding.ID, holding) }

// AskForHoldings returns Holdings that ask the directories through dialer, and answer nobody.
func AskForHoldings(dialer *peer.Dialer) *Holdings {
	h := newHoldings()
	h.dialer = dialer
	return h
}

// ShareHoldings returns Holdings that answer other routers through s, and ask them through dialer. Call it before s serves.
func ShareHoldings(s *http.Server, dialer *peer.Dialer) *Holdings {
	h := AskForHoldings(dialer)
	peer.HoldingQuestion.Handle(s, func(id actor.ID) (peer.Holding, error) {
		known, _ := h.known.Get(id)
		return known, nil
	})
	peer.HoldingNotice.Handle(s, func(holding peer.Holding) (bool, error) {
		h.add(holding)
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
	known, _ := h.known.Get(holding.ID)
	h.add(holding)
	if known == holding {
		return
	}
	if addr, ok := r.otherDirectoryOf(holding.ID); ok {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), r.cfg.Lease)
			defer cancel()
			_, _ = peer.HoldingNotice.Ask(ctx, h.dialer, addr, holding) // If this is lost, the next router reads the registry.
		}()
	}
}

// recall is how far a request has got through what is remembered of its actor.
type recall struct {
	// shared returns the directory's holding. It is nil until the router's own memory has been looked at.
	shared func() peer.Holding
	// over is set once only the registry is left.
	over bool
}

// rememberedRecord returns a record for a call to try without reading the registry, if there is one that it has not tried.
// That is first the router's own holding, and then the directory's.
func (rr *routedRequest) rememberedRecord(ctx context.Context) (_ actor.Record, ok bool) {
	r := rr.router
	if rr.Kind != peer.Call || rr.uncertain || rr.recall.over {
		return actor.Record{}, false
	}
	if rr.recall.shared == nil {
		rr.recall.shared = sync.OnceValue(func() peer.Holding { return r.askDirectory(ctx, rr.ID) })
		if own, _ := r.cfg.Holdings.known.Get(rr.ID); rr.isWorthTrying(own) {
			if !rr.queue.hasDelivered.Load() {
				go rr.recall.shared() // The actor may well have left RAM, and its wake should not wait for two round trips in turn.
			}
			return own.Record(), true
		}
	}
	rr.recall.over = true
	shared := rr.recall.shared()
	if !rr.isWorthTrying(shared) {
		return actor.Record{}, false
	}
	r.cfg.Holdings.add(shared)
	return shared.Record(), true
}

// askDirectory returns what an actor's directory remembers. That is zero if it gave no answer in time.
func (r *Router) askDirectory(ctx context.Context, id actor.ID) peer.Holding {
	addr, ok := r.otherDirectoryOf(id)
	if !ok {
		return peer.Holding{}
	}
	ctx, cancel := context.WithTimeout(ctx, r.cfg.Holdings.timeout)
	defer cancel()
	holding, err := peer.HoldingQuestion.Ask(ctx, r.cfg.Holdings.dialer, addr, id)
	if err != nil {
		return peer.Holding{}
	}
	return holding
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
