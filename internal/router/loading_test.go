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

// heldBoot keeps the actor "boot" from starting until a channel is closed.
type heldBoot struct {
	node.Runtime
	until <-chan struct{}
}

func (rt heldBoot) Start(ctx context.Context, rec actor.Record, t actor.Template, gate node.Gate) (node.Instance, error) {
	if rec.ID == "boot" {
		<-rt.until
	}
	return rt.Runtime.Start(ctx, rec, t, gate)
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
	answer := g.start(0, hurried)
	select {
	case res := <-answer:
		close(booted)
		g.wantError(res, actor.NotDelivered)
	case <-time.After(20 * time.Second):
		close(booted)
		t.Fatal("the request was neither answered nor refused")
	}
	g.want(<-boot, "1")
	g.want(g.do(0, call(sleeper, "2", "/")), "1 2", peer.HeaderReplayed, "")
}
