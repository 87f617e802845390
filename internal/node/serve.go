package node

import (
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

// letter is an attempt in a mailbox. Whoever takes it out sends on next, once.
type letter struct {
	*peer.Attempt
	slot     *mailbox.QueuedRequest[*letter]
	ctx      context.Context // ends when its client or router goes
	emit     func(peer.Event) error
	queued   time.Time
	deadline time.Time
	span     *tracing.Span

	// next is what the letter's own goroutine does for it, so that the resident never waits for a client.
	next chan func() error
}

// trace returns nil if there is no letter.
func (l *letter) trace() *tracing.Span {
	if l == nil {
		return nil
	}
	return l.span
}

func (l *letter) finish(err error) { l.next <- func() error { return err } }

func turnBack(slots []*mailbox.QueuedRequest[*letter], reason peer.Reason, detail string) {
	for _, s := range slots {
		s.Value.finish(&peer.TurnedBack{Reason: reason, Detail: detail})
	}
}

// Serve implements peer.Node.
func (n *Node) Serve(ctx context.Context, a *peer.Attempt, emit func(peer.Event) error) error {
	if a.Trace.Span == "" {
		return n.serve(ctx, a, nil, emit)
	}
	span := tracing.Begin(a.Trace, "node")
	span.Set("actor", string(a.Record.ID))
	span.SetNumber("fence", int64(a.Fence()))
	err := n.serve(ctx, a, span, emit)
	if back, ok := errors.AsType[*peer.TurnedBack](err); ok && back.Reason != peer.Failed {
		span.Set("turned_back", back.Reason.String())
		span.End(nil)
	}
	span.End(err)
	return err
}

// serve keeps the deadline, and not the resident, so that it holds whatever the resident is waiting for.
func (n *Node) serve(ctx context.Context, a *peer.Attempt, span *tracing.Span, emit func(peer.Event) error) error {
	now := time.Now()
	l := &letter{Attempt: a, ctx: ctx, span: span, queued: now, deadline: now.Add(a.Wait), next: make(chan func() error, 1)}
	l.emit = func(e peer.Event) error {
		if err := ctx.Err(); err != nil { // parts of the answer may have been skipped since
			return err
		}
		return emit(e)
	}
	if a.Kind == peer.Reboot {
		return n.serveReboot(l)
	}
	if a.Kind == peer.Limit {
		return n.serveLimits(l)
	}
	l.slot = &mailbox.QueuedRequest[*letter]{Router: a.Router, Counter: a.Counter, After: a.After,
		Arrived: now.Add(-a.Age), Bytes: len(a.Body), Value: l}
	if n.swamped(l) {
		return &peer.TurnedBack{Reason: peer.Swamped, Detail: "more actors wait for the store than it can serve in time"}
	}
	r, err := n.post(l, a.IfWarm && !n.cfg.Runtime.Cached(a.Record.Head.Root))
	if err != nil {
		return err
	}
	_ = emit(peer.Event{Stage: peer.Queued}) // if that fails, ctx ends

	expired := time.NewTimer(time.Until(l.deadline))
	defer expired.Stop()
	for graced := false; ; graced = true {
		select {
		case next := <-l.next:
			return next()
		case <-ctx.Done():
			r.withdraw(l, peer.Stale, "an earlier request was withdrawn")
		case <-expired.C:
			if !r.expire(l, graced) {
				expired.Reset(lifecycle.WakeGrace)
				continue
			}
		}
		r.poke()
		return (<-l.next)()
	}
}

// expire refuses a letter whose time is up, unless it should get lifecycle.WakeGrace.
func (r *resident) expire(l *letter, graced bool) bool {
	r.n.mu.Lock()
	defer r.n.mu.Unlock()
	if !graced && r.waking && r.box.Head() == l.slot {
		return false
	}
	if r.box.Expire(l.slot) {
		l.finish(actor.Errorf(actor.NotDelivered, "%s", r.whyHeldLocked(time.Now())))
	}
	return true
}

// post puts a letter in its actor's mailbox. With ifHere, it does so only if there already is one.
func (n *Node) post(l *letter, ifHere bool) (*resident, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.closing.IsZero() {
		return nil, &peer.TurnedBack{Reason: peer.Busy, Detail: stopping}
	}
	if err := l.ctx.Err(); err != nil {
		return nil, err
	}
	uid := l.Record.UID
	r := n.residents[uid]
	if r == nil && !n.draining.IsZero() {
		return nil, &peer.TurnedBack{Reason: peer.Busy, Detail: draining}
	}
	if r == nil && ifHere {
		return nil, &peer.TurnedBack{Reason: peer.Busy, Detail: "its last node no longer had it"}
	}
	if r == nil && !l.Record.Held() && n.table.Hopeless(l.slot.Arrived, l.deadline, l.queued) {
		return nil, &peer.TurnedBack{Reason: peer.Swamped, Detail: n.explainLocked("more actors wait for a worker than can get one in time")}
	}
	if r == nil {
		r = n.addResidentLocked(l.Record)
	}
	switch err := r.box.Put(l.slot); {
	case errors.Is(err, mailbox.ErrFull):
		return nil, actor.Errorf(actor.Overloaded, "%v: send fewer requests at once", err)
	case err != nil:
		return nil, &peer.TurnedBack{Reason: peer.Stale, Detail: err.Error()}
	}
	if l.Kind == peer.Call {
		n.predictor.Observe(uid, l.queued)
		r.hint = hint{}
	}
	r.poke()
	return r, nil
}

func (n *Node) addResidentLocked(rec actor.Record) *resident {
	r := newResident(n, rec)
	n.residents[rec.UID] = r
	n.work.Go(r.run)
	return r
}
