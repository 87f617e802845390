package registry

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// sized gives each pack one byte.
func sized(ids ...actor.PackID) actor.PackSizes {
	sizes := actor.PackSizes{}
	for _, id := range ids {
		sizes[id] = 1
	}
	return sizes
}

// publishOver publishes t with one pack of its own, besides those that it inherits.
func publishOver(ctx context.Context, r *Registry, t, parent actor.Template, inherited ...actor.PackID) actor.Template {
	t.UID = must(r.Templates().Begin(ctx, t.Name, ann))
	t.Root = rootAt(t.UID, actor.TemplateFence, 0)
	check(r.Templates().Publish(ctx, t, Publication{Parent: parent, Packs: sized(append(slices.Clip(inherited), t.Root.Pack)...)}))
	return must(r.Templates().Get(ctx, t.Name))
}

func TestABuildCountsEachPackOnceForAsLongAsAnyStepKeepsIt(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	acme := newTenant(ctx, r, "acme", 0)
	stored := func() int { return int(must(r.Tenants().Usage(ctx, acme)).Stored) }
	const cache = "acme-" + actor.BuilderPrefix
	ready := publishOver(ctx, r, actor.Template{Name: "base", Ready: true}, actor.Template{})
	image := publishOver(ctx, r, actor.Template{Name: cache + "0"}, ready, ready.Root.Pack)
	equal(t, "the bytes of the image, without the ready-made template's", stored(), 1)

	rec := first(r.Steps().Apply(ctx, ownership.Activate(first(r.Actors().Create(ctx, cache+"actor", image.Name)), ann)))
	var named []actor.PackID
	for step := 1; step <= 3; step++ {
		rec.Usage.Stored = int64(100 + step)
		named = append([]actor.PackID{ready.Root.Pack, image.Root.Pack}, packs(rec.UID, 100+step)...)
		rec = must(bear(ctx, r, rec, actor.ForkTargets{Snapshot: fmt.Sprint(cache, step)}, named))
		equal(t, "the bytes after a step", stored(), 101+step)
	}
	publishOver(ctx, r, actor.Template{Name: cache + "last"}, must(r.Templates().Get(ctx, cache+"3")), named...)
	must(r.Actors().Delete(ctx, rec.ID))
	for step := range 4 {
		check(r.Templates().Delete(ctx, fmt.Sprint(cache, step)))
		equal(t, "the bytes that the last template keeps", stored(), 105)
	}
	check(r.Templates().Delete(ctx, cache+"last"))
	equal(t, "the bytes that are left", stored(), 0)
}

func TestATemplateThatListsNoPacksCountsAndSoDoesItsHeir(t *testing.T) {
	r, ctx := start(t)
	acme := newTenant(ctx, r, "acme", 0)
	old := rebuild(ctx, r, "acme-old")
	old.Stored = 1
	must(r.Run(ctx, putTemplate(old)...))
	equal(t, "its bytes", must(r.Tenants().Usage(ctx, acme)).Stored, int64(1))
	publishOver(ctx, r, actor.Template{Name: "acme-new"}, old, old.Root.Pack)
	check(r.Templates().Delete(ctx, old.Name))
	equal(t, "its heir's bytes", must(r.Tenants().Usage(ctx, acme)).Stored, int64(2))
}
