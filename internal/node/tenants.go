package node

import (
	"context"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// Tenants is what a node needs to know of the cluster's tenants. No method makes a call, or waits.
type Tenants interface {
	// Of returns the tenant that owns an actor, or the zero one.
	Of(actor.ID) actor.Tenant
	// WantPermits says that Node.Claims may have changed.
	WantPermits()
}

func (n *Node) tenantOf(id actor.ID) actor.Tenant {
	if n.cfg.Tenants == nil {
		return actor.Tenant{}
	}
	return n.cfg.Tenants.Of(id)
}

// noteTenantLocked adds the actor's tenant to its report to the scheduler.
func (a *localActor) noteTenantLocked(s *schedule.State) {
	t := a.node.tenantOf(a.id)
	s.Owner = schedule.Owner{Tenant: t.Name, Quota: t.Quotas.Workers}
	if s.Quota > 0 && s.Wants && !a.running() {
		a.node.cfg.Tenants.WantPermits()
	}
}

// checkStoredQuota refuses a request that would give new work to the guest of a tenant that stores too much.
func (n *Node) checkStoredQuota(req *queuedRequest) error {
	if req.Kind != peer.Call && req.Kind != peer.Resume || req.ForHold {
		return nil
	}
	err := n.tenantOf(req.Record.ID).CheckStored()
	if err != nil && n.goesOnWithWork(req) {
		return nil
	}
	if err != nil && req.Remembered { // The actor may have been deleted since, which the router then finds out.
		return &peer.TurnedBack{Reason: peer.Stale, Detail: err.Error()}
	}
	if err == nil || req.Kind != peer.Call {
		return err
	}
	// The refusal says that the request was not delivered, which is not true of a repeat. That gets its answer, and reaches no guest.
	switch spent, failure := n.isSpent(req); {
	case failure != nil:
		return actor.Errorf(actor.NotDelivered, "%v, and it is not known whether this is a repeat: %v", err, failure)
	case spent:
		return nil
	}
	return err
}

// underWayFor is how long after its last work an actor may still have a stream to resume. The guest agent keeps one for 7 minutes.
const underWayFor = 10 * time.Minute

// goesOnWithWork reports whether a request only follows, feeds, ends or saves a command, in an actor that may have one under way.
func (n *Node) goesOnWithWork(req *queuedRequest) bool {
	onlySaves := req.Durable && req.Port == agentPort && hasPath(req.Target, "/health")
	if !onlySaves && !followsCommand(req.Port, req.Target) {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	last := time.Unix(req.Record.Usage.LastUse, 0)
	if a := n.actors[req.Record.UID]; a != nil && a.published != nil {
		if a.published.open > 0 {
			return true
		}
		last = later(last, later(a.published.lastBusy, a.published.holdUntil))
	}
	return time.Since(last) < underWayFor
}

// isSpent looks a request's id up, in the incarnation's ledger or else in the head's. It wakes nothing.
func (n *Node) isSpent(req *queuedRequest) (spent bool, err error) {
	ctx, cancel := context.WithDeadline(req.ctx, req.deadline.Add(lifecycle.WakeGrace))
	defer cancel()
	var instance Instance
	n.mu.Lock()
	if a := n.actors[req.Record.UID]; a != nil && a.published != nil && a.published.ctx.Err() == nil {
		instance = a.published.instance
	}
	n.mu.Unlock()
	if instance == nil {
		if req.Record.Head.Root.IsZero() {
			return false, nil
		}
		if instance, err = n.cfg.Runtime.StartHalted(ctx, req.Record, actor.Template{}); err != nil {
			return false, err
		}
		defer instance.Close()
	}
	_, spent, err = instance.Ledger().Lookup(ctx, entryOf(req.Attempt, false).Key)
	return spent, err
}

// whyNoWorkerLocked says why the actor has not been given a worker.
func (a *localActor) whyNoWorkerLocked() string {
	if t := a.node.tenantOf(a.id); a.node.table.LacksPermits(t.Name) {
		return fmt.Sprintf("tenant %q was using its whole quota of %d workers", t.Name, t.Quotas.Workers)
	}
	if a.node.table.TurnsAway(a.uid) {
		return a.node.explainLocked(detailFull)
	}
	return a.node.explainLocked(detailNoWorker)
}

// Claims returns the node's claims to the workers of tenants that have quotas.
func (n *Node) Claims() []actor.WorkerClaim {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.table.Claims()
}

// SetPermits takes what has been granted, by tenant.
func (n *Node) SetPermits(granted map[string]int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for tenant, count := range granted {
		n.table.SetPermits(tenant, count)
	}
	n.planLocked()
}
