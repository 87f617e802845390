package logged

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
)

func TestAReapFencesOneActorAndTheNodeGoesOnWithTheOthers(t *testing.T) {
	g := newRig(t)
	confirmed := g.activate("confirmed")
	delivered := g.activate("delivered")
	kept := g.activate("kept")
	kept.deliver(1)
	confirmed.reap()
	delivered.reap()
	g.wantError("a confirm on the sealed log", g.node.Confirm(g.briefly(), confirmed.rec), context.DeadlineExceeded)

	g.takeLog()
	g.wantError("a confirm on the next log", g.node.Confirm(g.ctx, confirmed.rec), actor.ErrFenced)
	_, _, err := g.node.Apply(g.ctx, delivered.delivery(1))
	g.wantError("a deliver on the next log", err, actor.ErrFenced)
	kept.deliver(1)
	g.check(g.node.Confirm(g.ctx, kept.rec))
	kept.reap()
	kept.wantUndone(1, 2)
}

func TestAReapThatFoundNoLogFailsOnceTheNodeHasOne(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	g.whileStalled(func() {
		_, _, err := g.other.Steps().Apply(g.ctx, ownership.Reap(a.rec))
		g.wantError("the reap", err, registry.ErrLogChanged)
	})
}

func TestThousandsOfUndoneIDsStaySpent(t *testing.T) {
	g := newRig(t)
	crashed := g.activate("crashed")
	reaped := g.activate("reaped")
	for range 5 {
		crashed.deliver(700)
		reaped.deliver(700)
	}
	crashed.apply(ownership.Abandon(crashed.rec))
	reaped.reap()
	crashed.wantUndone(1, 3500)
	reaped.wantUndone(1, 3500)
}

func TestAMembersReportOfLostWritesKeepsTheIDsInTheLog(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	a.deliver(2)
	_, err := g.other.ReportLost(g.ctx, [][]byte{[]byte("a/a")})
	g.check(err)
	g.wantError("a confirm", g.node.Confirm(g.briefly(), a.rec), context.DeadlineExceeded)
	a.wantUndone(1, 2)
}

func TestADeletionSealsTheLogOfAHolderThatCannotBeWarned(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	g.other.NodeLogs().SetHooks(registry.LogHooks{WarnHolder: func(context.Context, actor.Record) error { return errors.New("it is silent") }})
	_, err := g.other.Actors().Delete(g.ctx, "a")
	g.check(err)
	g.wantError("a confirm", g.node.Confirm(g.briefly(), a.rec), context.DeadlineExceeded)
}

func TestAHolderThatIsWarnedOfADeletionKeepsItsLog(t *testing.T) {
	g := newRig(t)
	deleted := g.activate("deleted")
	spared := g.activate("spared")
	g.other.NodeLogs().SetHooks(registry.LogHooks{WarnHolder: func(_ context.Context, rec actor.Record) error {
		g.node.Warn(rec.UID)
		return nil
	}})
	_, err := g.other.Actors().Delete(g.ctx, "deleted")
	g.check(err)
	g.wantError("a confirm", g.node.Confirm(g.ctx, deleted.rec), actor.ErrDeleted)

	g.node.Warn(spared.rec.UID) // This deletion never comes.
	spared.deliver(1)
	g.check(g.node.Confirm(g.ctx, spared.rec))
}

func TestAReapWaitsForKeepersThatAreDownUntilTheyAreRetired(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	a.deliver(1)
	lost := g.keepers.Keepers[:3]
	for _, k := range lost {
		k.Kill()
	}
	g.check(g.session.Leave(g.ctx))
	_, err := g.other.Steps().Reap(g.ctx, a.stored())
	g.wantError("the reap", err, nodelog.ErrUnproven)
	if _, err := g.other.Actors().Delete(g.ctx, "a"); actor.CodeOf(err) != actor.NotDelivered {
		t.Fatalf("a deletion: %v", err)
	}
	for _, k := range lost {
		retiring := actor.StoreServer{Name: k.Name, Retiring: true}
		g.check(errors.Join(g.other.Stores().Put(g.ctx, retiring), g.other.Stores().Remove(g.ctx, retiring)))
	}
	g.await(func() bool {
		_, err = g.other.Steps().Reap(g.ctx, a.stored())
		return err == nil
	})
	a.wantUndone(1, 1)
}

func TestTheHeartbeatExposesAKeeperWhoseDiskIsOld(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	putBack := g.keepers.Keepers[0].Snapshot()
	a.deliver(1)
	w := g.node.currentRoute().oldest()
	g.await(func() bool { return slices.Min(w.Acknowledged()) == w.Length() })
	g.node.NodeLogs().SetHooks(registry.LogHooks{Acknowledged: g.node.Acknowledged})
	g.session.SetDraining(true) // That is announced just after a heartbeat.
	var announced atomic.Bool
	g.check(g.other.Nodes().Watch(g.ctx, func(nodes []actor.Node) { announced.Store(len(nodes) == 1 && nodes[0].Draining) }))
	g.await(announced.Load)
	g.check(g.session.Leave(g.ctx))

	putBack()
	g.keepers.Keepers[1].Kill()
	g.keepers.Keepers[2].Kill()
	g.listKeepers()
	_, err := g.other.Steps().Reap(g.ctx, a.stored())
	g.wantError("the reap", err, nodelog.ErrUnproven)
}

func TestARebuildSealsTheLogsAndKeepsTheirIDs(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	a.deliver(2)
	a.commit(1, false)
	catalog := registrytest.DumpOf(t, g.other)
	a.deliver(1)
	a.commit(3, false) // The catalog never gets this.

	rebuilt, err := g.rebuild(catalog.Source())
	g.check(err)
	g.wantError("a confirm", g.node.Confirm(g.briefly(), a.rec), context.DeadlineExceeded)
	a.wantSpent(a.verdictIn(rebuilt), 2, 3)
}

func TestARebuildNeedsTheOperatorsWordToDoWithoutKeepers(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	a.deliver(1)
	source := registrytest.DumpOf(t, g.other).Source()
	g.keepers.Keepers[0].Kill()
	_, err := g.rebuild(source)
	g.wantError("a rebuild with a keeper down", err, nodelog.ErrUnproven)

	source.Without = []string{g.keepers.Keepers[0].Name}
	rebuilt, err := g.rebuild(source)
	g.check(err)
	a.wantSpent(a.verdictIn(rebuilt), 1, 1)

	for _, k := range g.keepers.Keepers {
		k.Wipe()
	}
	g.listKeepers()
	source = registrytest.DumpOf(t, g.other).Source()
	_, err = g.rebuild(source)
	g.wantError("a rebuild with the log lost", err, nodelog.ErrUnproven)
	source.AcceptLoss = true
	_, err = g.rebuild(source)
	g.check(err)
}

func TestADissolvedLogLeavesItsEntriesInTheRegistry(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	a.deliver(2)
	before := g.keepers.Keepers[0].Logs()
	g.check(g.session.Leave(g.ctx))
	g.background(func() { g.node.Dissolve(g.ctx, func() bool { return true }) })
	g.await(func() bool { return g.keepers.Keepers[0].Logs() < before })
	for _, k := range g.keepers.Keepers {
		k.Kill()
	}
	_, err := g.other.Steps().Reap(g.ctx, a.stored())
	g.check(err)
	a.wantUndone(1, 2)
}

func TestANodeWhoseLogWasDissolvedGoesOnWithItsActors(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	a.deliver(2)
	g.whileStalled(func() { g.check(g.other.NodeLogs().Dissolve(g.ctx, self)) })
	g.takeLog()
	a.deliver(1)
	a.commit(1, false)
	a.reap()
	a.wantUndone(2, 3)
}

func TestARebuildThatCannotReadALogChangesNothing(t *testing.T) {
	g := newRig(t)
	a := g.activate("a")
	a.deliver(1)
	source := registrytest.DumpOf(t, g.other).Source()
	for _, k := range g.keepers.Keepers {
		k.Wipe()
	}
	_, err := g.other.Rebuild(g.ctx, source)
	g.wantError("the rebuild", err, nodelog.ErrUnproven)
	if g.other.HalfRebuilt() || a.stored().Fence != a.rec.Fence {
		t.Errorf("the rebuild was refused, but has replaced the registry's contents: the record is %+v", a.stored())
	}
}

// A rebuild checks the logs before it changes anything, and seals them only once it has loaded the keys.
func TestARebuildRefusesALogThatIsLostAfterItsCheck(t *testing.T) {
	g := newRig(t)
	g.activate("a").deliver(1)
	source := registrytest.DumpOf(t, g.other).Source()
	source.Close = func(context.Context) error {
		g.keepers.Keepers[0].Kill()
		return nil
	}
	_, err := g.rebuild(source)
	g.wantError("a rebuild whose keeper went down after the check", err, nodelog.ErrUnproven)
}
