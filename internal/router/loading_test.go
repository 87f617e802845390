package router

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// eager is a guest that computes from its restore on. Each look at it finds that it has used another 10 ms.
type eager struct {
	*nodetest.Instance
	looks *atomic.Int64
}

func (eager) CanStop() bool            { return true }
func (g eager) CPUTime() time.Duration { return time.Duration(g.looks.Add(1)) * 10 * time.Millisecond }

// eagerRuntime makes each guest eager that has a checkpoint, and sends it on a channel.
type eagerRuntime struct {
	node.Runtime
	restored chan<- *nodetest.Instance
}

func (rt eagerRuntime) Start(ctx context.Context, rec actor.Record, t actor.Template, gate node.Gate) (node.Instance, error) {
	instance, err := rt.Runtime.Start(ctx, rec, t, gate)
	if err != nil || rec.Head.Root.IsZero() {
		return instance, err
	}
	rt.restored <- instance.(*nodetest.Instance)
	return eager{instance.(*nodetest.Instance), new(atomic.Int64)}, nil
}

// heldRegistry makes the steps of the actor "sleeper" wait, while it has a channel.
type heldRegistry struct {
	node.Registry
	until *atomic.Pointer[chan struct{}]
}

func (r heldRegistry) Apply(ctx context.Context, step ownership.Step) (actor.Record, []actor.Entry, error) {
	if until := r.until.Load(); until != nil && step.Record.ID == "sleeper" {
		<-*until
	}
	return r.Registry.Apply(ctx, step)
}

func TestAGuestThatHasLoadedIsStoppedEvenWhileItsWakeWaitsForTheRegistry(t *testing.T) {
	t.Parallel()
	restored := make(chan *nodetest.Instance, 1)
	var until atomic.Pointer[chan struct{}]
	g := newRig(t, 1, 1, roomy, func(c *node.Config) {
		c.Runtime = eagerRuntime{c.Runtime, restored}
		c.Registry = heldRegistry{c.Registry, &until}
	})
	sleeper := g.create("sleeper")
	g.want(g.do(0, call(sleeper, "1", "/")), "1")
	drop := pause(sleeper)
	drop.Drop = &peer.Drop{Disk: true}
	g.want(g.do(0, drop), "")
	stuck := g.create("stuck")
	g.want(g.do(0, call(stuck, "1", "/stuck")), "1")

	registryAnswers := make(chan struct{})
	until.Store(&registryAnswers)
	answer := g.start(0, call(sleeper, "2", "/"))
	guest := <-restored
	g.await(guest.Stopped)
	close(registryAnswers)
	g.awaitWaiting(sleeper)
	if running := g.load().Running; !slices.Equal(running, []actor.UID{g.record(stuck).UID}) || !guest.Stopped() {
		t.Errorf("the worker has gone to %v, and the guest that has loaded is stopped: %v", running, guest.Stopped())
	}
	close(g.proceed)
	g.want(<-answer, "1 2", peer.HeaderWokeFrom, "remote")
}

// heldBoot keeps the actor "boot" from starting until a channel is closed. A guest that has a checkpoint is stalling.
type heldBoot struct {
	node.Runtime
	until <-chan struct{}
}

func (rt heldBoot) Start(ctx context.Context, rec actor.Record, t actor.Template, gate node.Gate) (node.Instance, error) {
	if rec.ID == "boot" {
		<-rt.until
	}
	instance, err := rt.Runtime.Start(ctx, rec, t, gate)
	if err != nil || rec.Head.Root.IsZero() {
		return instance, err
	}
	return stalling{instance}, nil
}

func TestARequestThatCanGetNoWorkerIsRefusedWithItsIdUnspent(t *testing.T) {
	t.Parallel()
	booted := make(chan struct{})
	g := newRig(t, 1, 1, roomy, func(c *node.Config) { c.Runtime = heldBoot{c.Runtime, booted} })
	sleeper := g.create("sleeper")
	g.want(g.do(0, call(sleeper, "1", "/")), "1")
	drop := pause(sleeper)
	drop.Drop = &peer.Drop{Disk: true}
	g.want(g.do(0, drop), "")
	boot := g.start(0, call(g.create("boot"), "1", "/"))
	g.await(func() bool { return slices.Equal(g.load().Running, []actor.UID{g.record("boot").UID}) })

	hurried := call(sleeper, "2", "/")
	hurried.Wait = 500 * time.Millisecond
	res := g.do(0, hurried)
	close(booted)
	if code := actor.CodeOf(res.err); code != actor.NotDelivered && code != actor.Unconfirmed {
		t.Fatalf("got %q, %v from a node whose only worker boots a guest", res.body, res.err)
	}
	g.want(<-boot, "1")
	g.want(g.do(0, call(sleeper, "2", "/")), "1 2", peer.HeaderReplayed, "")
}

// stalling is a guest that goes on loading for as long as it may, since it uses no processor time.
type stalling struct{ node.Instance }

func (stalling) CanStop() bool { return true }

// slowToWatch is a guest of an old build, on a node whose watch is late.
type slowToWatch struct{ node.Instance }

func (g slowToWatch) Preempt() error {
	time.Sleep(200 * time.Millisecond)
	return g.Instance.Preempt()
}

// gatedRuntime ends no restore until a channel is closed, and then passes the guest through wrap.
type gatedRuntime struct {
	node.Runtime
	until <-chan struct{}
	wrap  func(node.Instance) node.Instance
}

func (rt gatedRuntime) Start(ctx context.Context, rec actor.Record, t actor.Template, gate node.Gate) (node.Instance, error) {
	instance, err := rt.Runtime.Start(ctx, rec, t, gate)
	if err != nil || rec.Head.Root.IsZero() {
		return instance, err
	}
	<-rt.until
	return rt.wrap(instance), nil
}

func TestOnlyTheRequestThatWokeAGuestIsDeliveredWithoutAWorker(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		wrap func(node.Instance) node.Instance
		most uint64
	}{
		"a guest that can be stopped": {func(in node.Instance) node.Instance { return stalling{in} }, 1},
		"a guest of an old build":     {func(in node.Instance) node.Instance { return slowToWatch{in} }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			queued := make(chan struct{})
			restored := make(chan *nodetest.Instance, 1)
			wrap := func(in node.Instance) node.Instance {
				restored <- in.(*nodetest.Instance)
				return c.wrap(in)
			}
			g := newRig(t, 1, 1, roomy, func(cfg *node.Config) { cfg.Runtime = gatedRuntime{cfg.Runtime, queued, wrap} })
			var delivered atomic.Uint64
			sleeper := g.create("sleeper")
			g.want(g.do(0, call(sleeper, "1", "/")), "1")
			drop := pause(sleeper)
			drop.Drop = &peer.Drop{Disk: true}
			g.want(g.do(0, drop), "")
			g.want(g.do(0, call(g.create("stuck"), "1", "/stuck")), "1")

			var inMailbox atomic.Int64
			g.meddle.Store(new(func(ctx context.Context, n peer.Node, at *peer.Attempt, emit func(peer.Event) error) error {
				return n.Serve(ctx, at, func(e peer.Event) error {
					switch e.Stage {
					case peer.Queued:
						inMailbox.Add(1)
					case peer.Delivered:
						delivered.Add(1)
					}
					return emit(e)
				})
			}))
			first := g.start(0, call(sleeper, "2", "/"))
			g.await(func() bool { return inMailbox.Load() >= 1 })
			second := g.start(0, call(sleeper, "3", "/"))
			g.await(func() bool { return inMailbox.Load() >= 2 })
			close(queued)
			g.await((<-restored).Stopped)
			if got := delivered.Load(); got > c.most {
				t.Errorf("%d requests were delivered without a worker", got)
			}
			close(g.proceed)
			g.want(<-first, "1 2")
			g.want(<-second, "1 2 3")
		})
	}
}
