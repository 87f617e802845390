package router

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These times are judgements.
const (
	// handOverWait is how long an actor that is handed over may wait for a worker on another node.
	handOverWait = time.Minute
	// undoDrainWait bounds the check that follows a drain, with the order that may take the drain back.
	undoDrainWait = 30 * time.Second
	// endHoldWait is how long a stop waits for the registry to end a hold. The actor is saved by then.
	endHoldWait = 30 * time.Second
	// An actor that has gone to sleep to make room is left there for comeBackAfter.
	comeBackAfter = 10 * time.Second
	// comeBackWait is how long each try to resume it lasts. That is short, since its clients' requests queue behind the try.
	comeBackWait = 2 * time.Second
)

// ErrLastNode means that an actor could not be handed over, because there is nowhere for it to go.
var ErrLastNode = errors.New("no other node serves")

// drainAsks is how often a drain asks the other nodes, while none that may be serving has answered.
// If they are silent that takes two default leases, so a node that is only busy has time to answer.
const drainAsks = 20

// Relieved reports whether any node but the named one takes new actors.
func (r *Router) Relieved(name string) bool {
	r.nodes.mu.Lock()
	defer r.nodes.mu.Unlock()
	return slices.ContainsFunc(r.nodes.serving, func(n actor.Node) bool { return n.Node != name })
}

// Drain passes d to the named node. It refuses to drain the last node that serves, unless force is set.
func (r *Router) Drain(ctx context.Context, name string, d peer.Drain, force bool) error {
	n, err := r.nodeNamed(name)
	if err != nil && r.nodes.mayBeRestarting(name) {
		return actor.Errorf(actor.NotDelivered, "%s has just stopped: try again once it is back", name)
	}
	if err != nil {
		return err
	}
	if n.Draining || d.Undo || force {
		return r.sendDrain(ctx, n, d)
	}
	if !r.Relieved(name) {
		return lastNodeRefusal(name)
	}
	if err := r.sendDrain(ctx, n, d); err != nil {
		return err
	}

	// Another drain may have passed that check at the same time. Each asks the nodes after its own order, so at least one sees both.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), undoDrainWait)
	defer cancel()
	refusal := r.checkAnotherServes(ctx, name)
	if refusal == nil {
		return nil
	}
	return cmp.Or(r.sendDrain(ctx, n, peer.Drain{Undo: true}), refusal)
}

func lastNodeRefusal(name string) error {
	return actor.Errorf(actor.Conflict, "%s is the last node that serves, so no actor could wake: add a node first, or force the drain", name)
}

// checkAnotherServes returns nil once a node besides the named one has said that it is not draining. The registry may be behind,
// so its word is taken only for a node that answers in another version of the protocol, as in an upgrade.
// That word counts once it shows this drain, so that of two drains at least one sees both.
func (r *Router) checkAnotherServes(ctx context.Context, name string) error {
	for range drainAsks {
		announced := slices.ContainsFunc(r.nodes.all(), func(n actor.Node) bool { return n.Node == name && n.Draining })
		others := r.Loads(ctx, func(h actor.Holder) bool { return h.Node != name })
		others = slices.DeleteFunc(others, func(other NodeLoad) bool { return other.Draining })
		if len(others) == 0 {
			return lastNodeRefusal(name)
		}
		if slices.ContainsFunc(others, func(other NodeLoad) bool { return other.Reachable }) {
			return nil
		}
		pause := pollEvery
		if slices.ContainsFunc(others, func(other NodeLoad) bool { return other.Problem != "" }) {
			if announced {
				return nil
			}
			pause = askTimeout // The registry gets as long as a silent node.
		}
		_ = wait.Sleep(ctx, pause)
	}
	return actor.Errorf(actor.Conflict, "%s may be the last node that serves, since no other answers: try again, or force the drain", name)
}

func (r *Router) sendDrain(ctx context.Context, n actor.Node, d peer.Drain) error {
	err := r.cfg.Reach(n).Drain(ctx, d)
	if isVersionError(err) {
		return actor.Errorf(actor.NotDelivered, "%s refused the call: %v", n.Node, err)
	}
	if err != nil && actor.CodeOf(err) == "" {
		return actor.Errorf(actor.Unconfirmed, "%s did not confirm it (%v): it is safe to make the same call again", n.Node, err)
	}
	return err
}

// Load asks the named node what it is doing.
func (r *Router) Load(ctx context.Context, name string) (NodeLoad, error) {
	for {
		if loads := r.Loads(ctx, func(h actor.Holder) bool { return h.Node == name }); len(loads) > 0 {
			return loads[0], nil
		}
		if _, err := r.nodeNamed(name); err != nil {
			return NodeLoad{}, err
		}
	}
}

// HandOver resumes, on another node, an actor that this node has released while the actor had a hold. The error may be ErrLastNode.
func (r *Router) HandOver(ctx context.Context, rec actor.Record) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		// When a whole cluster stops, its nodes must not wait for each other.
		for r.Relieved(r.cfg.Self.Node) {
			if wait.Sleep(ctx, pollEvery) != nil {
				break
			}
		}
		giveUp(ErrLastNode)
	}()
	return r.resumeForHold(ctx, rec)
}

// resumeForHold wakes an actor on any node, unless it has been woken or paused meanwhile. If it gives up, the actor's timer goes on trying.
func (r *Router) resumeForHold(ctx context.Context, rec actor.Record) (err error) {
	deadline := time.Now().Add(min(handOverWait, time.Until(rec.Hold.End())))
	for time.Now().Before(deadline) {
		req := &Request{ID: rec.ID, UID: rec.UID, Kind: peer.Resume, Arrived: time.Now(), Wait: time.Until(deadline)}
		req.ForHold = true
		err = r.Do(ctx, req, func(peer.Event) error { return nil })
		if err == nil || actor.CodeOf(err) == actor.NotFound {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		_ = wait.Sleep(ctx, pollEvery)
	}
	return err
}

// EndHold ends the hold in the record of an actor that this node has released, unless another node has woken the actor.
func (r *Router) EndHold(ctx context.Context, released actor.Record) error {
	ctx, cancel := context.WithTimeout(ctx, endHoldWait)
	defer cancel()
	for {
		rec, err := r.Lookup(ctx, released.ID)
		if err != nil || rec.UID != released.UID || rec.Held() || rec.Hold != released.Hold {
			return err
		}
		if _, _, err := r.cfg.Registry.Apply(ctx, ownership.StayAsleep(rec)); !errors.Is(err, actor.ErrFenced) {
			return err
		}
	}
}

// afterFailedMove resumes an actor that a move has put to sleep in the middle of its hold, and has not woken again.
func (r *Router) afterFailedMove(id actor.ID) {
	ctx, cancel := context.WithTimeout(context.Background(), handOverWait)
	defer cancel()
	if rec, err := r.Lookup(ctx, id); err == nil {
		_ = r.BringBack(ctx, rec, actor.Absence{Since: time.Now(), Limit: rec.Hold.End()}) // If this fails, the actor has its timer.
	}
}

// ComeBack resumes an actor that this node has put to sleep between two outbound calls, because RAM was short.
// It keeps trying until limit, when those calls would have ceased to hold the actor.
func (r *Router) ComeBack(ctx context.Context, rec actor.Record, limit time.Time) error {
	return r.BringBack(ctx, rec, actor.Absence{Since: time.Now(), Limit: limit})
}

// BringBack is ComeBack for an actor that was released with a hold earlier, perhaps by another node.
func (r *Router) BringBack(ctx context.Context, rec actor.Record, away actor.Absence) error {
	limit := away.Limit
	first := away.Since // Every try counts as having arrived then, and so keeps the actor's place in line.
	if rec.GaveWay {
		first = first.Add(comeBackAfter)
	}
	for pause := time.Until(first); wait.Sleep(ctx, pause) == nil && time.Now().Before(limit); pause = pollEvery {
		req := &Request{ID: rec.ID, UID: rec.UID, Kind: peer.Resume, Arrived: first, Wait: time.Since(first) + comeBackWait}
		req.ForHold = true
		err := r.Do(ctx, req, func(peer.Event) error { return nil })
		if err == nil || actor.CodeOf(err) == actor.NotFound {
			return nil
		}
		if time.Since(first) < req.Wait { // It was refused at once, and the next try would be too.
			_ = wait.Sleep(ctx, comeBackWait)
		}
	}
	return ctx.Err()
}

// keepAsleep is the first step of a pause of an actor that sleeps in the middle of a hold, and so would be resumed.
// It also serves Request.StopsWakes.
func (rr *routedRequest) keepAsleep(untilDeadline context.Context, rec actor.Record) (nextStep, error) {
	if err := rr.CheckRollbacks(rec.Rollbacks); err != nil {
		return finished, err
	}
	err := rr.router.cfg.Registry.CheckSeries(untilDeadline, rr.Series)
	if actor.CodeOf(err) != "" {
		return finished, err
	}
	if err == nil {
		_, _, err = rr.router.cfg.Registry.Apply(untilDeadline, ownership.StayAsleep(rec))
	}
	if err == nil {
		rr.StopsWakes = false
	}
	if err != nil && !errors.Is(err, actor.ErrFenced) {
		rr.uncertain = true
		rr.obstacle = "the registry did not answer"
		_ = wait.Sleep(untilDeadline, pollEvery)
	}
	return planAgain, nil
}

// State returns "serving", "draining", "drained" or "unreachable".
func (l NodeLoad) State() string {
	switch {
	case !l.Reachable:
		return "unreachable"
	case !l.Draining:
		return "serving"
	case l.Left > 0:
		return "draining"
	}
	return "drained"
}
