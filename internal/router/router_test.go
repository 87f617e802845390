package router

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

func TestSleepsMovesAndReplays(t *testing.T) {
	g := newRig(t, 2, 1)
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1", peer.HeaderWokeFrom, "template", peer.HeaderEpoch, "1", peer.HeaderCheckpoint, "0")
	g.want(g.do(1, pause(a)), "{\"checkpoint\":1}\n", peer.HeaderRollbacks, "0")
	if g.record(a).Held() {
		t.Fatal("a paused actor holds a lease")
	}
	g.want(g.do(1, call(a, "2", "/")), "1 2", peer.HeaderWokeFrom, "memory", peer.HeaderEpoch, "2", peer.HeaderCheckpoint, "1")
	for _, node := range []string{"node-0", "node-1", "node-0"} {
		g.want(g.do(0, &Request{ID: a, Kind: peer.Resume, Node: node, Wait: time.Minute}), "", peer.HeaderNode, node)
	}
	g.want(g.do(1, call(a, "2", "/")), "1 2", peer.HeaderReplayed, "true", peer.HeaderSeq, "2", peer.HeaderWokeFrom, "memory")
	g.wantError(g.do(1, call(a, "2", "/other")), actor.KeyReused)
	g.want(g.do(1, call(a, "3", "/")), "1 2 3", peer.HeaderNode, "node-0", peer.HeaderRollbacks, "0")
}

func TestACrashIsCounted(t *testing.T) {
	g := newRig(t, 2, 1)
	a := g.create("a")
	durable := call(a, "kept", "/")
	durable.Durable = true
	g.want(g.do(0, durable), "kept", peer.HeaderEpoch, "1", peer.HeaderCheckpoint, "1")
	if g.record(a).Unsaved {
		t.Fatal("a durable request left unsaved work")
	}
	g.want(g.do(0, call(a, "lost", "/")), "kept lost")
	g.wantError(g.do(1, call(a, "fatal", "/crash")), actor.Interrupted)
	if rec := g.record(a); rec.Rollbacks != 1 || !slices.Equal(rec.Lost, []actor.SeqRange{{First: 2, Last: 3}}) {
		t.Fatalf("got %d rollbacks that lost %v", rec.Rollbacks, rec.Lost)
	}
	expecting := call(a, "next", "/")
	expecting.Expects = true
	g.wantError(g.do(0, expecting), actor.StateLost)
	g.want(g.do(0, pause(a)), "", peer.HeaderRollbacks, "1")
	g.wantError(g.do(0, call(a, "lost", "/")), actor.RolledBack)
	g.want(g.do(0, call(a, "next", "/")), "kept next", peer.HeaderSeq, "4")
}

func TestAHoldCountsAsUnsavedAndARequestWithoutAWorkerIsRefused(t *testing.T) {
	g := newRig(t, 1, 1)
	a, b := g.create("a"), g.create("b")
	hold := call(a, "1", "/stuck")
	hold.Durable = true
	g.want(g.do(0, hold), "1", peer.HeaderKeepAwake, "")
	if !g.record(a).Unsaved {
		t.Fatal("work under a hold would be lost silently")
	}
	brief := call(b, "1", "/")
	brief.Wait = 0
	if res := g.do(0, brief); actor.CodeOf(res.err) != actor.NotDelivered && actor.CodeOf(res.err) != actor.Unconfirmed {
		t.Fatalf("got %q, %v from a node with no free worker", res.body, res.err)
	}
	close(g.proceed)
	g.want(g.do(0, pause(a)), "")
	g.want(g.do(0, call(b, "1", "/")), "1", peer.HeaderReplayed, "")
}

func TestAFailedSaveKeepsTheChanges(t *testing.T) {
	g := newRig(t, 1, 1)
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	g.runtime.Full.Store(true)
	brief := pause(a)
	brief.Wait = time.Second
	g.wantError(g.do(0, brief), actor.NotDelivered)
	g.want(g.do(0, call(a, "2", "/")), "1 2")
	g.runtime.Full.Store(false)
	drop := pause(a)
	drop.Drop = &peer.Drop{Disk: true}
	g.want(g.do(0, drop), "")
	g.want(g.do(0, call(a, "3", "/")), "1 2 3", peer.HeaderWokeFrom, "remote", peer.HeaderRollbacks, "0")
}

func TestAPauseCutsAStream(t *testing.T) {
	g := newRig(t, 2, 1)
	a := g.create("a")
	streams := []<-chan result{g.start(0, call(a, "0", "/stream")), g.start(1, call(a, "1", "/stream"))}
	g.await(func() bool { return g.record(a).Seq == 2 })
	g.want(g.do(0, call(a, "2", "/")), "")
	brief := pause(a)
	brief.Wait = time.Second
	g.want(g.do(0, brief), "", peer.HeaderRollbacks, "0")
	for _, s := range streams {
		g.wantError(<-s, actor.Interrupted)
	}
	g.wantError(g.do(0, call(a, "1", "/stream")), actor.AlreadyRan)
}

func TestAnUpgradeCarriesBytesBothWays(t *testing.T) {
	g := newRig(t, 2, 1)
	a := g.create("a")
	for router := range g.routers {
		req := call(a, fmt.Sprint(router), "/echo")
		req.Header.Set("Connection", "Upgrade")
		req.Header.Set("Upgrade", "echo")
		req.Upstream = strings.NewReader("hello")
		g.want(g.do(router, req), "hello", "Upgrade", "echo")
	}
}

func TestRoutersShareOneMailbox(t *testing.T) {
	g := newRig(t, 2, 1)
	a := g.create("a")
	queued := make(chan struct{}, 100)
	g.meddle.Store(new(func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		return n.Serve(ctx, a, func(e peer.Event) error {
			if e.Stage == peer.Queued {
				queued <- struct{}{}
			}
			return emit(e)
		})
	}))
	last := g.start(0, call(a, "0", "/block"))
	g.await(func() bool { return g.record(a).Seq == 1 })
	for len(queued) > 0 {
		<-queued
	}
	for i, router := range []int{0, 0, 1, 0, 1, 1, 0} {
		last = g.start(router, call(a, fmt.Sprint(i+1), "/"))
		<-queued
		time.Sleep(20 * time.Millisecond) // arrival is reckoned from an age, to within the time in transit
	}
	close(g.proceed)
	g.want(<-last, "0 1 2 3 4 5 6 7")
}

// Attempts are lost on the way there and on the way back, or turn up late, while
// more actors than workers are paused and moved. Each actor must still get each
// router's requests once and in order.
func TestOrderSurvivesABadNetwork(t *testing.T) {
	const nodes, actors, calls = 3, 6, 60
	g := newRig(t, nodes, 1)
	var strays sync.WaitGroup
	g.meddle.Store(new(func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		lost := errors.New("connection reset")
		switch fate := rand.IntN(30); fate {
		case 0:
			strays.Go(func() {
				time.Sleep(rand.N(50 * time.Millisecond))
				n.Serve(g.Context(), a, func(peer.Event) error { return nil })
			})
			return lost
		case 1, 2:
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			err := n.Serve(ctx, a, func(e peer.Event) error {
				if e.Stage == peer.Stage(fate) || ctx.Err() != nil {
					cancel()
					return lost
				}
				return emit(e)
			})
			if ctx.Err() != nil {
				return lost
			}
			return err
		}
		return n.Serve(ctx, a, emit)
	}))

	results := map[actor.ID]map[string]<-chan result{}
	for i := range actors {
		results[g.create(actor.ID(fmt.Sprint("a", i)))] = map[string]<-chan result{}
	}
	var others []<-chan result
	for i := range calls {
		for id := range results {
			router := rand.IntN(nodes)
			key := fmt.Sprintf("%d/%03d", router, i)
			results[id][key] = g.start(router, call(id, key, "/"))
			switch rand.IntN(15) {
			case 0:
				others = append(others, g.start(router, pause(id)))
			case 1:
				move := &Request{ID: id, Kind: peer.Resume, Node: fmt.Sprint("node-", rand.IntN(nodes)), Wait: time.Minute}
				others = append(others, g.start(router, move))
			}
		}
	}
	for _, done := range others {
		g.want(<-done, "")
	}
	for _, byKey := range results {
		for key, done := range byKey {
			// A stray twin may have taken the request, and still be answering it.
			if res := <-done; actor.CodeOf(res.err) != actor.Unconfirmed && (res.err != nil || !strings.HasSuffix(res.body, key)) {
				t.Errorf("%s got %q, %v", key, res.body, res.err)
			}
		}
	}
	g.meddle.Store(nil)
	strays.Wait()
	for id := range results {
		res := g.do(0, call(id, "end", "/"))
		g.want(res, "", peer.HeaderRollbacks, "0")
		seen := strings.Fields(res.body)
		last := map[byte]string{}
		if len(seen) != calls+1 {
			t.Errorf("%s got %d requests, want %d", id, len(seen), calls+1)
		}
		for _, key := range seen {
			if key <= last[key[0]] {
				t.Errorf("%s got %s after %s", id, key, last[key[0]])
			}
			last[key[0]] = key
		}
	}
}

func TestAnOldRouteDoesNotDenyANewActor(t *testing.T) {
	g := newRig(t, 2, 1)
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1")
	g.want(g.do(0, call(a, "2", "/")), "1 2") // the router now remembers the holder
	old, err := g.registry.Actors().Delete(t.Context(), a)
	g.check(err)
	g.create(a)
	g.meddle.Store(new(func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		if a.Record.UID == old.UID {
			return errors.New("connection reset")
		}
		return n.Serve(ctx, a, emit)
	}))
	if res := g.do(0, call(a, "3", "/")); res.err != nil {
		g.wantError(res, actor.Unconfirmed)
	}
	g.want(g.do(0, call(a, "3", "/")), "3")
}
