package router

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// startsInOrder is a runtime that tells which actors it starts, and which it continues for the first time.
type startsInOrder struct {
	node.Runtime
	started chan<- actor.ID
}

func (rt startsInOrder) Start(ctx context.Context, rec actor.Record, t actor.Template, gate node.Gate) (node.Instance, error) {
	rt.started <- rec.ID
	instance, err := rt.Runtime.Start(ctx, rec, t, gate)
	if err != nil || rec.ID == "stuck" {
		return instance, err
	}
	return tellsOfContinue{instance, sync.OnceFunc(func() { rt.started <- rec.ID })}, nil
}

type tellsOfContinue struct {
	node.Instance
	tell func()
}

func (g tellsOfContinue) Continue() error {
	g.tell()
	return g.Instance.Continue()
}

func TestAnActiveActorGoesBeforeAStormWhichIsAllServed(t *testing.T) {
	t.Parallel()
	const storm = 12
	started := make(chan actor.ID, 5*storm)
	g := newRig(t, 1, 1, roomy, func(c *node.Config) { c.Runtime = startsInOrder{c.Runtime, started} })
	var requests []*Request
	for i := range storm {
		id := g.create(actor.ID(fmt.Sprint("storm-", i)))
		if i%2 == 0 { // The others have never run.
			g.want(g.do(0, call(id, "first", "/")), "first")
			drop := pause(id)
			drop.Drop = &peer.Drop{Disk: true}
			g.want(g.do(0, drop), "")
		}
		requests = append(requests, call(id, "dormant", "/"))
	}
	active := g.create("active")
	g.want(g.do(0, call(active, "first", "/")), "first")
	toDisk := pause(active)
	toDisk.Drop = &peer.Drop{}
	g.want(g.do(0, toDisk), "")
	g.want(g.do(0, call(g.create("stuck"), "first", "/stuck")), "first")

	var results []<-chan result
	for _, req := range append(requests, call(active, "active", "/")) {
		results = append(results, g.start(0, req))
		g.await(func() bool { return g.nodes[0].Report(0).Waiting == len(results) })
	}
	g.awaitWaiting(active) // It has loaded without a worker, as has the first of the storm.
	g.awaitWaiting("storm-0")
	for len(started) > 0 {
		<-started
	}
	close(g.proceed)
	for _, res := range results {
		g.check((<-res).err)
	}
	if first := <-started; first != active {
		t.Errorf("%s got a worker, or was woken, before the active actor", first)
	}
}
