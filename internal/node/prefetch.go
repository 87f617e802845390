package node

import (
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// unstartedPerWorker bounds the actors that have neither an instance nor a worker. Beyond it, the node takes
// no hint for an actor that it does not have. A worker serves about so many requests while one hint holds.
const unstartedPerWorker = 16

// hint is a client's word that a request is coming. The zero value is no hint.
type hint struct {
	record  actor.Record // record is the actor's, as the router saw it.
	until   time.Time    // until is when the hint expires.
	doubted bool         // doubted is set if the hints before this one were not followed by requests.
}

// Prefetch implements peer.Node. It only notes the hint. The scheduler says when there is room to act on it.
func (n *Node) Prefetch(_ context.Context, p peer.Prefetch) error {
	rec := p.Record
	cold := p.IfWarm && !n.cfg.Runtime.Cached(rec.Head.Root)
	n.mu.Lock()
	defer n.mu.Unlock()
	a := n.actors[rec.UID]
	if a == nil && cold {
		return &peer.TurnedBack{Reason: peer.Busy, Detail: detailNotCached}
	}
	if p.IfWarm && n.sendsHomeLocked(rec.UID) {
		return &peer.TurnedBack{Reason: peer.Busy, Detail: detailGoesHome}
	}
	leaving := n.closingLocked() || n.drain.active()
	full := a == nil && n.table.Unstarted(len(n.actors)) >= unstartedPerWorker*n.cfg.Workers
	if leaving || full {
		n.cfg.Metrics.Prefetches.WithLabelValues("refused").Inc()
		return nil
	}
	if a == nil {
		a = n.addActorLocked(rec)
	}
	now := time.Now()
	trusted := n.predictor.Hint(rec.UID, now)
	a.hint = hint{record: rec, until: now.Add(lifecycle.HintFor), doubted: !trusted}
	a.notify()
	if trusted {
		n.cfg.Metrics.Prefetches.WithLabelValues("taken").Inc()
	} else {
		n.cfg.Metrics.Prefetches.WithLabelValues("doubted").Inc()
	}
	return nil
}

// forgetHint ends the hint, if there is one.
func (a *localActor) forgetHint() {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	a.hint = hint{}
}

// stepHint drops a hint that cannot be acted on, or the instance that a hint shows to be out of date.
func (a *localActor) stepHint(v view) bool {
	rec := v.hinted
	current := !rec.Held() && rec.Fence >= a.fence
	hasMemory := rec.Head.Build != ""
	switch {
	case a.instance == nil && (!current || !hasMemory || v.Closing || v.deleted):
		a.forgetHint()
	case a.instance != nil && current && rec.Fence > a.fence && rec.Head.Root != a.cachedRoot:
		a.discard() // The actor has run elsewhere since.
	default:
		return false
	}
	return true
}

// startFrozen restores rec's head with no worker and no incarnation.
// The instance is a cache of that head, like one that has been released.
func (n *Node) startFrozen(ctx context.Context, rec actor.Record) (Instance, error) {
	ctx, cancel := wait.WithPatience(ctx, startTimeout)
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
