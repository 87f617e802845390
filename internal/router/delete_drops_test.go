package router

import (
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
)

// countsDrops is a runtime that counts the drops of its disk cache.
type countsDrops struct {
	node.Runtime
	drops *atomic.Int64
}

func (rt countsDrops) Drop(_ actor.UID, disk bool) {
	if disk {
		rt.drops.Add(1)
	}
}

func TestADeleteHasEveryNodeDropItsDiskCacheBeforeItAnswers(t *testing.T) {
	const nodes = 3
	var drops atomic.Int64
	g := newRig(t, nodes, 1, func(cfg *node.Config) { cfg.Runtime = countsDrops{cfg.Runtime, &drops} })
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	g.want(g.do(0, pause(a)), "")
	g.check(g.routers[0].DeleteOnly(t.Context(), a, nil))
	if drops.Load() != nodes {
		t.Errorf("%d of %d nodes have dropped it", drops.Load(), nodes)
	}
}
