package registry

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

func TestForksOfOneCheckpointCountItOnce(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	acme := newTenant(ctx, r, "acme", 0)
	stored := func() int { return int(must(r.Tenants().Usage(ctx, acme)).Stored) - 1 } // The template has one byte.
	remove := func(id actor.ID) { must(r.Actors().Delete(ctx, id)) }
	app := publishOver(ctx, r, actor.Template{Name: "acme-app"}, actor.Template{})

	rec := first(r.Steps().Apply(ctx, ownership.Activate(first(r.Actors().Create(ctx, "acme-source", app.Name)), ann)))
	rec.Usage.Stored = 100
	rec = must(bear(ctx, r, rec, actor.ForkTargets{Forks: []actor.ID{"acme-a", "acme-b", "acme-c"}}, packs(rec.UID, 100)))
	equal(t, "the bytes of a source and three forks", stored(), 100+100)
	equal(t, "one fork's own report", first(r.Actors().Get(ctx, "acme-b")).Usage.Report().Stored, int64(100))

	rec.Usage.Stored = 130
	rec = must(bear(ctx, r, rec, actor.ForkTargets{Forks: []actor.ID{"acme-d", "acme-e"}, Snapshot: "acme-kept"}, packs(rec.UID, 130)))
	remove(rec.ID)
	equal(t, "the bytes of two checkpoints, of which a snapshot holds one", stored(), 100+130)
	check(r.Templates().Delete(ctx, "acme-kept"))
	equal(t, "the bytes without the snapshot", stored(), 100+130)

	remove("acme-a")
	remove("acme-b")
	remove("acme-d")
	equal(t, "the bytes while each checkpoint has a fork left", stored(), 100+130)
	remove("acme-c")
	equal(t, "the bytes after a checkpoint's last fork", stored(), 130)
}
