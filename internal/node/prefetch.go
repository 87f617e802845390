package node

import (
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
)

// A node takes no hint for an actor that it does not have while so many others, for each worker, have no guest and no worker.
// A worker serves about so many requests while one hint holds.
const unstartedPerWorker = 16

// hint is a client's word that a request is coming. The zero value is no hint.
type hint struct {
	record  actor.Record // as the router saw it
	until   time.Time
	doubted bool
}

// Prefetch implements peer.Node. It only notes the hint. The scheduler says when there is room to act on it.
func (n *Node) Prefetch(_ context.Context, p peer.Prefetch) error {
	rec := p.Record
	cold := p.IfWarm && !n.cfg.Runtime.Cached(rec.Head.Root)
	n.mu.Lock()
	defer n.mu.Unlock()
	r := n.residents[rec.UID]
	if r == nil && cold {
		return &peer.TurnedBack{Reason: peer.Busy, Detail: "its last node no longer had it"}
	}
	leaving := !n.closing.IsZero() || !n.draining.IsZero()
	if leaving || r == nil && n.table.Unstarted(len(n.residents)) >= unstartedPerWorker*n.cfg.Workers {
		n.cfg.Metrics.Prefetches.WithLabelValues("refused").Inc()
		return nil
	}
	if r == nil {
		r = n.addResidentLocked(rec)
	}
	now := time.Now()
	trusted := n.predictor.Hint(rec.UID, now)
	r.hint = hint{record: rec, until: now.Add(lifecycle.HintFor), doubted: !trusted}
	r.poke()
	if trusted {
		n.cfg.Metrics.Prefetches.WithLabelValues("taken").Inc()
	} else {
		n.cfg.Metrics.Prefetches.WithLabelValues("doubted").Inc()
	}
	return nil
}

// forgetHint ends the hint, if there is one.
func (r *resident) forgetHint() {
	r.n.mu.Lock()
	defer r.n.mu.Unlock()
	r.hint = hint{}
}

// stepHint drops a hint that cannot be acted on, or the guest that a hint shows to be out of date.
func (r *resident) stepHint(v view) bool {
	if r.inc != nil || !v.Hinted() {
		return false
	}
	rec := v.hinted
	current := !rec.Held() && rec.Fence >= r.fence
	switch {
	case r.guest == nil && (!current || rec.Head.Build == "" || v.Closing || v.deleted):
		r.forgetHint()
	case r.guest != nil && current && rec.Fence > r.fence && rec.Head.Root != r.clean:
		r.discard() // The actor has run elsewhere since.
	default:
		return false
	}
	return true
}

// startFrozen restores rec's head with no worker and no lease. The guest is a cache of that head, like one that has been released.
func (n *Node) startFrozen(ctx context.Context, rec actor.Record) (Guest, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	t, err := n.cfg.Registry.TemplateOf(ctx, rec)
	if err != nil {
		return nil, err
	}
	if build := rec.Build(t); build != n.cfg.Runtime.NewestBuild() {
		retired, err := n.cfg.Registry.BuildRetired(ctx, build)
		if err != nil {
			return nil, err
		}
		if retired || !n.cfg.Runtime.HasBuild(build) {
			return nil, errors.New("its sandbox build is retired, or is not installed")
		}
	}
	return n.cfg.Runtime.StartFrozen(ctx, rec, t)
}
