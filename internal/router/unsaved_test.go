package router

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

const shortInterval = 50 * time.Millisecond

func savingOften(cfg *node.Config) { cfg.CheckpointEvery = shortInterval }

// outlastSave returns once a request that has just been answered has been unsaved for too long, unless it was saved.
func outlastSave() { time.Sleep(3 * shortInterval) }

// wantRefusal sends a request with a short wait until its refusal gives a reason. On a busy
// machine it may run out of time before it has met that obstacle. It must be refused every time.
func (g *rig) wantRefusal(req *Request, reason string) {
	g.Helper()
	req.Wait = 500 * time.Millisecond
	g.await(func() bool {
		res := g.do(0, req)
		g.wantError(res, actor.NotDelivered)
		g.Log(res.err)
		return strings.Contains(res.err.Error(), reason)
	})
}

func TestAnActorThatCannotBeSavedTakesNoMoreRequests(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1, savingOften)
	a := g.create("a")
	g.runtime.Full.Store(true)
	g.want(g.do(0, call(a, "1", "/")), "1")
	outlastSave()

	g.wantRefusal(call(a, "2", "/"), "the disk is full")
	// A pause gets its turn, and fails only because its save does.
	g.wantRefusal(pause(a), "could not be saved")

	// A held request keeps no worker from other actors.
	held := g.start(0, call(a, "3", "/"))
	g.want(g.do(0, call(g.create("b"), "1", "/")), "1")

	g.runtime.Full.Store(false)
	g.want(<-held, "1 3", peer.HeaderRollbacks, "0")
}

func TestAnAnswerOfUnknownLengthCountsAsUnsavedFromItsEnd(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1, savingOften)
	a := g.create("a")
	g.runtime.Full.Store(true)
	stream := g.start(0, call(a, "1", "/stream"))
	g.await(func() bool { return g.record(a).Seq == 1 })
	outlastSave()

	g.want(g.do(0, call(a, "2", "/trickle")), "") // The stream has not been acknowledged, so it holds nothing up.
	outlastSave()
	g.wantRefusal(call(a, "3", "/"), "the disk is full")

	g.runtime.Full.Store(false)
	brief := pause(a)
	brief.Wait = time.Second
	g.await(func() bool { return g.do(0, brief).err == nil })
	<-stream
}

func TestASlowSaveHoldsRequestsAndBlamesNoFault(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1, savingOften)
	a := g.create("a")
	g.runtime.Stall.Lock()
	g.want(g.do(0, call(a, "1", "/")), "1")
	outlastSave()

	g.wantRefusal(call(a, "2", "/"), "its save is still in progress")
	held := g.start(0, call(a, "3", "/"))
	loads := g.routers[0].Loads(t.Context(), func(actor.Holder) bool { return true })
	g.runtime.Stall.Unlock()

	if loads[0].Problem != "" {
		t.Errorf("the node reports the problem %q", loads[0].Problem)
	}
	g.want(<-held, "1 3")
}

// No cut can be made while a request has not begun its response. The next request then waits only for that cut.
func TestASaveThatASlowRequestPutOffRefusesNothing(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1, savingOften)
	a := g.create("a")
	first := g.start(0, call(a, "1", "/"))
	slow := g.start(0, call(a, "2", "/block"))
	g.want(<-first, "1")
	g.await(func() bool { return g.record(a).Seq == 2 })
	outlastSave()

	next := g.start(0, call(a, "3", "/"))
	close(g.proceed)
	g.want(<-slow, "1 2")
	res := <-next
	g.want(res, "1 2 3")
	if res.Get(peer.HeaderCheckpoint) == "0" {
		t.Error("a request was delivered before the overdue save was complete")
	}
}

func TestRequestsThatUnsavedActorsKeepOutAreToldWhy(t *testing.T) {
	t.Parallel()
	const fit = 4 // the rig's nodes have RAM for so many guests
	for _, nodes := range []int{1, 2} {
		g := newRig(t, nodes, 1, savingOften)
		g.runtime.Full.Store(true)
		for i := range nodes * fit {
			g.want(g.do(0, call(g.create(actor.ID(fmt.Sprint("unsaved-", i))), "1", "/")), "1")
		}
		g.await(func() bool {
			loads := g.routers[0].Loads(t.Context(), func(actor.Holder) bool { return true })
			return loads[0].Problem != "" && loads[nodes-1].Problem != ""
		})

		late := g.create("late")
		patient := g.start(0, call(late, "1", "/"))
		g.wantRefusal(call(late, "2", "/"), "the disk is full")

		g.runtime.Full.Store(false)
		g.want(<-patient, "1")
	}
}

func TestAHeldRequestIsToldOfTheCheckpointThatItWaitedFor(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1, savingOften)
	g.twoServers.Store(true)
	catalog := g.etcd.StartCatalog(t)
	a := g.create("a")
	resume := catalog.Stall()
	g.want(g.do(0, call(a, "1", "/hold")), "1")
	outlastSave()

	g.wantRefusal(call(a, "2", "/"), "the test has stalled it")
	held := g.start(0, call(a, "3", "/"))
	resume()
	res := <-held
	g.want(res, "1 3")
	if res.Get(peer.HeaderCheckpoint) == "0" {
		t.Error("a request was delivered before clients could hear of the overdue save")
	}
	g.want(g.do(0, pause(a)), "") // the catalog stops before the node does
}

// A pause must not let a held request slip into a new incarnation, which would know nothing of the overdue save.
func TestARequestBehindAPauseIsToldOfTheOverdueCheckpoint(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1, savingOften)
	g.twoServers.Store(true)
	catalog := g.etcd.StartCatalog(t)
	a := g.create("a")
	resume := catalog.Stall()
	g.runtime.Full.Store(true)
	g.want(g.do(0, call(a, "1", "/")), "1")
	outlastSave()

	paused := g.start(0, pause(a))
	held := g.start(0, call(a, "2", "/"))
	g.runtime.Full.Store(false)
	g.await(func() bool { return g.record(a).Head.Epoch > 0 })
	g.stillWaiting("the request behind the pause", held)

	resume()
	g.want(<-paused, "")
	g.want(<-held, "1 2")
	g.want(g.do(0, pause(a)), "") // the catalog stops before the node does
}
