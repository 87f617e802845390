package router

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/test/knownbug"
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
	if knownbug.Open(t, "NEW-132") {
		return
	}
	g := newRig(t, 1, 1)
	a := g.create("a")
	client, leave := context.WithCancel(t.Context())
	defer leave()
	req := call(a, "1", "/block")
	req.Arrived = time.Now()
	go g.routers[0].Do(client, req, func(peer.Event) error { return nil })
	g.await(func() bool { return g.record(a).Seq == 1 })
	leave()
	select {
	case <-g.closeNode():
		t.Error("the guest was saved in the middle of its request")
	case <-time.After(2 * time.Minute):
	}
}
