package router

import (
	"context"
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
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// A reboot is the way out of a request that never answers, and a PATCH may be too. Neither queues, however many requests wait.
func TestARebootIsAcceptedThoughTheRoutersQueueIsFull(t *testing.T) {
	g := newRig(t, 1, 1, roomy)
	id := g.create("a")
	g.start(0, call(id, "stuck", "/block"))
	g.await(func() bool { return g.routers[0].Held() == 0 })
	for i := range mailbox.MaxRequests {
		g.start(0, call(id, fmt.Sprint(i), "/"))
	}

	limit := &Request{ID: id, Kind: peer.Limit, Wait: time.Minute}
	limit.Limits = actor.LimitChange{To: actor.Limits{Memory: 1 << 30}}
	if err := g.do(0, limit).err; err != nil {
		t.Errorf("the PATCH got %s: %v", actor.CodeOf(err), err)
	}
	reboot := &Request{ID: id, Kind: peer.Reboot, Wait: time.Minute}
	reboot.Reboot.Key = actor.RebootKey("r")
	if err := g.do(0, reboot).err; err != nil {
		t.Errorf("the reboot got %s: %v", actor.CodeOf(err), err)
	}
}

// A move takes the hold along, also if a request from another router wakes the actor between the move's pause and its wake.
func TestAMoveKeepsTheHoldThoughARequestComesMeanwhile(t *testing.T) {
	for _, withRequest := range []bool{false, true} {
		t.Run(fmt.Sprint("request=", withRequest), func(t *testing.T) {
			g := newRig(t, 2, 1, roomy, func(c *node.Config) { c.CheckpointEvery = time.Second })
			id := g.create("a")
			g.want(g.do(0, &Request{ID: id, Kind: peer.Resume, Node: "node-0", Wait: time.Minute}), "")
			g.want(g.do(0, call(id, "1", "/hold")), "1")

			var done atomic.Bool
			meddle := func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
				if withRequest && a.Kind == peer.Resume && !done.Swap(true) {
					g.do(1, call(id, "2", "/"))
				}
				return n.Serve(ctx, a, emit)
			}
			g.meddle.Store(&meddle)
			g.want(g.do(0, &Request{ID: id, Kind: peer.Resume, Node: "node-1", Wait: time.Minute}), "", peer.HeaderNode, "node-1")

			time.Sleep(13 * time.Second) // An idle actor is asleep and released by now.
			if !g.record(id).Held() {
				t.Error("the move succeeded, and the actor went to sleep with most of its hold of an hour left")
			}
		})
	}
}

// A pause ends a hold, also one that a drain is taking to another node.
func TestAPauseEndsAHoldThatADrainIsHandingOver(t *testing.T) {
	var g *rig
	g = newRig(t, 2, 1, roomy, func(c *node.Config) {
		c.HandOver = func(ctx context.Context, rec actor.Record) error {
			if c.Self.Node != "node-0" {
				return nil
			}
			return g.routers[0].HandOver(ctx, rec)
		}
	})
	id := g.create("a")
	g.want(g.do(0, &Request{ID: id, Kind: peer.Resume, Node: "node-0", Wait: time.Minute}), "")
	g.want(g.do(0, call(id, "1", "/hold")), "1")

	// The pause comes through the other router, while the wake on the other node is on its way.
	paused := make(chan result, 1)
	var once sync.Once
	meddle := func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		if a.Kind == peer.Resume {
			once.Do(func() { paused <- g.do(1, pause(id)) })
		}
		return n.Serve(ctx, a, emit)
	}
	g.meddle.Store(&meddle)
	g.check(g.routers[0].Drain(t.Context(), "node-0", peer.Drain{Streams: time.Second}, false))
	g.want(<-paused, "")

	time.Sleep(13 * time.Second) // An actor with no hold is asleep and released by now, even if it was woken.
	if rec := g.record(id); rec.Held() {
		t.Errorf("13 s after its pause was answered, and with no request since, the actor is awake on %s", rec.Holder.Node)
	}
}

// slowCommits is a registry that takes three seconds over each commit, as one may that is electing a leader.
type slowCommits struct{ node.Registry }

func (r slowCommits) Apply(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error) {
	if s.Clear > 0 {
		time.Sleep(3 * time.Second)
	}
	return r.Registry.Apply(ctx, s)
}

// A pause that gets not_delivered has not happened, and the actor goes on with its hold.
func TestAPauseThatIsRefusedDoesNotEndTheHold(t *testing.T) {
	g := newRig(t, 1, 1, roomy, func(c *node.Config) { c.Registry = slowCommits{c.Registry} })
	id := g.create("a")
	g.want(g.do(0, call(id, "1", "/hold")), "1")
	req := pause(id)
	req.Wait = time.Second
	err := g.do(0, req).err
	time.Sleep(5 * time.Second)
	if actor.CodeOf(err) == actor.NotDelivered && !g.record(id).Held() {
		t.Errorf("the pause got not_delivered (%v), and yet the actor is asleep and its hold is over", err)
	}
}

// An actor that is idle and saved gives up its RAM, though the end of one of its answers still waits for a slow client.
func TestASlowClientDoesNotPinASleepingActorsRAM(t *testing.T) {
	for _, slow := range []bool{false, true} {
		t.Run(fmt.Sprint("slow=", slow), func(t *testing.T) {
			g := newRig(t, 1, 2, func(c *node.Config) { c.Memory = 200 << 20 })
			g.runtime.Bytes = 190 << 20
			g.runtime.Serve = func(_ *nodetest.Instance, w http.ResponseWriter, _ *http.Request) {
				for range 3 {
					fmt.Fprint(w, "part")
					http.NewResponseController(w).Flush()
					time.Sleep(50 * time.Millisecond)
				}
			}
			first := call(g.create("a"), "1", "/")
			first.Arrived = time.Now()
			go g.routers[0].Do(t.Context(), first, func(peer.Event) error {
				if slow {
					<-t.Context().Done()
				}
				return nil
			})
			time.Sleep(time.Second) // The guest has finished its answer by now.

			second := call(g.create("b"), "1", "/")
			second.Wait = 15 * time.Second
			g.want(g.do(0, second), "")
		})
	}
}

// stuckRuntime is a runtime in which the cuts, or else the uploads, of the actor "stuck" wait until unstick is closed.
// A real one waits in that way for a page or a ledger bucket whose servers do not answer.
type stuckRuntime struct {
	*nodetest.Runtime
	inCut   bool
	unstick chan struct{}
}

type stuckInstance struct {
	node.Instance
	rt stuckRuntime
}

type stuckCut struct {
	node.Cut
	unstick chan struct{}
}

func (rt stuckRuntime) Start(ctx context.Context, rec actor.Record, t actor.Template, gate node.Gate) (node.Instance, error) {
	in, err := rt.Runtime.Start(ctx, rec, t, gate)
	if err != nil || rec.ID != "stuck" {
		return in, err
	}
	return stuckInstance{in, rt}, nil
}

func (in stuckInstance) Cut() (node.Cut, error) {
	if in.rt.inCut {
		<-in.rt.unstick
	}
	cut, err := in.Instance.Cut()
	return stuckCut{cut, in.rt.unstick}, err
}

func (c stuckCut) Save(ctx context.Context, fence actor.Fence, lent actor.PackID) (actor.Root, []actor.PackID, error) {
	<-c.unstick
	return c.Cut.Save(ctx, fence, lent)
}

// A pause outlasts its Torpor-Wait only while its own save makes progress.
func TestAPauseWhoseSaveIsStuckIsRefused(t *testing.T) {
	for _, test := range []struct {
		name              string
		inCut, othersSave bool
	}{
		{name: "upload"},
		{name: "upload, while another actor is saved", othersSave: true},
		{name: "cut", inCut: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			unstick := make(chan struct{})
			defer close(unstick)
			g := newRig(t, 1, 2, roomy, func(c *node.Config) {
				c.Runtime = stuckRuntime{c.Runtime.(*nodetest.Runtime), test.inCut, unstick}
			})
			g.runtime.Serve = func(*nodetest.Instance, http.ResponseWriter, *http.Request) {}
			id := g.create("stuck")
			other := g.create("other")
			g.want(g.do(0, call(id, "1", "/")), "")

			req := pause(id)
			req.Wait = time.Second
			answer := g.start(0, req)
			for i := range 100 {
				if test.othersSave {
					durable := call(other, fmt.Sprint(i), "/")
					durable.Durable = true
					g.want(g.do(0, durable), "")
				}
				select {
				case res := <-answer:
					g.wantError(res, actor.NotDelivered)
					return
				case <-time.After(200 * time.Millisecond):
				}
			}
			t.Error("a pause with a wait of 1 s has had no answer for 20 s, and its save has not moved")
		})
	}
}

// The request stands for one whose router has checked its series, and has then stalled.
func TestNoLimitChangesInASeriesThatHasEnded(t *testing.T) {
	g := newRig(t, 2, 1)
	asleep, awake := g.create("asleep"), g.create("awake")
	g.want(g.do(0, resume(awake, "node-1")), "")
	ended := actor.Series{Caller: "token", Name: actor.FirstSeries}
	g.check(g.registry.Series().End(t.Context(), ended))
	for _, id := range []actor.ID{asleep, awake} {
		limit := &Request{ID: id, Kind: peer.Limit, Wait: time.Minute}
		limit.Limits = actor.LimitChange{To: actor.Limits{Memory: 1 << 30}}
		limit.Series = ended
		g.wantError(g.do(0, limit), actor.Unconfirmed)
		if limits := g.record(id).Limits; !limits.IsZero() {
			t.Errorf("the actor %s has the limits %+v", id, limits)
		}
	}
}
