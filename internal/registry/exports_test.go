package registry

import (
	"context"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// The next commit takes those ids out of the registry, into a checkpoint that the export does not read.
func TestAnExportHasTheUndoneIDsThoughItsActorIsSavedMeanwhile(t *testing.T) {
	g := newTimerGuest(t)
	g.answer("saved", true)
	g.save()
	g.answer("undone", true)
	undone := g.rec.Seq
	g.apply(ownership.Abandon(g.rec))
	packs := func(context.Context, actor.Root) (actor.PackSizes, error) { return nil, nil }
	g.apply(must(g.r.Forks().PlanFork(g.ctx, g.rec, actor.ForkTargets{Export: actor.UID{1}}, packs)))

	g.apply(ownership.Activate(g.rec, ann))
	g.answer("later", true)
	g.save()
	entries := must(g.r.Exports().Undone(g.ctx, must(g.r.Exports().Get(g.ctx, actor.UID{1}))))
	if len(entries) != 1 || entries[0].Seq != undone || !entries[0].Undone {
		t.Errorf("request %d was undone, and the export has %+v", undone, entries)
	}
}
