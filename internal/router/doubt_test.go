package router

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// unheard has a node serve a request's first attempt, of which the router hears nothing. meanwhile runs before the router tries again.
func (g *rig) unheard(req *Request, meanwhile func()) result {
	var caught atomic.Bool
	served, goOn := make(chan struct{}), make(chan struct{})
	meddle := func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		if caught.Swap(true) {
			return n.Serve(ctx, a, emit)
		}
		if err := n.Serve(g.Context(), a, func(peer.Event) error { return nil }); err != nil {
			g.Error(err)
		}
		close(served)
		<-goOn
		return errors.New("the connection was reset")
	}
	g.meddle.Store(&meddle)
	done := g.start(0, req)
	<-served
	meanwhile()
	close(goOn)
	return <-done
}

func TestARequestThatHasRunIsNotRefusedAsNotFound(t *testing.T) {
	for name, recreated := range map[string]bool{"the id is free": false, "the request was for an earlier actor of the id": true} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, 1, 1)
			a := g.create("a")
			g.want(g.do(0, call(a, "1", "/hold")), "1")
			req := call(a, "2", "/")
			if recreated {
				req.UID = g.record(a).UID
			}
			g.wantError(g.unheard(req, func() {
				g.check(g.routers[0].Delete(t.Context(), a))
				if recreated {
					g.create(a)
				}
			}), actor.Unconfirmed)
			if !recreated {
				g.wantError(g.do(0, call(a, "3", "/")), actor.NotFound)
			}
		})
	}
}

func TestARebootThatHasHappenedIsNotRefusedAsStateLost(t *testing.T) {
	g := newRig(t, 2, 1)
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/hold")), "1")
	first := reboot(a, "first")
	first.Expects = true
	g.want(g.unheard(first, func() { g.want(g.do(1, reboot(a, "second")), "") }), "")
	if count := g.record(a).Rollbacks; count != 2 {
		t.Errorf("two reboots have counted %d rollbacks", count)
	}
}

func TestAPauseStopsAWakeThatHadPassedItsCheck(t *testing.T) {
	g := newRig(t, 2, 1)
	a := g.create("a")
	req := call(a, "1", "/")
	paused := false
	req.BeforeWake = func(context.Context) error {
		if paused {
			return actor.Errorf(actor.Conflict, "it is paused")
		}
		paused = true
		stop := pause(a)
		stop.StopsWakes = true
		g.want(g.do(1, stop), "")
		return nil
	}
	g.wantError(g.do(0, req), actor.Conflict)
	if rec := g.record(a); rec.Fence != 0 {
		t.Errorf("the actor was woken: %+v", rec)
	}
}

func TestARequestBehindAPauseIsCheckedBeforeItWakesTheActor(t *testing.T) {
	g := newRig(t, 2, 1)
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/hold")), "1")
	blocked := g.start(0, call(a, "2", "/block"))
	paused := g.start(0, pause(a))
	req := call(a, "3", "/")
	req.BeforeWake = func(context.Context) error { return actor.Errorf(actor.Conflict, "it is paused") }
	behind := g.start(0, req)
	close(g.proceed)
	g.want(<-blocked, "1 2")
	g.want(<-paused, "")
	g.wantError(<-behind, actor.Conflict)
}
