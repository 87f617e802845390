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

// queuedRequest is an attempt in a mailbox. Whoever takes it out sends on next, once.
type queuedRequest struct {
	*peer.Attempt
	slot     *mailbox.QueuedRequest[*queuedRequest]
	ctx      context.Context // ends when its client or router goes
	emit     func(peer.Event) error
	queued   time.Time
	deadline time.Time
	span     *tracing.Span

	// next is what the request's own goroutine does for it, so that the local actor never waits for a client.
	next chan func() error
}

// trace returns nil if there is no request.
func (req *queuedRequest) trace() *tracing.Span {
	if req == nil {
		return nil
	}
	return req.span
}

func (req *queuedRequest) finish(err error) { req.next <- func() error { return err } }

func turnBack(slots []*mailbox.QueuedRequest[*queuedRequest], reason peer.Reason, detail string) {
	for _, s := range slots {
		s.Value.finish(&peer.TurnedBack{Reason: reason, Detail: detail})
	}
}

// Serve implements peer.Node.
func (n *Node) Serve(ctx context.Context, attempt *peer.Attempt, emit func(peer.Event) error) error {
	if attempt.Trace.Span == "" {
		return n.serve(ctx, attempt, nil, emit)
	}
	span := tracing.Begin(attempt.Trace, "node")
	span.Set("actor", string(attempt.Record.ID))
	span.SetNumber("fence", int64(attempt.Fence()))
	err := n.serve(ctx, attempt, span, emit)
	if back, ok := errors.AsType[*peer.TurnedBack](err); ok && back.Reason != peer.Failed {
		span.Set("turned_back", back.Reason.String())
		span.End(nil)
	}
	span.End(err)
	return err
}

// serve keeps the deadline, and not the local actor, so that it holds whatever the local actor is waiting for.
func (n *Node) serve(ctx context.Context, attempt *peer.Attempt, span *tracing.Span, emit func(peer.Event) error) error {
	now := time.Now()
	req := &queuedRequest{Attempt: attempt, ctx: ctx, span: span, queued: now, deadline: now.Add(attempt.Wait), next: make(chan func() error, 1)}
	req.emit = func(e peer.Event) error {
		if err := ctx.Err(); err != nil { // parts of the answer may have been skipped since
			return err
		}
		return emit(e)
	}
	if attempt.Kind == peer.Reboot {
		return n.serveReboot(req)
	}
	if attempt.Kind == peer.Limit {
		return n.serveLimits(req)
	}
	req.slot = &mailbox.QueuedRequest[*queuedRequest]{Router: attempt.Router, Counter: attempt.Counter, After: attempt.After,
		Arrived: now.Add(-attempt.Age), Bytes: len(attempt.Body), Value: req}
	if n.swamped(req) {
		return &peer.TurnedBack{Reason: peer.Swamped, Detail: "more actors wait for the store than it can serve in time"}
	}
	a, err := n.enqueue(req, attempt.IfWarm && !n.cfg.Runtime.Cached(attempt.Record.Head.Root))
	if err != nil {
		return err
	}
	_ = emit(peer.Event{Stage: peer.Queued}) // if that fails, ctx ends

	expired := time.NewTimer(time.Until(req.deadline))
	defer expired.Stop()
	for graced := false; ; graced = true {
		select {
		case next := <-req.next:
			return next()
		case <-ctx.Done():
			a.withdraw(req, peer.Stale, "an earlier request was withdrawn")
		case <-expired.C:
			if !a.expire(req, graced) {
				expired.Reset(lifecycle.WakeGrace)
				continue
			}
		}
		a.notify()
		return (<-req.next)()
	}
}

// expire refuses a request whose time is up, unless it should get lifecycle.WakeGrace.
func (a *localActor) expire(req *queuedRequest, graced bool) bool {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	if !graced && a.waking && a.mailbox.Head() == req.slot {
		return false
	}
	if a.mailbox.Expire(req.slot) {
		req.finish(actor.Errorf(actor.NotDelivered, "%s", a.whyHeldLocked(time.Now())))
	}
	return true
}

// enqueue puts a request in its actor's mailbox. With ifHere, it does so only if there already is one.
func (n *Node) enqueue(req *queuedRequest, ifHere bool) (*localActor, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.closing.IsZero() {
		return nil, &peer.TurnedBack{Reason: peer.Busy, Detail: stopping}
	}
	if err := req.ctx.Err(); err != nil {
		return nil, err
	}
	uid := req.Record.UID
	a := n.actors[uid]
	if a == nil && !n.draining.IsZero() {
		return nil, &peer.TurnedBack{Reason: peer.Busy, Detail: draining}
	}
	if a == nil && ifHere {
		return nil, &peer.TurnedBack{Reason: peer.Busy, Detail: "its last node no longer had it"}
	}
	if a == nil && !req.Record.Held() && n.table.Hopeless(req.slot.Arrived, req.deadline, req.queued) {
		return nil, &peer.TurnedBack{Reason: peer.Swamped, Detail: n.explainLocked("more actors wait for a worker than can get one in time")}
	}
	if a == nil {
		a = n.addActorLocked(req.Record)
	}
	switch err := a.mailbox.Put(req.slot); {
	case errors.Is(err, mailbox.ErrFull):
		return nil, actor.Errorf(actor.Overloaded, "%v: send fewer requests at once", err)
	case err != nil:
		return nil, &peer.TurnedBack{Reason: peer.Stale, Detail: err.Error()}
	}
	if req.Kind == peer.Call {
		n.predictor.Observe(uid, req.queued)
		a.hint = hint{}
	}
	a.notify()
	return a, nil
}

func (n *Node) addActorLocked(rec actor.Record) *localActor {
	a := newLocalActor(n, rec)
	n.actors[rec.UID] = a
	n.work.Go(a.run)
	return a
}
