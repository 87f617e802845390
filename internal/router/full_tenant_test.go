package router

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
)

func TestAFullTenantsWorkUnderWayGoesOn(t *testing.T) {
	tenant := new(oneTenant)
	g, busy := newDrainRig(t, "/hold", func(c *node.Config) { c.Tenants = tenant })
	unused := g.create("unused")
	tenant.full.Store(true)

	g.drain(0)
	g.await(func() bool { return g.record(busy).Holder.Node == "node-1" })

	toAgent := func(id actor.ID, key, path string) result {
		req := call(id, key, path)
		req.Port = 49983
		return g.do(0, req)
	}
	g.want(toAgent(busy, "2", "/agent.Stream/Resume"), "a 2")
	g.wantError(toAgent(busy, "3", "/process.Process/Start"), actor.OverQuota)
	g.wantError(toAgent(unused, "4", "/agent.Stream/Resume"), actor.OverQuota)
}

func TestAFullTenantsWorkCanBeMadeDurable(t *testing.T) {
	tenant := new(oneTenant)
	g, busy := newDrainRig(t, "/hold", func(c *node.Config) { c.Tenants = tenant })
	unused := g.create("unused")
	tenant.full.Store(true)

	health := func(id actor.ID, key string, durable bool) result {
		req := call(id, key, "/health")
		req.Port = 49983
		req.Durable = durable
		return g.do(0, req)
	}
	g.want(health(busy, "2", true), "a 2")
	g.wantError(health(busy, "3", false), actor.OverQuota)
	g.wantError(health(unused, "4", true), actor.OverQuota)
}
