package router

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// These tests stall the store's catalog, and let all else work. A checkpoint is then committed
// in the registry, but would not be found again if the registry were lost.

// stillWaiting fails the test if done yields within a moment. It cannot fail because a machine is slow.
func (g *rig) stillWaiting(what string, done <-chan result) {
	g.Helper()
	select {
	case res := <-done:
		g.Fatalf("%s was answered before the catalog had its checkpoint: %q, %v", what, res.body, res.err)
	case <-time.After(300 * time.Millisecond):
	}
}

func TestAPauseWaitsForTheCatalog(t *testing.T) {
	g := newRig(t, 2, 1)
	catalog := g.etcd.StartCatalog(t)
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	resume := catalog.Stall()
	first := g.start(0, pause(a))
	g.await(func() bool { return !g.record(a).Held() })
	g.stillWaiting("a pause", first)

	// This one finds the actor asleep, and is answered from its record.
	impatient := pause(a)
	impatient.Wait = 0
	if res := g.do(1, impatient); res.err == nil {
		t.Fatalf("a pause of the sleeping actor was answered with %q", res.body)
	}

	resume()
	g.want(<-first, "", peer.HeaderCheckpoint, "1")
}

// countedWaits is the registry of a node whose waits for a commit to reach the catalog are counted.
type countedWaits struct {
	node.Registry
	waiting *atomic.Int64
}

func (c countedWaits) AwaitCatalog(ctx context.Context, revision int64, giveUp bool) error {
	c.waiting.Add(1)
	defer c.waiting.Add(-1)
	return c.Registry.AwaitCatalog(ctx, revision, giveUp)
}

func TestADurableAnswerWaitsForTheCatalog(t *testing.T) {
	var waiting atomic.Int64
	g := newRig(t, 1, 1, func(cfg *node.Config) { cfg.Registry = countedWaits{cfg.Registry, &waiting} })
	g.twoServers.Store(true)
	catalog := g.etcd.StartCatalog(t)
	a := g.create("a")
	resume := catalog.Stall()
	durable := call(a, "1", "/")
	durable.Durable = true
	first := g.start(0, durable)
	g.await(func() bool { return g.record(a).Head.Epoch == 1 })
	repeat := g.start(0, call(a, "1", "/"))
	// The gate holds every answer until an interim segment has its id, which would hide one that does not wait for its commit.
	// So go on only once each of the two either waits for the commit or has its answer.
	g.await(func() bool { return int(waiting.Load())+len(first)+len(repeat) >= 2 })
	g.stillWaiting("a durable request", first)
	g.stillWaiting("its repeat", repeat)

	resume()
	g.want(<-first, "1", peer.HeaderCheckpoint, "1")
	g.want(<-repeat, "1", peer.HeaderCheckpoint, "1", peer.HeaderReplayed, "true")
}

func TestAWakeNeedsNoMoreThanAnInterimSegment(t *testing.T) {
	g := newRig(t, 2, 1)
	g.twoServers.Store(true)
	catalog := g.etcd.StartCatalog(t)
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	g.want(g.do(0, pause(a)), "", peer.HeaderCheckpoint, "1")
	g.want(g.do(0, call(a, "2", "/")), "1 2")
	resume := catalog.Stall()
	paused := g.start(0, pause(a))
	g.await(func() bool { return g.record(a).Head.Epoch == 2 })

	// The actor wakes from checkpoint 2, but nobody may rely on that checkpoint yet.
	g.want(g.do(1, &Request{ID: a, Kind: peer.Resume, Wait: time.Minute}), "", peer.HeaderCheckpoint, "1")
	g.want(g.do(1, call(a, "3", "/")), "1 2 3", peer.HeaderCheckpoint, "1")

	resume()
	g.want(<-paused, "", peer.HeaderCheckpoint, "2")
	g.want(g.do(1, call(a, "4", "/")), "1 2 3 4", peer.HeaderCheckpoint, "2")
}

// A record remembers only one earlier checkpoint, so that one has to be in the catalog.
func TestASecondCommitWaitsUntilTheCatalogHasTheFirst(t *testing.T) {
	g := newRig(t, 1, 1)
	g.twoServers.Store(true)
	catalog := g.etcd.StartCatalog(t)
	a := g.create("a")
	resume := catalog.Stall()
	var answers []<-chan result
	for _, key := range []string{"1", "2"} {
		durable := call(a, key, "/")
		durable.Durable = true
		answers = append(answers, g.start(0, durable))
		g.await(func() bool { return g.record(a).Head.Epoch > 0 })
	}
	g.await(func() bool { return g.record(a).Seq == 2 })
	g.stillWaiting("the first durable request", answers[0])
	g.want(g.do(0, call(a, "3", "/")), "1 2 3", peer.HeaderCheckpoint, "0")

	resume()
	g.want(<-answers[0], "1")
	g.want(<-answers[1], "1 2")
}

func TestAForkWaitsForTheCatalog(t *testing.T) {
	g := newRig(t, 1, 1)
	catalog := g.etcd.StartCatalog(t)
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	g.want(g.do(0, pause(a)), "")
	resume := catalog.Stall()
	forked := make(chan result, 1)
	go func() {
		_, err := g.fork(0, a, "f")
		forked <- result{err: err}
	}()
	g.await(func() bool {
		_, err := g.routers[0].Lookup(t.Context(), "f")
		return err == nil
	})
	g.stillWaiting("a fork", forked)

	resume()
	g.want(<-forked, "")
}

func TestADeletionIsConfirmedOnlyOnceItIsRecorded(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1)
	catalog := g.etcd.StartCatalog(t)
	a, b := g.create("a"), g.create("b")
	revision := g.record(b).Revision
	g.check(g.routers[0].Delete(t.Context(), a))
	if mark := g.routers[0].cfg.Registry.CatalogMark(); mark <= revision {
		t.Fatalf("the deletion came after revision %d, but was answered with the catalog at %d", revision, mark)
	}

	// The deletion takes effect at once, but neither its answer nor that of a repeat may confirm it.
	resume := catalog.Stall()
	for range 2 {
		if err := g.routers[0].Delete(t.Context(), b); actor.CodeOf(err) != actor.Unconfirmed {
			t.Fatalf("while the store refuses the catalog, a deletion gave %v", err)
		}
	}
	if _, err := g.routers[0].Lookup(t.Context(), b); actor.CodeOf(err) != actor.NotFound {
		t.Fatalf("the deletion has not taken effect: %v", err)
	}
	resume()
	if err := g.routers[0].Delete(t.Context(), b); actor.CodeOf(err) != actor.NotFound {
		t.Fatalf("a repeated deletion gave %v", err)
	}
}

// putInterim is each node's kv.InterimWriter.
func (g *rig) putInterim(context.Context, int64) error {
	if g.twoServers.Load() {
		return nil
	}
	return errors.New("the test has no two servers")
}

// A rebuild would forget the id, so nothing may show that it has been delivered.
func TestNoAnswerLeavesBeforeTheCatalogHasItsID(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 2)
	catalog := g.etcd.StartCatalog(t)
	a, b := g.create("a"), g.create("b")
	g.want(g.do(0, call(a, "1", "/")), "1")
	g.want(g.do(0, call(b, "1", "/")), "1")
	resume := catalog.Stall()
	answered := g.start(0, call(a, "2", "/"))
	crashed := g.start(0, call(b, "2", "/crash"))
	for _, res := range []result{<-answered, <-crashed} {
		// On a slow machine, the store's refusal is known before the request has been delivered.
		if code := actor.CodeOf(res.err); code != actor.Unconfirmed && code != actor.NotDelivered {
			t.Errorf("while the catalog could not have its id, a request got %q, %v", res.body, res.err)
		}
	}
	g.wantRefusal(call(a, "3", "/"), "the test has stalled it")

	resume()
	g.want(g.do(0, call(a, "2", "/")), "1 2")
	g.want(g.do(0, call(a, "4", "/")), "1 2 4")
	g.want(g.do(0, pause(a)), "") // the catalog stops before the node does
}

func TestAWakeIsNotShownBeforeTheCatalogHasIt(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1)
	catalog := g.etcd.StartCatalog(t)
	a := g.create("a")
	resume := catalog.Stall()
	resumed := g.start(0, &Request{ID: a, Kind: peer.Resume, Wait: time.Minute})
	g.await(func() bool { return g.record(a).Held() })
	g.stillWaiting("a resume", resumed)
	resume()
	g.want(<-resumed, "")
	g.want(g.do(0, pause(a)), "") // the catalog stops before the node does
}

func TestADurableRequestIsToldThatItIsTheStoreThatRefuses(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1, func(cfg *node.Config) { cfg.RegistryWait = 20 * time.Second })
	catalog := g.etcd.StartCatalog(t)
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	resume := catalog.Stall()
	durable := call(a, "2", "/")
	durable.Durable = true
	// On a slow machine it is refused before its delivery, with the same cause.
	if res := g.do(0, durable); res.err == nil || !strings.Contains(res.err.Error(), "the test has stalled it") {
		t.Errorf("it got %q, %v", res.body, res.err)
	}
	resume()
	g.want(g.do(0, pause(a)), "") // the catalog stops before the node does
}

// lateMark is the registry of a node that learns of the catalog's mark only when it waits for it.
type lateMark struct {
	node.Registry
	seen *atomic.Int64
}

func (l lateMark) CatalogMark() int64 { return l.seen.Load() }

func (l lateMark) AwaitCatalog(ctx context.Context, revision int64, giveUp bool) error {
	err := l.Registry.AwaitCatalog(ctx, revision, giveUp)
	l.seen.Store(l.Registry.CatalogMark())
	return err
}

// A fork's router waits for the catalog, but the actor's node does not.
func TestNoAnswerAfterAForkNamesAnOlderCheckpoint(t *testing.T) {
	g := newRig(t, 1, 1, func(cfg *node.Config) { cfg.Registry = lateMark{cfg.Registry, new(atomic.Int64)} })
	g.etcd.StartCatalog(t)
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	_, err := g.fork(0, a, "f")
	g.check(err)
	resumed := g.do(0, resume(a, ""))
	g.want(g.do(0, pause(a)), "") // the catalog stops before the node does
	g.want(resumed, "", peer.HeaderCheckpoint, "1")
}

// slowMark is a lateMark whose waits for the catalog all run out. It learns of the mark only when it reads that.
type slowMark struct {
	lateMark
	slow *atomic.Bool
}

func (s slowMark) AwaitCatalog(ctx context.Context, revision int64, giveUp bool) error {
	if !s.slow.Load() {
		return s.lateMark.AwaitCatalog(ctx, revision, giveUp)
	}
	<-ctx.Done()
	return ctx.Err()
}

func (s slowMark) RefreshMark(ctx context.Context) error {
	err := s.Registry.RefreshMark(ctx)
	s.seen.Store(s.Registry.CatalogMark())
	return err
}

func TestAResumeNamesNoOlderCheckpointThoughItsWaitForTheCatalogRunsOut(t *testing.T) {
	var slow atomic.Bool
	g := newRig(t, 2, 1, func(cfg *node.Config) { cfg.Registry = slowMark{lateMark{cfg.Registry, new(atomic.Int64)}, &slow} })
	g.etcd.StartCatalog(t)
	a := g.create("a")
	g.want(g.do(0, resume(a, "node-0")), "")
	g.want(g.do(0, call(a, "1", "/hold")), "1")
	_, err := g.fork(1, a, "f")
	g.check(err)
	slow.Store(true)
	resumed := g.do(0, resume(a, ""))
	slow.Store(false)
	g.want(g.do(0, pause(a)), "") // the catalog stops before the node does
	g.want(resumed, "", peer.HeaderCheckpoint, "1")
}
