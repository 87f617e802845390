package router

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// handOverWait is how long a hold that is on its way waits for a worker.
const handOverWait = time.Minute

var errLastNode = errors.New("no other node serves")

// Relieved reports whether any node but the named one takes new actors.
func (r *Router) Relieved(name string) bool {
	r.members.mu.Lock()
	defer r.members.mu.Unlock()
	return slices.ContainsFunc(r.members.serving, func(n actor.Node) bool { return n.Node != name })
}

// Drain passes d to the named node. Only with force does it drain the last one that serves.
func (r *Router) Drain(ctx context.Context, name string, d peer.Drain, force bool) error {
	n, err := r.nodeNamed(name)
	if err != nil {
		return err
	}
	if !d.Undo && !force && !n.Draining && !r.Relieved(name) {
		return actor.Errorf(actor.Conflict, "%s is the last node that serves, so no actor could wake: add a node first, or force the drain", name)
	}
	err = r.cfg.Reach(n).Drain(ctx, d)
	if isVersionError(err) {
		return actor.Errorf(actor.NotDelivered, "%s refused the call: %v", name, err)
	}
	if err != nil && actor.CodeOf(err) == "" {
		return actor.Errorf(actor.Unconfirmed, "%s did not confirm it (%v): it is safe to make the same call again", name, err)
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

// HandOver resumes an actor that this node has let go of, with a hold until a time.
func (r *Router) HandOver(ctx context.Context, rec actor.Record, until time.Time) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() { // when a whole cluster stops, its nodes must not wait for each other
		for r.Relieved(r.cfg.Self.Node) && sleep(ctx, pollEvery) == nil {
		}
		giveUp(errLastNode)
	}()
	var err error
	for by := time.Now().Add(handOverWait); time.Now().Before(by) && time.Now().Before(until); _ = sleep(ctx, pollEvery) {
		req := &Request{ID: rec.ID, Kind: peer.Resume, Arrived: time.Now(), Wait: min(time.Until(by), time.Until(until))}
		req.Hold = peer.Hold{UID: rec.UID, For: time.Until(until)}
		if err = r.Do(ctx, req, func(peer.Event) error { return nil }); err == nil || actor.CodeOf(err) == actor.NotFound {
			return nil
		} else if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return err
}

// State is "serving", "draining", "drained" or "unreachable".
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
