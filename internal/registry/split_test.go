package registry

import (
	"context"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func TestEachCopyOfASplitHeadGetsOneTry(t *testing.T) {
	actor.NoteClusterFormat(actor.Format)
	g := newTimerGuest(t)
	r, ctx := g.r, g.ctx
	head := actor.Head{Epoch: g.rec.Epoch, Root: rootAt(g.rec.UID, g.rec.Fence, 0), Build: "b"}
	g.apply(ownership.Commit(g.rec, ownership.Checkpoint{Head: head, Splits: true}))
	export := schema.NewTemplateUID()
	for _, want := range []actor.ForkTargets{{Forks: []actor.ID{"fork"}}, {Snapshot: "s"}, {Export: export}} {
		named := func(_ context.Context, root actor.Root) (actor.PackSizes, error) { return sized(root.Pack), nil }
		g.apply(must(r.Forks().PlanFork(ctx, g.rec, want, named)))
	}
	snapshot, _, err := r.Templates().template(ctx, "s")
	check(err)
	rewind, release, err := r.Forks().PlanRewind(ctx, g.rec, "s")
	check(err)
	defer release(ctx)
	rewound := ownership.Reboot(g.rec, ownership.Checkpoint{Head: actor.Head{Epoch: head.Epoch + 1}}, rewind).Record
	equal(t, "a fork's split", first(r.Actors().Get(ctx, "fork")).Split, actor.SplitOnTrial)
	equal(t, "an export's", must(r.Exports().Get(ctx, export)).Split, actor.SplitOnTrial)
	equal(t, "that of an actor of the snapshot", newRecord("new", snapshot, 0).Split, actor.SplitOnTrial)
	equal(t, "that after a rewind", rewound.Split, actor.SplitOnTrial)
}
