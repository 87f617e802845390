package node

import (
	"errors"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// serveLimits changes the limits of an actor that this node holds. Such a change has no place in the mailbox,
// since the request that holds the others up may be the very one that needs more memory.
func (n *Node) serveLimits(req *queuedRequest) error {
	n.mu.Lock()
	a := n.actors[req.Record.UID]
	if a != nil {
		a.limits = append(a.limits, req)
		a.notify()
	}
	n.mu.Unlock()
	if a == nil {
		return &peer.TurnedBack{Reason: peer.Stale, Detail: detailMoved}
	}
	select {
	case answer := <-req.next:
		return answer()
	case <-req.ctx.Done():
		return req.ctx.Err()
	}
}

// changeLimits makes the first change of limits that waits, and answers it.
func (a *localActor) changeLimits(req *queuedRequest) {
	a.node.mu.Lock()
	a.limits = a.limits[1:]
	a.node.mu.Unlock()
	if err := a.setLimits(req); err != nil {
		req.finish(err)
		return
	}
	answer := peer.Event{Stage: peer.Begun, Header: http.Header{}}
	template := a.inc.spec.Limits()
	if template.With(actor.Limits{Disk: a.disk}).Disk != template.With(a.inc.rec.Limits).Disk {
		answer.Header.Set(peer.HeaderDiskPending, "true")
	}
	req.next <- func() error { return req.emit(answer) }
}

// setLimits writes new limits to the actor's record, and then puts them in force.
func (a *localActor) setLimits(req *queuedRequest) error {
	if req.ctx.Err() != nil || a.inc == nil || req.Fence() != a.inc.rec.Fence {
		return &peer.TurnedBack{Reason: peer.Stale, Detail: detailMoved}
	}
	// An attempt can lie in the network until long after its client was refused. If its router is still there, it reads again.
	if req.Record.Revision < a.inc.limitsRevision {
		return &peer.TurnedBack{Reason: peer.Stale, Detail: "the limits kept changing"}
	}
	change := req.Limits
	if a.inc.rec.TemplateUID != (actor.UID{}) { // It may have had another template when the change was planned.
		change.Template = a.inc.spec.Limits()
	}
	step, err := ownership.SetLimits(a.inc.rec, change)
	if err != nil {
		return err
	}
	limit := a.inc.spec.Limits().With(step.Record.Limits).Memory
	if err := a.interruptibly(func() error { return a.instance.CheckMemory(limit) }); err != nil {
		return err
	}
	ctx, cancel := a.inc.within(req.ctx)
	defer cancel()
	if err := a.node.cfg.Registry.CheckSeries(ctx, req.Series); err != nil {
		return err
	}
	if !a.apply(step) {
		return errors.New("the incarnation ended during a change of limits")
	}
	a.inc.limitsRevision = a.inc.rec.Revision
	if err := a.applyLimits(); err != nil {
		// A guest must not run with limits that its record no longer allows. Its next wake has the new ones.
		a.fail(err)
		return actor.Errorf(actor.Unconfirmed, "the limits were changed, and the actor crashed as they took effect: %v", err)
	}
	return nil
}

// applyLimits gives the instance the limits in the actor's record.
func (a *localActor) applyLimits() error {
	if a.inc.trial != nil {
		a.inc.trial.follow(a.inc.rec)
	}
	limits := a.inc.spec.Limits().With(a.inc.rec.Limits)
	return a.interruptibly(func() error { return a.instance.SetLimits(limits) })
}
