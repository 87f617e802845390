package node

import (
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

// maxFetched bounds Node.fetched.
const maxFetched = 1024

// workingSet is how far a checkpoint's working set is from this node.
type workingSet struct {
	known bool
	root  actor.Root
	far   bool // its packs are on other machines
	cold  bool // and its working set is not here
	fresh bool // or was fetched without a worker, and it has not answered since

	// These are set while it is fetched without a worker.
	done   chan struct{}
	cancel context.CancelFunc
	err    error // is set before done is closed

	// fetchedAt is when that ended, if this local actor saw it.
	fetchedAt time.Time
}

func (n *Node) locateWorkingSet(rec actor.Record) workingSet {
	set := workingSet{known: true, root: rec.Head.Root, far: n.cfg.Link != nil && !n.cfg.Link.Near(rec.Home())}
	set.cold = set.far && !set.root.IsZero() && !n.cfg.Runtime.Cached(set.root)
	set.fresh = !set.cold && n.fetched.Contains(set.root)
	return set
}

// swamped reports whether a request for a cold actor would wait for the link until its deadline.
func (n *Node) swamped(req *queuedRequest) bool {
	n.mu.Lock()
	swamped := !req.Record.Held() && n.actors[req.Record.UID] == nil && n.table.Swamped(req.slot.Arrived, req.deadline, req.queued)
	n.mu.Unlock()
	return swamped && n.locateWorkingSet(req.Record).cold
}

// stepFetch gets a cold actor's bytes before it has a worker or a lease, if the scheduler says so.
// The fetch outlives the request: its client will try again, and must not start from nothing.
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
		a.node.fetched.Add(set.root, struct{}{})
		set.done = nil
		set.cold = false
		set.fresh = true
		set.fetchedAt = time.Now()
		if errors.Is(set.err, context.DeadlineExceeded) {
			a.wakeFailed(v.head, errors.New("its memory and files did not come from the store in time"))
		}
	case a.instance != nil:
		first := a.running() && (a.lastWake.unused || v.awaitingResponse)
		set.cold = set.cold && first
		set.fresh = set.fresh && first
		return false
	case v.head == nil || a.move.starts():
		return false
	case !set.known || set.root != v.head.Record.Head.Root:
		*set = a.node.locateWorkingSet(v.head.Record)
	case set.cold && v.order == schedule.Fetch:
		ctx, cancel := context.WithTimeout(a.node.ctx, startTimeout)
		rec, done := v.head.Record, make(chan struct{})
		set.done = done
		set.cancel = cancel
		a.node.cfg.Metrics.Fetches.Inc()
		span := v.head.span.Child("fetch", time.Now())
		go func() {
			defer close(done)
			defer cancel()
			_ = a.node.cfg.Link.Fetch(tracing.NewScope(span).In(ctx), rec) // if the wake needs what is damaged, it will say so
			set.err = ctx.Err()
			span.End(set.err)
		}()
	default:
		return false
	}
	return true
}
