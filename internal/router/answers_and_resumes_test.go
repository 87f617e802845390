package router

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

func resume(id actor.ID, node string) *Request {
	return &Request{ID: id, Kind: peer.Resume, Node: node, Wait: time.Minute}
}

// Two nodes share one connection, which streams that nobody reads must not fill.
func TestStalledStreamsDoNotHoldOthersUp(t *testing.T) {
	for _, path := range []string{"/flood", "/deaf"} {
		t.Run(path[1:], func(t *testing.T) {
			const streams = 8
			g := newRig(t, 2, 2)
			a, b := g.create("a"), g.create("b")
			g.want(g.do(0, resume(a, "node-0")), "")
			var begun atomic.Int64
			for i := range streams {
				req := call(a, fmt.Sprint(i), path)
				req.Arrived = time.Now()
				if path == "/deaf" {
					req.Header.Set("Connection", "Upgrade")
					req.Header.Set("Upgrade", "deaf")
					req.Upstream = flood{g}
				}
				go g.routers[1].Do(t.Context(), req, func(peer.Event) error {
					begun.Add(1)
					if path == "/flood" {
						<-t.Context().Done()
					}
					return nil
				})
			}
			g.await(func() bool { return begun.Load() == streams })
			for last := int64(-1); last != g.flooded.Load(); time.Sleep(500 * time.Millisecond) {
				last = g.flooded.Load()
			}
			g.want(g.do(1, resume(b, "node-0")), "")
			g.want(g.do(1, call(b, "1", "/")), "1", peer.HeaderNode, "node-0")
		})
	}
}

// Each response is still in progress when the next request could be delivered.
func TestABusyActorSharesItsWorker(t *testing.T) {
	g := newRig(t, 1, 1)
	a, b := g.create("a"), g.create("b")
	var served atomic.Bool
	var clients sync.WaitGroup
	defer clients.Wait()
	defer served.Store(true)
	for client := range 64 {
		clients.Go(func() {
			for i := 0; !served.Load(); i++ {
				g.do(0, call(a, fmt.Sprint(client, "/", i), "/trickle"))
			}
		})
	}
	g.await(func() bool { return g.record(a).Seq > 10 })
	g.want(g.do(0, call(b, "1", "/")), "1")
}

// Otherwise a busy node would undo a resume, and the request that it was for would wake the actor again elsewhere.
func TestTheRequestAfterAResumeWaitsForThatNode(t *testing.T) {
	g := newRig(t, 2, 1)
	a, b := g.create("a"), g.create("b")
	g.want(g.do(0, resume(a, "node-0")), "")
	g.want(g.do(0, resume(b, "node-0")), "")
	g.want(g.do(0, call(b, "1", "/hold")), "1", peer.HeaderNode, "node-0")
	g.awaitSaved(a)
	next := g.start(0, call(a, "1", "/"))
	time.Sleep(time.Second) // longer than any other request would wait
	g.check(g.do(0, pause(b)).err)
	g.want(<-next, "1", peer.HeaderNode, "node-0")
}

// A router that has been frozen finds that its attempts have timed out, and so suspects nodes that are healthy.
// That must not undo a resume which such a node has since answered.
func TestTheRequestAfterAResumeGoesToANodeThatWasSuspect(t *testing.T) {
	g := newRig(t, 2, 1)
	a, b := g.create("a"), g.create("b")

	// The suspicion lasts for an hour, so that it cannot run out on a slow machine.
	nodes := &g.routers[0].nodes
	suspect := nodes.live(nodes.self)
	nodes.mu.Lock()
	suspect.suspectUntil = time.Now().Add(time.Hour)
	nodes.anySuspectUntil = suspect.suspectUntil
	nodes.mu.Unlock()

	g.want(g.do(0, resume(a, "node-0")), "")
	// Another router has b take the only worker, and a is saved and released before its request comes.
	g.want(g.do(1, resume(b, "node-0")), "")
	g.await(func() bool {
		rec := g.record(a)
		g.check(g.nodes[0].Drop(g.Context(), peer.Drop{UID: rec.UID, Park: true}))
		return !rec.Held()
	})
	g.want(g.do(0, call(a, "1", "/")), "1", peer.HeaderNode, "node-0")
}

func TestTheRequestAfterAResumeMovesOnInTime(t *testing.T) {
	g := newRig(t, 2, 1)
	a, b := g.create("a"), g.create("b")
	g.want(g.do(0, resume(a, "node-0")), "")
	g.want(g.do(0, resume(b, "node-0")), "")
	g.want(g.do(0, call(b, "1", "/stuck")), "1", peer.HeaderNode, "node-0")
	g.want(g.do(0, call(a, "1", "/")), "1", peer.HeaderNode, "node-1")
}

// watchedCuts is a guest that tells of each cut as it begins.
type watchedCuts struct {
	node.Instance
	note func()
}

func (g watchedCuts) Cut() (node.Cut, error) {
	g.note()
	return g.Instance.Cut()
}

// Otherwise a crash after that checkpoint would count as a rollback, though it lost nothing.
// On a starved machine the body can outlast the node's wait. That attempt shows nothing, and another actor is tried.
func TestACheckpointThatIsDueWaitsForAShortBody(t *testing.T) {
	const finishWait = 250 * time.Millisecond
	var began, firstCut atomic.Pointer[time.Time]
	g := newRig(t, 1, 1, func(c *node.Config) {
		c.CheckpointEvery = time.Nanosecond
		c.Runtime = altered{c.Runtime, func(in node.Instance) (node.Instance, error) {
			cut := sync.OnceFunc(func() { firstCut.Store(new(time.Now())) })
			return watchedCuts{in, cut}, nil
		}}
	})
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		began.Store(new(time.Now()))
		g.guest(self, w, r)
	}
	for i := range 100 {
		a := g.create(actor.ID(fmt.Sprint("a", i)))
		g.want(g.do(0, call(a, "1", "/trickle")), "1")
		g.await(func() bool { return g.record(a).Head.Epoch > 0 })
		rec := g.record(a)
		if !rec.Unsaved && (rec.Head.Epoch == 1 || !rec.Held()) {
			return
		}
		if waited := firstCut.Load().Sub(*began.Load()); waited < finishWait {
			t.Fatalf("the first checkpoint began after %v, and left work unsaved: %+v", waited, rec)
		}
	}
	t.Fatal("each first checkpoint left work unsaved")
}

// The client has its answer, and may have sent its next request on the same connection.
func TestAWholeAnswerOutlivesItsNode(t *testing.T) {
	g := newRig(t, 1, 1)
	a := g.create("a")
	var stalls atomic.Bool
	g.meddle.Store(new(func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		if err := n.Serve(ctx, a, emit); err != nil {
			return err
		}
		if stalls.Load() {
			wait.Sleep(ctx, time.Minute)
		}
		return errors.New("connection reset")
	}))
	for i, req := range []*Request{call(a, "1", "/"), call(a, "2", "/"), call(a, "3", "/trickle"), call(a, "4", "/trickle")} {
		stalls.Store(i == 1)
		if i == 2 {
			req.Method = "HEAD"
		}
		began := time.Now()
		if res := g.do(0, req); (res.err == nil) != (i < 3) || time.Since(began) >= time.Minute {
			t.Errorf("request %s got %q, %v after %v", req.Key, res.body, res.err, time.Since(began))
		}
	}
}

func TestAFailedPauseKeepsTheHold(t *testing.T) {
	g := newRig(t, 1, 1)
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/hold")), "1")
	g.runtime.Full.Store(true)
	brief := pause(a)
	brief.Wait = time.Second
	g.wantError(g.do(0, brief), actor.NotDelivered)
	g.runtime.Full.Store(false)
	g.await(func() bool { return g.record(a).Head.Epoch > 0 })
	if rec := g.record(a); !rec.Held() || !rec.Unsaved {
		t.Fatalf("a pause that was not delivered ended the hold: %+v", rec)
	}
	g.want(g.do(0, pause(a)), "")
	if rec := g.record(a); rec.Held() || rec.Unsaved {
		t.Fatalf("a pause left the hold: %+v", rec)
	}
}

// A stream uses up all of the wait, so the save and the move come after the deadline.
func TestAPauseOrMoveGoesOnAfterCuttingAStream(t *testing.T) {
	g := newRig(t, 2, 1)
	for _, req := range []*Request{pause("a"), resume("b", "node-1")} {
		id := g.create(req.ID)
		g.want(g.do(0, resume(id, "node-0")), "")
		stream := g.start(0, call(id, "1", "/stream"))
		g.want(g.do(0, call(id, "2", "/")), "1 2")
		g.runtime.Stall.Lock()
		req.Wait = 2 * time.Second
		done := g.start(0, req)
		<-stream
		time.Sleep(2 * lateness)
		g.runtime.Stall.Unlock()
		g.want(<-done, "", peer.HeaderNode, map[peer.Kind]string{peer.Pause: "node-0", peer.Resume: "node-1"}[req.Kind])
	}
}

func TestAnActorThatCrashesAtEachWakeTakesNoWorker(t *testing.T) {
	g := newRig(t, 1, 1)
	a, b := g.create("a"), g.create("b")
	rec := g.record(a)
	rec.Exits = actor.Exits{Count: 99, Unasked: 99, At: time.Now().UnixMilli(), Cause: "it is doomed"}
	rec, _, err := g.registry.Steps().Apply(t.Context(), ownership.Step{Record: rec})
	g.check(err)
	req := call(a, "1", "/")
	req.Wait = time.Second
	g.wantError(g.do(0, req), actor.NotDelivered)
	if now := g.record(a); now.Fence != rec.Fence && ownership.CrashBackoff(rec, time.Now()) > 0 {
		t.Errorf("it was woken: %+v", now)
	}
	g.want(g.do(0, call(b, "1", "/")), "1")
}
