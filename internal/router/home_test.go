package router

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/placement"
)

// homeRig has three nodes of one worker. All actors' packs are beside one of them, which the test can change.
type homeRig struct {
	*rig
	home   atomic.Value // home holds that node's name.
	stored atomic.Int64 // stored is the size of each checkpoint.
	waited atomic.Int64 // waited is how long all guests have waited for their files. A request for /files adds an hour.
	keys   int
}

// heavyGuest has the size and the waits that its rig gives it.
type heavyGuest struct {
	node.Instance
	rig    *homeRig
	before int64
}

func (h heavyGuest) StalledOnFiles() time.Duration {
	return time.Duration(h.rig.waited.Load() - h.before)
}

func (h heavyGuest) Cut() (node.Cut, error) {
	cut, err := h.Instance.Cut()
	return sizedCut{cut, h.rig.stored.Load()}, err
}

type sizedCut struct {
	node.Cut
	bytes int64
}

func (c sizedCut) Size() (own, all int64) { return c.bytes, c.bytes }

func newHomeRig(t *testing.T, stored int64) *homeRig {
	t.Parallel()
	g := new(homeRig)
	g.home.Store("node-0")
	g.stored.Store(stored)
	g.rig = newRig(t, 3, 1, func(cfg *node.Config) {
		cfg.Memory = 1 << 30
		cfg.Site = func(actor.UID) placement.Site { return placement.Site{Far: g.home.Load() != cfg.Self.Node, Homes: 1} }
		cfg.Runtime = altered{cfg.Runtime, func(guest node.Instance) (node.Instance, error) {
			return heavyGuest{guest, g, g.waited.Load()}, nil
		}}
	})
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/files" {
			g.waited.Add(int64(time.Hour))
		}
		g.guest(self, w, r)
	}
	nodes := slices.Clone(g.routers[0].Nodes())
	for i := range nodes {
		nodes[i].Machine = nodes[i].Node
	}
	for _, r := range g.routers {
		r.cfg.Machines = func(actor.UID) []string { return []string{g.home.Load().(string)} }
		r.cfg.Lease = time.Hour // So no node is passed over for being slow to answer.
		r.SetNodes(nodes)
	}
	g.intercept(func(*peer.Attempt) error { return nil })
	return g
}

// intercept has before see each attempt, and perhaps answer for the node. No attempt meets a limit that depends on the machine's speed.
func (g *homeRig) intercept(before func(*peer.Attempt) error) {
	meddle := func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		a.PaceLimit = 0
		a.WorkerWait = 0
		if err := before(a); err != nil {
			return err
		}
		return n.Serve(ctx, a, emit)
	}
	g.meddle.Store(&meddle)
}

// ask sends an actor a request, and checks the headers of the answer.
func (g *homeRig) ask(id actor.ID, path string, headers ...string) {
	g.Helper()
	g.keys++
	g.want(g.do(g.keys%len(g.routers), call(id, fmt.Sprint(g.keys), path)), "", headers...)
}

// stray makes the actor "a", and leaves it saved in the RAM of node-0, with its packs beside node-1.
func (g *homeRig) stray() {
	g.Helper()
	g.ask(g.create("a"), "/", peer.HeaderNode, "node-0")
	g.want(g.do(0, pause("a")), "")
	g.home.Store("node-1")
}

func TestAStrayThatWaitsForItsPacksGoesHome(t *testing.T) {
	g := newHomeRig(t, 1<<30)
	g.stray()
	g.ask("a", "/files", peer.HeaderNode, "node-0", peer.HeaderWokeFrom, "memory")
	g.await(func() bool { return !g.record("a").Held() })
	g.want(g.do(0, call("a", "last", "/files")), "1 2 last", peer.HeaderNode, "node-1", peer.HeaderRollbacks, "0")
	g.want(g.do(0, pause("a")), "")
	g.ask("a", "/", peer.HeaderNode, "node-1", peer.HeaderWokeFrom, "memory")
}

func TestAStrayStaysIfItGainsLittleOrItsClientExpectsThat(t *testing.T) {
	for _, c := range []struct {
		name, from string
		stored     int64
		play       func(*homeRig)
	}{
		{"small", "memory", 1 << 20, func(g *homeRig) { g.ask("a", "/files") }},
		{"with no waits", "memory", 1 << 30, func(g *homeRig) { g.ask("a", "/") }},
		{"resumed there", "memory", 1 << 30, func(g *homeRig) {
			g.want(g.do(0, resume("a", "node-0")), "")
			g.ask("a", "/files")
		}},
		{"parked by its client", "disk", 1 << 30, func(g *homeRig) {
			g.ask("a", "/files")
			park := pause("a")
			park.Drop = &peer.Drop{Park: true}
			g.want(g.do(0, park), "")
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			g := newHomeRig(t, c.stored)
			g.stray()
			c.play(g)
			g.want(g.do(0, pause("a")), "")
			g.ask("a", "/", peer.HeaderNode, "node-0", peer.HeaderWokeFrom, c.from)
		})
	}
}

func TestAStrayWhoseHomeDeclinesKeepsItsSandbox(t *testing.T) {
	g := newHomeRig(t, 1<<30)
	g.stray()
	g.ask("a", "/files")
	g.want(g.do(0, pause("a")), "")
	var attempts atomic.Int64
	g.intercept(func(a *peer.Attempt) error {
		if !a.Remembered && attempts.Add(1) == 2 {
			return &peer.TurnedBack{Reason: peer.Busy}
		}
		return nil
	})
	g.ask("a", "/", peer.HeaderNode, "node-0", peer.HeaderWokeFrom, "memory")
	if n := attempts.Load(); n != 3 {
		t.Errorf("the request made %d attempts, and not one on each of its last node, its home and its last node", n)
	}
}

func TestAHintForAStrayGoesHomeWithIt(t *testing.T) {
	g := newHomeRig(t, 1<<30)
	g.stray()
	g.ask("a", "/files")
	g.want(g.do(0, pause("a")), "")
	starts := g.runtime.Starts.Load()
	g.await(func() bool { // A hint may be lost.
		g.check(g.routers[2].Prefetch(g.Context(), "a"))
		return g.runtime.Starts.Load() > starts
	})
	g.ask("a", "/", peer.HeaderNode, "node-1")
	if made := g.runtime.Starts.Load() - starts; made != 1 {
		t.Errorf("the hint and its request started %d sandboxes", made)
	}
}

func TestAnOnlyHomeKeepsARequestOnceStraysHaveCostMuch(t *testing.T) {
	g := newHomeRig(t, 1<<30)
	wakeFromPacks := func(home, path string) {
		drop := pause("a")
		drop.Drop = &peer.Drop{Disk: true}
		g.want(g.do(0, drop), "")
		// The routers send the wake to node-0, which takes another node for the home.
		g.home.Store(home)
		g.ask("a", path, peer.HeaderNode, "node-0")
		g.want(g.do(0, pause("a")), "")
	}
	for _, r := range g.routers {
		r.cfg.Machines = func(actor.UID) []string { return []string{"node-0"} }
	}
	g.ask(g.create("a"), "/")
	wakeFromPacks("node-0", "/")
	for range 4 {
		wakeFromPacks("node-1", "/files")
	}
	wakeFromPacks("node-0", "/")

	blocker := call(g.create("blocker"), "1", "/block")
	delivered := make(chan struct{})
	blocker.OnDelivery = func() { close(delivered) }
	done := g.start(0, blocker)
	<-delivered
	watch := func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		began := time.Now()
		err := n.Serve(ctx, a, emit)
		back, ok := errors.AsType[*peer.TurnedBack](err)
		firstChoice := a.WorkerWait > placement.ShortWorkerWait
		if ok && back.Reason == peer.Busy && firstChoice && time.Since(began) < 500*time.Millisecond {
			t.Errorf("the home turned the request back at once: %v", err)
		}
		return err
	}
	g.meddle.Store(&watch)
	g.ask("a", "/")
	close(g.proceed)
	g.want(<-done, "1")
}
