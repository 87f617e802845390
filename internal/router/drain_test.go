package router

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// newDrainRig has two nodes, and an actor that has had the request "a" on node-0.
func newDrainRig(t *testing.T, path string, tweaks ...func(*node.Config)) (g *rig, id actor.ID) {
	t.Parallel()
	g = newRig(t, 2, 2, append(tweaks, func(cfg *node.Config) {
		cfg.HandOver = func(ctx context.Context, rec actor.Record) error {
			return g.routers[0].HandOver(ctx, rec)
		}
	})...)
	t.Cleanup(func() { g.routers[0].SetNodes(nil) }) // or a hold would look for a node that has closed
	id = g.create("x")
	g.want(g.do(1, &Request{ID: id, Kind: peer.Resume, Node: "node-0", Wait: time.Minute}), "")
	g.want(g.do(1, call(id, "a", path)), "a", peer.HeaderNode, "node-0")
	return g, id
}

// drain drains node-0. The routers are not told, as if the registry were slow.
func (g *rig) drain(streams time.Duration) {
	g.check(g.routers[1].Drain(g.Context(), "node-0", peer.Drain{Streams: streams}, false))
}

func (g *rig) state() string {
	load, err := g.routers[1].Load(g.Context(), "node-0")
	g.check(err)
	return load.State()
}

func (g *rig) awaitDrained() { g.await(func() bool { return g.state() == "drained" }) }

func TestADrainWaitsForARequestAndMovesTheNext(t *testing.T) {
	g, id := newDrainRig(t, "/")
	slow := g.start(1, call(id, "b", "/block"))
	g.await(func() bool { return g.record(id).Seq == 2 })
	g.drain(0)
	next := g.start(1, call(id, "c", "/"))
	g.await(func() bool { return g.state() == "draining" })
	close(g.proceed)
	g.want(<-slow, "a b", peer.HeaderNode, "node-0")
	g.want(<-next, "a b c", peer.HeaderNode, "node-1", peer.HeaderRollbacks, "0")
	g.awaitDrained()
	for _, id := range []actor.ID{"p", "q", "r", "s", "t", "u", "v", "w"} {
		g.want(g.do(0, call(g.create(id), "a", "/")), "a", peer.HeaderNode, "node-1")
	}

	g.check(g.routers[1].Drain(g.Context(), "node-0", peer.Drain{Undo: true}, false))
	g.want(g.do(1, &Request{ID: id, Kind: peer.Resume, Node: "node-0", Wait: time.Minute}), "", peer.HeaderNode, "node-0")
}

func TestAStreamKeepsItsActorServingUntilTheDrainCutsIt(t *testing.T) {
	g, id := newDrainRig(t, "/")
	stream := g.start(1, call(id, "b", "/stream"))
	g.want(g.do(1, call(id, "c", "/")), "a b c")
	g.drain(time.Hour)
	g.want(g.do(1, call(id, "d", "/")), "a b c d", peer.HeaderNode, "node-0")
	g.drain(0)
	g.wantError(<-stream, actor.Interrupted)
	g.want(g.do(1, call(id, "e", "/")), "a b c d e", peer.HeaderNode, "node-1", peer.HeaderRollbacks, "0")
}

func TestAHoldMovesWithItsActor(t *testing.T) {
	g, id := newDrainRig(t, "/hold")
	g.drain(0)
	g.awaitDrained()
	if rec := g.record(id); rec.Holder.Node != "node-1" || !rec.Unsaved || rec.Rollbacks != 0 {
		t.Fatalf("the work under the hold does not go on, or would be lost uncounted: %+v", rec)
	}
	// A drain hands over nothing but a hold, so a second one shows that it has come along.
	g.check(g.routers[1].Drain(g.Context(), "node-0", peer.Drain{Undo: true}, false))
	g.check(g.routers[1].Drain(g.Context(), "node-1", peer.Drain{}, false))
	g.await(func() bool { return g.record(id).Holder.Node == "node-0" })
}

func TestAHoldSurvivesAMoveThatAClientAsksFor(t *testing.T) {
	g, id := newDrainRig(t, "/hold")
	g.want(g.do(1, resume(id, "node-1")), "")
	if rec := g.record(id); rec.Holder.Node != "node-1" || !rec.Unsaved {
		t.Fatalf("the work under the hold does not go on, or would be lost uncounted: %+v", rec)
	}
	// A drain hands over nothing but a hold, so it shows that the hold has come along.
	g.check(g.routers[1].Drain(g.Context(), "node-1", peer.Drain{}, false))
	g.await(func() bool { return g.record(id).Holder.Node == "node-0" })
}

// thawing tells of each thaw.
type thawing struct {
	node.Instance
	thaws *atomic.Int64
}

func (g thawing) Thaw() error {
	g.thaws.Add(1)
	return g.Instance.Thaw()
}

func TestAHoldGoesOnAfterADrainThatCouldNotSave(t *testing.T) {
	var thaws atomic.Int64
	g, id := newDrainRig(t, "/hold", func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) { return thawing{in, &thaws}, nil }}
	})
	running := func() bool {
		load, err := g.routers[1].Load(g.Context(), "node-0")
		g.check(err)
		return load.Reachable && slices.Contains(load.Running, g.record(id).UID)
	}
	g.runtime.Full.Store(true)
	defer g.runtime.Full.Store(false)
	g.drain(0)
	g.await(func() bool { return thaws.Load() > 0 && running() && g.state() == "draining" })
	g.check(g.routers[1].Drain(g.Context(), "node-0", peer.Drain{Undo: true}, false))
	g.await(running)

	g.drain(0)
	g.runtime.Full.Store(false)
	g.await(func() bool { return g.record(id).Holder.Node == "node-1" })
}

func TestTheLastNodeIsDrainedOnlyByForce(t *testing.T) {
	g, id := newDrainRig(t, "/hold")
	nodes := slices.Clone(g.routers[0].nodes.all())
	nodes[1].Draining = true
	g.routers[0].SetNodes(nodes)
	g.wantError(g.do(0, &Request{ID: id, Kind: peer.Resume, Node: "node-1", Wait: time.Minute}), actor.NotDelivered)
	g.wantError(result{err: g.routers[0].Drain(g.Context(), "node-0", peer.Drain{}, false)}, actor.Conflict)
	g.check(g.routers[0].Drain(g.Context(), "node-0", peer.Drain{}, true))
	g.awaitDrained()
}

// The node is done once its answer is in the router's buffers, and may leave before a slow client has taken it.
func TestAnAnswerOutlivesANodeThatLeavesInOrder(t *testing.T) {
	g, id := newDrainRig(t, "/")
	r, nodes := g.routers[1], slices.Clone(g.routers[1].nodes.all())
	leaver := r.nodes.live(nodes[0].Holder)
	more := make(chan struct{})
	g.meddle.Store(new(func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		err := n.Serve(ctx, a, emit)
		<-more
		for range 64 {
			err = cmp.Or(err, emit(peer.Event{Stage: peer.Flowing, Body: []byte(".")}))
		}
		return err
	}))
	req := call(id, "b", "/trickle")
	req.Arrived = time.Now()
	g.check(r.Do(t.Context(), req, func(e peer.Event) error {
		if e.Stage == peer.Begun {
			nodes[0].Draining = true
			r.SetNodes(nodes)
			r.SetNodes(nodes[1:])
			<-leaver.gone
			close(more)
		}
		return nil
	}))
}

// A killed node loses its lease at once. Until it is back, a call that names it must get an answer that clients retry.
func TestANodeThatHasJustGoneIsNotUnknown(t *testing.T) {
	g, id := newDrainRig(t, "/")
	r := g.routers[1]
	r.nodes.mu.Lock()
	r.nodes.lease = time.Hour
	r.nodes.mu.Unlock()
	all := r.Nodes()
	r.SetNodes(all[1:])
	undrain := func(name string) actor.Code {
		return actor.CodeOf(r.Drain(g.Context(), name, peer.Drain{Undo: true}, false))
	}
	if gone, unknown := undrain("node-0"), undrain("node-9"); gone != actor.NotDelivered || unknown != actor.NotFound {
		t.Errorf("the node that has gone gives %q, and one that never was gives %q", gone, unknown)
	}
	g.wantError(g.do(1, &Request{ID: id, Kind: peer.Resume, Node: "node-0", Wait: 200 * time.Millisecond}), actor.NotDelivered)

	resumed := g.start(1, &Request{ID: id, Kind: peer.Resume, Node: "node-0", Wait: time.Minute})
	r.SetNodes(all)
	g.want(<-resumed, "", peer.HeaderNode, "node-0")
}

// slowToAnswer is a node that misses some questions about its load.
type slowToAnswer struct {
	peer.Node
	draining bool
	misses   int
}

func (n *slowToAnswer) Drain(_ context.Context, d peer.Drain) error {
	n.draining = !d.Undo
	return nil
}

func (n *slowToAnswer) Load(context.Context) (peer.Load, error) {
	if n.misses > 0 {
		n.misses--
		return peer.Load{}, context.DeadlineExceeded
	}
	return peer.Load{Draining: n.draining}, nil
}

// wantLastNodeKept drains the last node that serves, when the registry has yet to hear that the other is draining.
func wantLastNodeKept(t *testing.T, misses int) {
	nodes := map[string]*slowToAnswer{"last": {}, "other": {draining: true, misses: misses}}
	reach := func(n actor.Node) peer.Node { return nodes[n.Node] }
	r := New(Config{Metrics: metrics.New(), Log: slog.New(slog.DiscardHandler), Reach: reach})
	r.SetNodes([]actor.Node{{Holder: actor.Holder{Node: "last"}}, {Holder: actor.Holder{Node: "other"}}})
	err := r.Drain(t.Context(), "last", peer.Drain{}, false)
	if actor.CodeOf(err) != actor.Conflict || nodes["last"].draining {
		t.Errorf("the drain got %v, and the node is draining: %v", err, nodes["last"].draining)
	}
}

func TestTheLastNodeIsNotDrainedWhileTheOtherIsSlowToAnswer(t *testing.T) {
	wantLastNodeKept(t, 1)
}

func TestTheLastNodeIsNotDrainedWhileTheOtherIsSilent(t *testing.T) {
	t.Parallel()
	wantLastNodeKept(t, 1000)
}

// ofAnotherVersion is a node that refuses every question about its load. It calls asked first.
type ofAnotherVersion struct {
	peer.Node
	asked func()
}

func (n ofAnotherVersion) Load(context.Context) (peer.Load, error) {
	n.asked()
	return peer.Load{}, &peer.VersionError{Other: "v1"}
}

// The registry's news comes late. It then says that this node is draining, and whether the other was drained before.
func TestTheLastNodeIsNotDrainedBesideADrainedOneOfAnotherVersion(t *testing.T) {
	t.Parallel()
	for otherIsDrained, want := range map[bool]actor.Code{true: actor.Conflict, false: ""} {
		nodes := map[string]peer.Node{}
		reach := func(n actor.Node) peer.Node { return nodes[n.Node] }
		r := New(Config{Metrics: metrics.New(), Log: slog.New(slog.DiscardHandler), Reach: reach})
		announce := func(last, other bool) {
			r.SetNodes([]actor.Node{
				{Holder: actor.Holder{Node: "last"}, Draining: last},
				{Holder: actor.Holder{Node: "other"}, Draining: other},
			})
		}
		last := new(slowToAnswer)
		nodes["last"] = last
		nodes["other"] = ofAnotherVersion{asked: func() { announce(true, otherIsDrained) }}
		announce(false, false)
		err := r.Drain(t.Context(), "last", peer.Drain{}, false)
		if actor.CodeOf(err) != want || last.draining == otherIsDrained {
			t.Errorf("if the other is drained (%v), the drain got %v, and the node is draining: %v", otherIsDrained, err, last.draining)
		}
	}
}
