package logged

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
)

func TestRequestsOutlastFailingKeepersAndTheFallback(t *testing.T) {
	g := newRig(t)
	running, stopRunning := context.WithCancel(g.ctx)
	var run, load sync.WaitGroup
	run.Go(func() { g.node.Run(running, func() {}) })
	var enough atomic.Bool
	var answers atomic.Int64
	var actors []*held
	for i := range 4 {
		a := g.activate(actor.ID(fmt.Sprint("a", i)))
		actors = append(actors, a)
		a.deliver(1)
		load.Go(func() {
			for !enough.Load() {
				a.deliver(1)
				a.check(g.node.Confirm(g.ctx, a.rec))
				answers.Add(1)
				if a.rec.Seq%50 == 0 {
					a.commit(a.rec.Seq-10, false)
				}
			}
		})
	}
	after := func(change func(), hasLog bool) {
		changes := g.node.Changes.Load()
		change()
		g.await(func() bool { return g.node.Changes.Load() > changes && g.node.HasLog() == hasLog || t.Failed() })
		before := answers.Load()
		g.await(func() bool { return answers.Load() > before+20 || t.Failed() })
	}
	after(g.keepers.Keepers[0].Kill, true)
	after(g.keepers.Keepers[1].Kill, false)
	after(g.keepers.Keepers[0].Wipe, true)
	enough.Store(true)
	load.Wait()
	stopRunning()
	run.Wait()
	g.listKeepers()
	for _, a := range actors {
		a.reap()
		a.wantUndone(a.rec.Settled+1, a.rec.Seq)
	}
}

// named reports whether the registry names a log.
func (g *rig) named(id string) bool {
	key, err := g.other.NodeLogs().Own(g.ctx, self)
	g.check(err)
	return key.Log != nil && key.Log.ID == id
}

// stallInAChange returns once the registry names a new log, which the catalog will never have.
func (g *rig) stallInAChange() {
	old := g.node.currentRoute().oldest().Log().ID
	g.catalog.Stall()
	g.background(func() { g.await(func() bool { return g.node.takeLog(g.ctx) == nil || g.ctx.Err() != nil }) })
	g.await(func() bool { return !g.named(old) })
	<-g.briefly().Done() // That is time enough to leave the old log too soon.
}

func TestTheOldLogIsUsedUntilTheCatalogNamesTheNew(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	catalog := registrytest.DumpOf(t, g.other)
	g.stallInAChange()
	a.deliver(1)
	rebuilt, err := g.rebuild(catalog.Source())
	g.check(err)
	g.wantError("a confirm", g.node.Confirm(g.briefly(), a.rec), context.DeadlineExceeded)
	a.wantSpent(a.verdictIn(rebuilt), 1, 1)
}

func TestTheNewLogIsUsedBeforeTheRegistryNamesIt(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	a.deliver(1)
	g.stallInAChange()
	a.deliver(1)
	a.reap()
	g.wantError("a confirm", g.node.Confirm(g.briefly(), a.rec), context.DeadlineExceeded)
	a.wantUndone(1, 2)
}

func TestALogIsNotFreedWhileTheCatalogMayNameIt(t *testing.T) {
	g := newRig(t)
	old := g.node.currentRoute().oldest().Log()
	g.stallInAChange()
	if used, _ := g.other.NodeLogs().InUse(g.briefly(), old.Node, old.ID); !used {
		t.Error("the log counts as unused")
	}
}

func TestAnEntryStaysLiveUntilTheCatalogHasItsCommit(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	resume := g.catalog.Stall()
	a.deliver(1)
	a.commit(1, false)
	if live := g.node.liveLocked(); len(live) != 1 || len(live[0].IDs) != 1 {
		t.Errorf("before the catalog has it, the live entries are %v", live)
	}
	resume()
	g.check(g.node.AwaitCatalog(g.ctx, 0, false))
	if live := g.node.liveLocked(); len(live) != 0 {
		t.Errorf("once the catalog has it, the live entries are %v", live)
	}
}

func TestTheFallbackKeepsTheLogUntilTheCatalogHasItsIDs(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	a.deliver(1)
	g.catalog.Stall()
	g.wantError("the fallback", g.node.fallBack(g.briefly()), context.DeadlineExceeded)
	if !g.named(g.node.currentRoute().oldest().Log().ID) {
		t.Error("the registry no longer names the log")
	}
}

func TestNoLogIsGivenUpOnWhatWasReadBeforeTheRegistryRestarted(t *testing.T) {
	g := newRig(t)
	resume := g.catalog.Stall()
	caughtUp := make(chan error)
	go func() { caughtUp <- g.node.NodeLogs().CatchUp(g.ctx, nil) }()
	g.await(func() bool { return g.node.Catalog().AwaitedFor() > 0 })
	g.server.Restart(t, func(string) {})
	resume()
	if <-caughtUp == nil {
		t.Error("the records count as caught up")
	}
}

func TestAnActorThatWasReapedDuringTheFallbackStaysFenced(t *testing.T) {
	g := newRig(t)
	during := g.activate("during")
	after := g.activate("after")
	g.check(g.node.fallBack(g.ctx))
	during.reap()
	after.reap()
	g.wantError("a confirm with no log", g.node.Confirm(g.ctx, during.rec), actor.ErrFenced)
	g.takeLog()
	g.wantError("a confirm on the next log", g.node.Confirm(g.ctx, after.rec), actor.ErrFenced)
}

func TestANodeThatStopsLeavesNoLog(t *testing.T) {
	g := newRig(t)
	before := g.keepers.Keepers[0].Logs()
	g.check(g.node.Leave(g.ctx))
	g.check(g.session.Leave(g.ctx))
	left, err := g.other.NodeLogs().Leaseless(g.ctx)
	if err != nil || len(left) > 0 || g.keepers.Keepers[0].Logs() >= before {
		t.Errorf("the logs of %v are named, and a keeper has %d of %d (%v)", left, g.keepers.Keepers[0].Logs(), before, err)
	}
}
