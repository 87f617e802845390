package instance

import (
	"context"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/gvisor"
)

// privilegeEvery is how often a privileged guest's tenant is looked at, in the node's own copy. It is a judgement.
const privilegeEvery = time.Second

// tenantPatience is how long a start waits for that copy to catch up. It is a judgement.
const tenantPatience = 10 * time.Second

// awaitTenant lets the node's copy of an actor's tenant catch up. A guest that booted by a stale one would stay unprivileged.
func (rt *Runtime) awaitTenant(ctx context.Context, id actor.ID) {
	if rt.AwaitPrivilege == nil {
		return
	}
	limited, cancel := context.WithTimeout(ctx, tenantPatience)
	defer cancel()
	if err := rt.AwaitPrivilege(limited, id); err != nil && ctx.Err() == nil {
		rt.Log.Warn("an actor starts by what this node last heard of its tenant", "actor", id, "error", err)
	}
}

// ownerOf returns the tenant that owns an actor, or the zero one.
func (rt *Runtime) ownerOf(id actor.ID) actor.Tenant {
	if rt.TenantOf == nil {
		return actor.Tenant{}
	}
	return rt.TenantOf(id)
}

// privilege keeps a guest privileged exactly while its limits ask for that, and its tenant is allowed it.
// Every start of an actor passes through here, so no way of making one gets round its tenant.
type privilege struct {
	allowed func() bool

	mu       sync.Mutex
	asked    bool // asked is what the limits say.
	given    bool // given is what the sandbox was last told.
	watching bool
}

// ask records what the limits say, and tells the sandbox of any change.
func (p *privilege) ask(s *gvisor.Sandbox, asked bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.asked = asked
	if asked && !p.watching {
		p.watching = true
		go p.watch(s)
	}
	return p.tellLocked(s)
}

func (p *privilege) tellLocked(s *gvisor.Sandbox) error {
	now := p.asked && p.allowed()
	if now == p.given {
		return nil
	}
	p.given = now
	return s.SetPrivileged(now)
}

// watch follows the tenant until the sandbox ends.
func (p *privilege) watch(s *gvisor.Sandbox) {
	for {
		select {
		case <-s.Done():
			return
		case <-time.After(privilegeEvery):
		}
		p.mu.Lock()
		_ = p.tellLocked(s) // That fails only for a sandbox that has ended.
		p.mu.Unlock()
	}
}
