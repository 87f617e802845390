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

// arrival is how far a checkpoint's working set is from this node.
type arrival struct {
	known bool
	root  actor.Root
	far   bool // its packs are on other machines
	cold  bool // and its working set is not here
	fresh bool // or was fetched without a worker, and it has not answered since

	// These are set while it is fetched without a worker.
	done   chan struct{}
	cancel context.CancelFunc
	err    error // is set before done is closed

	// fetchedAt is when that ended, if this resident saw it.
	fetchedAt time.Time
}

func (n *Node) arrivalOf(rec actor.Record) arrival {
	a := arrival{known: true, root: rec.Head.Root, far: n.cfg.Link != nil && !n.cfg.Link.Near(rec.Home())}
	a.cold = a.far && !a.root.IsZero() && !n.cfg.Runtime.Cached(a.root)
	a.fresh = !a.cold && n.fetched.Contains(a.root)
	return a
}

// swamped reports whether a letter for a cold actor would wait for the link until its deadline.
func (n *Node) swamped(l *letter) bool {
	n.mu.Lock()
	swamped := !l.Record.Held() && n.residents[l.Record.UID] == nil && n.table.Swamped(l.slot.Arrived, l.deadline, l.queued)
	n.mu.Unlock()
	return swamped && n.arrivalOf(l.Record).cold
}

// stepFetch gets a cold actor's bytes before it has a worker or a lease, if the scheduler says so.
// The fetch outlives the letter: its client will try again, and must not start from nothing.
func (r *resident) stepFetch(v view) bool {
	a := &r.arrival
	switch {
	case a.done != nil:
		if len(v.drops) > 0 || v.Closing {
			a.cancel()
			<-a.done
		} else if !closed(a.done) {
			return false
		}
		r.n.fetched.Add(a.root, struct{}{})
		a.done = nil
		a.cold = false
		a.fresh = true
		a.fetchedAt = time.Now()
		if errors.Is(a.err, context.DeadlineExceeded) {
			r.wakeFailed(v.head, errors.New("its memory and files did not come from the store in time"))
		}
	case r.guest != nil:
		first := r.running() && (r.woke.unused || v.unbegun)
		a.cold = a.cold && first
		a.fresh = a.fresh && first
		return false
	case v.head == nil || r.move.starts():
		return false
	case !a.known || a.root != v.head.Record.Head.Root:
		*a = r.n.arrivalOf(v.head.Record)
	case a.cold && v.order == schedule.Fetch:
		ctx, cancel := context.WithTimeout(r.n.ctx, startTimeout)
		rec, done := v.head.Record, make(chan struct{})
		a.done = done
		a.cancel = cancel
		r.n.cfg.Metrics.Fetches.Inc()
		span := v.head.span.Child("fetch", time.Now())
		go func() {
			defer close(done)
			defer cancel()
			_ = r.n.cfg.Link.Fetch(tracing.NewScope(span).In(ctx), rec) // if the wake needs what is damaged, it will say so
			a.err = ctx.Err()
			span.End(a.err)
		}()
	default:
		return false
	}
	return true
}
