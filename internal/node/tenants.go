package node

import (
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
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

// checkStoredQuota refuses a request that would run the guest of a tenant that stores too much.
func (n *Node) checkStoredQuota(req *queuedRequest) error {
	if req.Kind != peer.Call && req.Kind != peer.Resume {
		return nil
	}
	err := n.tenantOf(req.Record.ID).CheckStored()
	if err != nil && req.Remembered { // The actor may have been deleted since, which the router then finds out.
		return &peer.TurnedBack{Reason: peer.Stale, Detail: err.Error()}
	}
	return err
}

// whyNoWorkerLocked says why the actor has not been given a worker.
func (a *localActor) whyNoWorkerLocked() string {
	if t := a.node.tenantOf(a.id); a.node.table.LacksPermits(t.Name) {
		return fmt.Sprintf("tenant %q was using its whole quota of %d workers", t.Name, t.Quotas.Workers)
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
