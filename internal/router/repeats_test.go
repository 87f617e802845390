package router

import (
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

func TestARepeatIsAnsweredThoughItsTenantIsFull(t *testing.T) {
	t.Parallel()
	tenant := new(oneTenant)
	g := newRig(t, 1, 1, func(c *node.Config) { c.Tenants = tenant })
	id := g.create("t-a")
	g.want(g.do(0, call(id, "1", "/")), "1")
	tenant.full.Store(true)
	for range 2 { // The id is first in the incarnation's ledger, and then in the head's.
		g.wantError(g.do(0, call(id, "2", "/")), actor.OverQuota)
		g.want(g.do(0, call(id, "1", "/")), "1", peer.HeaderReplayed, "true")
		g.want(g.do(0, &Request{ID: id, Kind: peer.Pause, Wait: time.Minute}), "")
	}
}

func TestARequestThatNeverReachedItsGuestIsNotSaidToHaveRun(t *testing.T) {
	for name, kind := range map[string]peer.Kind{"a pause": peer.Pause, "a reboot": peer.Reboot} {
		t.Run(name, func(t *testing.T) {
			g, id, _ := newPollRig(t, 1)
			g.runtime.Backlogged.Store(true)
			unsent := g.start(0, concurrent(id, "unsent", "/"))
			g.await(func() bool { return g.record(id).Seq == 2 })
			g.cutOff(id, kind)
			g.wantError(<-unsent, actor.Interrupted)
			g.runtime.Backlogged.Store(false)
			g.wantError(g.do(0, concurrent(id, "unsent", "/")), actor.RolledBack)
			g.wantInPart(id, 1, g.do(0, concurrent(id, "poll", "/block")))
		})
	}
}

func TestTheOutcomeOfARequestThatACheckpointHoldsHalfOfIsUnknown(t *testing.T) {
	g, id, _ := newPollRig(t, 1)
	g.want(g.do(0, durably(concurrent(id, "saved", "/"))), "")
	g.wantError(g.do(0, call(id, "crash", "/crash")), actor.Interrupted)
	half, whole := g.do(0, concurrent(id, "poll", "/block")), g.do(0, call(id, "crash", "/crash"))
	g.wantError(half, actor.RolledBack)
	g.wantError(whole, actor.RolledBack)
	if said := half.err.Error(); strings.Contains(said, "new id") || !strings.Contains(said, "unknown") || !actor.IsInPart(half.err) {
		t.Errorf("the guest may finish the request, and its repeat is told: %s", said)
	}
	if actor.IsInPart(whole.err) {
		t.Errorf("a request that was wholly undone is told: %v", whole.err)
	}
}
