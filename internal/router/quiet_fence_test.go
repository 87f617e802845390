package router

import (
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// The fenced guest shows nothing, and the second router remembers its fence. So only the node's own question can end it.
func TestAFencedIncarnationHoldsNoRequest(t *testing.T) {
	t.Parallel()
	g := newRig(t, 2, 1)
	id := g.create("a")
	g.holdOn(id, "node-0")
	g.want(g.do(1, call(id, "undone", "/")), "undone")
	before := g.record(id).Seq
	g.start(0, call(id, "slow", "/block"))
	g.await(func() bool { return g.record(id).Seq > before })
	g.check(g.fence(id))
	g.want(g.do(1, call(id, "next", "/")), "next", peer.HeaderRollbacks, "1")
}

// A pause is never sent from memory, but its fence can grow old while it waits.
func TestAFencedIncarnationHoldsNoPause(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1)
	id := g.create("a")
	g.start(0, call(id, "slow", "/block"))
	g.await(func() bool { return g.record(id).Seq == 1 })
	g.fenceUnderNextAttempt(id)
	g.want(g.do(0, pause(id)), "", peer.HeaderRollbacks, "1")
}

// Once the actor has gone on elsewhere, the collector deletes the packs on which the fenced incarnation's save builds.
func TestAFencedIncarnationDoesNotKeepTryingToSave(t *testing.T) {
	t.Parallel()
	var damaged atomic.Bool
	damaged.Store(true)
	defer damaged.Store(false)
	g := newRig(t, 2, 1, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) { return overDamage{g, &damaged}, nil }}
	})
	id := g.create("a")
	g.holdOn(id, "node-0")
	g.want(g.do(0, call(id, "1", "/")), "1")
	g.check(g.fence(id))
	g.drain(0)
	g.awaitDrained()
}
