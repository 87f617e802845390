package router

import (
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
)

// tellsOfDrops is a runtime that calls a function at each drop of its disk cache.
type tellsOfDrops struct {
	node.Runtime
	dropped func()
}

func (rt tellsOfDrops) Drop(_ actor.UID, disk bool) {
	if disk {
		rt.dropped()
	}
}

func TestADeleteHasEveryNodeDropItsDiskCache(t *testing.T) {
	const nodes = 3
	dropped := make(chan struct{}, nodes)
	g := newRig(t, nodes, 1, func(cfg *node.Config) {
		cfg.Runtime = tellsOfDrops{cfg.Runtime, sync.OnceFunc(func() { dropped <- struct{}{} })}
	})
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	g.want(g.do(0, pause(a)), "")
	g.check(g.routers[0].DeleteOnly(t.Context(), a, nil))
	for i := range nodes {
		select {
		case <-dropped:
		case <-time.After(time.Minute):
			t.Fatalf("%d of %d nodes have dropped it", i, nodes)
		}
	}
}
