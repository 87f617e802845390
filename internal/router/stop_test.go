package router

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// closeNode closes the first node in the background, with no grace.
func (g *rig) closeNode() <-chan result {
	closed := make(chan result, 1)
	go func() { closed <- result{err: g.nodes[0].Close(g.Context(), 0)} }()
	return closed
}

func TestAStopWaitsForARequestThatHasNotBegunItsResponse(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1)
	a := g.create("a")
	slow := g.start(0, call(a, "1", "/block"))
	g.await(func() bool { return g.record(a).Seq == 1 })
	closed := g.closeNode()
	g.wantHeld("the request", slow)
	close(g.proceed)
	g.want(<-slow, "1")
	g.want(<-closed, "")
}

func TestAStopEndsThoughAClientWaitsForAGuestThatHangs(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1)
	a := g.create("a")
	g.start(0, call(a, "1", "/block"))
	g.await(g.nodes[0].Awaited)
	g.nodes[0].StopWaiting()
	g.check(g.nodes[0].Close(t.Context(), 0))
	if rec := g.record(a); rec.Held() || rec.Rollbacks > 0 || rec.Head.Epoch == 0 {
		t.Errorf("the actor was not saved: %+v", rec)
	}
}

// refusing is a guest whose sandbox refuses every save.
type refusing struct{ node.Instance }

func (refusing) Cut() (node.Cut, error) { return nil, actor.ErrSaveRefused }

func TestAStopGivesUpOnlyAnActorThatWaitingCannotSave(t *testing.T) {
	t.Parallel()
	var refuses atomic.Bool
	g := newRig(t, 1, 2, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
			if refuses.Load() {
				return refusing{g}, nil
			}
			return g, nil
		}}
	})
	g.runtime.Full.Store(true)
	defer g.runtime.Full.Store(false)
	kept, lost := g.create("kept"), g.create("lost")
	g.want(g.do(0, call(kept, "1", "/")), "1")
	refuses.Store(true)
	g.want(g.do(0, call(lost, "1", "/")), "1")
	n := g.nodes[0]
	closed := g.closeNode()
	g.await(func() bool { return n.GiveUpUnsaveable(0) != nil })
	g.await(func() bool {
		held, why := n.Held()
		return held == 1 && strings.Contains(why, "full")
	})
	g.check(n.GiveUpUnsaveable(0))
	g.runtime.Full.Store(false)
	g.want(<-closed, "")
	if k, l := g.record(kept).Rollbacks, g.record(lost).Rollbacks; k != 0 || l != 1 {
		t.Errorf("the actors have %d and %d rollbacks, want 0 and 1", k, l)
	}
}

func TestAStopWaitsForAnOutboundCallPastItsDrainsDeadline(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1)
	caller := make(chan *nodetest.Instance, 1)
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/call" {
			self.SetOutbound(1)
			caller <- self
		}
	}
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/call")), "")
	n := g.nodes[0]
	g.await(n.Calling)
	n.AwaitCalls(time.Hour)
	g.check(n.Drain(t.Context(), peer.Drain{}))
	time.Sleep(aWhile)
	if !g.record(a).Held() {
		t.Fatal("the actor left in the middle of its call")
	}
	(<-caller).SetOutbound(0)
	g.await(func() bool { return !g.record(a).Held() })
}

func TestAStopWaitsForARequestWhoseClientHasGone(t *testing.T) {
	g := newRig(t, 1, 1)
	a := g.create("a")
	client, leave := context.WithCancel(t.Context())
	defer leave()
	req := call(a, "1", "/block")
	req.Arrived = time.Now()
	go g.routers[0].Do(client, req, func(peer.Event) error { return nil })
	g.await(func() bool { return g.record(a).Seq == 1 })
	leave()
	closed := make(chan result, 1)
	go func() { closed <- result{err: g.nodes[0].Close(g.Context(), -24*time.Hour)} }() // Every grace is long over.
	g.wantHeld("the stop", closed)
	close(g.proceed)
	g.want(<-closed, "")
}
