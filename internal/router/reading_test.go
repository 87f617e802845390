package router

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// countReads counts the reads of the first router. It takes no reading for old.
func (g *rig) countReads() *atomic.Int64 {
	reads := new(atomic.Int64)
	r := g.routers[0]
	r.cfg.Registry = readCounter{r.cfg.Registry, reads}
	r.readingLasts = time.Hour
	r.cfg.Lease = time.Hour // No node then counts as silent, however busy the machine.
	return reads
}

// declineFirst has the first attempts at a wake turned back. It calls meanwhile before each is.
func (g *rig) declineFirst(attempts int64, meanwhile func()) {
	var seen atomic.Int64
	decline := func(ctx context.Context, n peer.Node, a *peer.Attempt, emit func(peer.Event) error) error {
		if a.Kind == peer.Call && !a.Remembered && seen.Add(1) <= attempts {
			meanwhile()
			return &peer.TurnedBack{Reason: peer.Busy}
		}
		a.WorkerWait = 0 // No node declines by itself.
		return n.Serve(ctx, a, emit)
	}
	g.meddle.Store(&decline)
}

func TestAWakeThatNodesDeclineReadsItsRecordOnce(t *testing.T) {
	t.Parallel()
	g := newRig(t, 5, 1)
	reads := g.countReads()
	id := g.create("a")
	g.declineFirst(4, func() {})
	g.want(g.do(0, call(id, "1", "/")), "1")
	if n := reads.Load(); n != 1 {
		t.Errorf("the wake read its record %d times", n)
	}
}

func TestAWakeAfterAStaleHoldingReadsItsRecordOnce(t *testing.T) {
	t.Parallel()
	g := newRig(t, 2, 1)
	reads := g.countReads()
	id := g.create("a")
	g.want(g.do(0, call(id, "1", "/")), "1")
	g.want(g.do(1, pause(id)), "")
	g.await(func() bool { return !g.record(id).Held() })
	reads.Store(0)
	g.declineFirst(0, func() {})
	g.want(g.do(0, call(id, "2", "/")), "1 2")
	if n := reads.Load(); n != 1 {
		t.Errorf("the wake read its record %d times", n)
	}
}

func TestAWakeFindsOutWhatHasChangedSinceItsReading(t *testing.T) {
	t.Parallel()
	g := newRig(t, 3, 1)
	g.countReads()
	used := g.create("used")
	g.declineFirst(1, func() {
		g.want(g.do(1, call(used, "other", "/")), "other")
		g.want(g.do(1, pause(used)), "")
	})
	g.want(g.do(0, call(used, "1", "/")), "other 1")

	deleted := g.create("deleted")
	g.declineFirst(1, func() { g.check(g.routers[1].Delete(t.Context(), deleted)) })
	g.wantError(g.do(0, call(deleted, "1", "/")), actor.NotFound)
}

func TestNoRecordIsReadForAHeldActorThatHasBeenIdle(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1)
	reads := g.countReads()
	id := g.create("a")
	g.want(g.do(0, call(id, "1", "/hold")), "1")
	reads.Store(0)
	time.Sleep(6 * time.Second)
	g.want(g.do(0, call(id, "2", "/hold")), "1 2")
	g.want(g.do(0, call(id, "3", "/hold")), "1 2 3")
	if n := reads.Load(); n > 0 {
		t.Errorf("two calls read %d records", n)
	}
}
