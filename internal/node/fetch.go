package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

// maxFetched bounds Node.fetched. It is a judgement.
const maxFetched = 1024

// workingSet says where the pages are that a wake from a checkpoint will need.
type workingSet struct {
	known bool       // known is set once the other fields describe root.
	root  actor.Root // root is the checkpoint.
	far   bool       // far is set if its packs are on other machines.
	cold  bool       // cold is set if it is far, and its working set is not in this node's cache.
	fresh bool       // fresh is set if it was fetched without a worker, and the guest has not answered since.

	inColdTier bool // inColdTier is set if it has packs there, until its working set has been fetched.
	wasCached  bool // wasCached is set if this node had the checkpoint even before that fetch.

	// These are set while the working set is fetched without a worker.
	done   chan struct{}
	cancel context.CancelFunc
	// err is that of the fetch's context, and outcome the fetch's own. Both are set before done is closed.
	err, outcome error

	// fetchedAt is when that fetch ended, if this localActor saw it.
	fetchedAt time.Time
}

// locateWorkingSet finds out where the working set of rec's head is.
func (n *Node) locateWorkingSet(rec actor.Record) workingSet {
	set := workingSet{known: true, root: rec.Head.Root, far: n.cfg.Link != nil && !n.cfg.Link.Near(rec.Home())}
	set.cold = set.far && !set.root.IsZero() && !n.cfg.Runtime.Cached(set.root)
	set.fresh = !set.cold && n.fetched.Contains(set.root)
	set.inColdTier = n.cfg.Link != nil && rec.NeedsColdTier()
	return set
}

// swamped reports whether a request for a cold actor would wait for the link until its deadline.
func (n *Node) swamped(req *queuedRequest) bool {
	n.mu.Lock()
	newHere := !req.Record.Held() && n.actors[req.Record.UID] == nil
	swamped := newHere && n.table.Swamped(n.tenantOf(req.Record.ID).Name, req.slot.Arrived, req.deadline, req.queued)
	n.mu.Unlock()
	return swamped && n.locateWorkingSet(req.Record).cold
}

// stepFetch gets a cold actor's working set before the actor has a worker or an incarnation, if the scheduler says so.
func (a *localActor) stepFetch(v view) bool {
	set := &a.workingSet
	switch {
	case set.done != nil:
		if len(v.drops) > 0 || v.Closing {
			set.cancel()
			<-set.done
		} else if !closed(set.done) {
			return false
		}
		a.endFetch(v.head)
	case a.instance != nil:
		set.cold = set.cold && a.beforeFirstAnswer(v)
		set.fresh = set.fresh && a.beforeFirstAnswer(v)
		return false
	case v.head == nil || a.move.starts() && !v.head.Record.NeedsColdTier():
		return false
	case !set.known || set.root != v.head.Record.Head.Root:
		*set = a.node.locateWorkingSet(v.head.Record)
	case set.inColdTier && len(v.drops) == 0 && !v.Closing:
		fetchFromColdTier(a, v.head)
	case set.cold && v.Order == schedule.Fetch:
		set.beginFetch(a.node.ctx, a.node, v.head)
	default:
		return false
	}
	return true
}

// beginFetch fetches the working set in the background.
// The fetch outlives the request, because its client will try again, and must not start from nothing.
func (set *workingSet) beginFetch(ctx context.Context, n *Node, req *queuedRequest) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	rec := req.Record
	done := make(chan struct{})
	set.done = done
	set.cancel = cancel
	n.cfg.Metrics.Fetches.Inc()
	span := req.span.Child("fetch", time.Now())
	go func() {
		defer close(done)
		defer cancel()
		set.outcome = n.cfg.Link.Fetch(tracing.NewScope(span).In(ctx), rec) // If the wake needs something that is damaged, it will say so.
		set.err = ctx.Err()
		span.End(set.err)
	}()
}

// endFetch follows a fetch that has ended. head is the first request, or nil.
func (a *localActor) endFetch(head *queuedRequest) {
	set := &a.workingSet
	if !set.wasCached {
		a.node.fetched.Add(set.root, struct{}{})
	}
	set.inColdTier = set.inColdTier && set.err != nil
	set.done = nil
	set.cold = false
	set.fresh = true
	set.fetchedAt = time.Now()
	if errors.Is(set.err, context.DeadlineExceeded) {
		where := "the store"
		if set.inColdTier {
			where = "the cold tier's bucket"
		}
		a.wakeFailed(head, fmt.Errorf("its memory and files did not come from %s in time (%v)", where, set.outcome))
	}
}
