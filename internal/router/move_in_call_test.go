package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
)

// awaiting is a guest whose calls, while they are in use, surely await their answers.
type awaiting struct{ *nodetest.Instance }

func (g awaiting) Awaited() int {
	inUse, _ := g.Outbound()
	return inUse
}

func TestAMoveIsRefusedRatherThanCutACall(t *testing.T) {
	var guest atomic.Pointer[nodetest.Instance]
	g, id := newDrainRig(t, "/hold", func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) {
			guest.Store(in.(*nodetest.Instance))
			return awaiting{guest.Load()}, nil
		}}
	})
	guest.Load().SetOutbound(1)
	before := g.record(id)
	hasty := resume(id, "node-1")
	hasty.Wait = time.Second
	g.wantError(g.do(1, hasty), actor.NotDelivered)
	g.want(g.do(1, call(id, "b", "/")), "a b")
	if after := g.record(id); after.Fence != before.Fence {
		t.Error("the incarnation has ended in the middle of its call")
	}
	guest.Load().SetOutbound(0)
	g.want(g.do(1, resume(id, "node-1")), "")
}

// slowReader is a guest on an old sandbox build, which has not read the answers to the calls that are in use.
type slowReader struct{ *nodetest.Instance }

func (g slowReader) Unread() int {
	inUse, _ := g.Outbound()
	return inUse
}

func TestAPauseIsRefusedRatherThanDropAnUnreadAnswer(t *testing.T) {
	var guest atomic.Pointer[nodetest.Instance]
	g, id := newDrainRig(t, "/hold", func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) {
			guest.Store(in.(*nodetest.Instance))
			return slowReader{guest.Load()}, nil
		}}
	})
	guest.Load().SetOutbound(1)
	before := g.record(id)
	hasty := pause(id)
	hasty.Wait = time.Second
	g.wantError(g.do(1, hasty), actor.NotDelivered)
	if after := g.record(id); after.Fence != before.Fence {
		t.Error("the incarnation has ended with its answer unread")
	}
	patient := g.start(1, pause(id))
	guest.Load().SetOutbound(0)
	g.want(<-patient, "")
}
