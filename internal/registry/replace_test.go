package registry

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func anyTemplate(actor.Template) error { return nil }

// rebuild moves a name to a new template.
func rebuild(ctx context.Context, r *Registry, name string) actor.Template {
	uid := must(r.Templates().BeginReplacement(ctx, name, ann, anyTemplate))
	t := actor.Template{Name: name, UID: uid, Root: rootAt(uid, 0, 0)}
	check(r.Templates().Publish(ctx, t, Publication{MayReplace: anyTemplate}))
	return t
}

func templateNames(ctx context.Context, r *Registry) (names []string) {
	for _, t := range must(r.Templates().List(ctx)) {
		names = append(names, t.Name)
	}
	return names
}

func TestAReplacedTemplateStaysUntilItsLastActorGoes(t *testing.T) {
	r, ctx := start(t)
	name := strings.Repeat("n", 63)
	old := rebuild(ctx, r, name)
	sleeper := first(r.Actors().Create(ctx, "sleeper", name))
	unused := rebuild(ctx, r, name)
	newest := rebuild(ctx, r, name)

	check(r.Templates().DeleteUnusedReplaced(ctx))
	equal(t, "the build that nobody used is gone", must(r.Garbage().Owner(ctx, unused.UID)).Gone, true)
	kept := must(r.Templates().Of(ctx, sleeper))
	equal(t, "the sleeper's template", []any{kept.UID, kept.Replaced}, []any{old.UID, true})
	check(actor.CheckName("former name", kept.Name))
	equal(t, "a new actor's template", must(r.Templates().Of(ctx, first(r.Actors().Create(ctx, "new", name)))), newest)
	_, err := r.Templates().BeginReplacement(ctx, kept.Name, ann, anyTemplate)
	equal(t, "moving a former name", actor.CodeOf(err), actor.Conflict)

	must(r.Actors().Delete(ctx, "sleeper"))
	check(r.Templates().DeleteUnusedReplaced(ctx))
	equal(t, "the templates", templateNames(ctx, r), []string{"box", name})
	equal(t, "the index of replaced templates", len(first(r.Page(ctx, schema.Prefixed(schema.ReplacedPrefix), 10))), 0)
}

func TestTemplatesThatDoNotFitInOneStepAreRefused(t *testing.T) {
	r, ctx := start(t)
	spec := actor.Spec{Env: []string{"K=" + strings.Repeat("v", 500_000)}}
	var all []Built
	for i := range actor.MaxNamesAtOnce {
		name := strings.Repeat("n", i+1)
		uid := must(r.Templates().Begin(ctx, name, ann))
		all = append(all, Built{Template: actor.Template{Name: name, UID: uid, Root: rootAt(uid, 0, 0), Spec: spec}})
	}
	equal(t, "the answer", actor.CodeOf(r.Templates().PublishAll(ctx, all)), actor.TooLarge)
	equal(t, "the templates", templateNames(ctx, r), []string{"box"})
}

func TestBuildsThatRaceForANameAllSucceed(t *testing.T) {
	r, ctx := start(t)
	var builds sync.WaitGroup
	for range 8 {
		builds.Go(func() { rebuild(ctx, r, "app") })
	}
	builds.Wait()
	equal(t, "the number of templates", len(templateNames(ctx, r)), 1+8)
	check(r.Templates().DeleteUnusedReplaced(ctx))
	equal(t, "the templates", templateNames(ctx, r), []string{"app", "box"})
}

func TestARepeatedPublicationDoesNotTakeTheNameBack(t *testing.T) {
	r, ctx := start(t)
	earlier := rebuild(ctx, r, "app")
	check(r.Templates().Publish(ctx, earlier, Publication{MayReplace: anyTemplate}))
	later := rebuild(ctx, r, "app")
	check(r.Templates().Publish(ctx, earlier, Publication{MayReplace: anyTemplate}))
	equal(t, "the name's template", must(r.Templates().Get(ctx, "app")), later)
}

func TestATemplateKeepsThePacksThatItSharesWithItsParent(t *testing.T) {
	r, ctx := start(t)
	parent := rebuild(ctx, r, "parent")
	derive := func(name string) error {
		uid := must(r.Templates().Begin(ctx, name, ann))
		child := actor.Template{Name: name, UID: uid, Root: rootAt(uid, 0, 0)}
		return r.Templates().Publish(ctx, child, Publication{Parent: parent, Packs: sized(parent.Root.Pack, child.Root.Pack)})
	}
	free := func() int { return len(must(r.Garbage().Unpinned(ctx, parent.UID, []actor.PackID{parent.Root.Pack}))) }
	check(derive("child"))
	child := must(r.Templates().Get(ctx, "child"))
	equal(t, "it is a snapshot", child.Snapshot, false)
	check(r.Templates().Delete(ctx, "parent"))
	equal(t, "a child of a deleted parent", actor.CodeOf(derive("orphan")), actor.Conflict)

	rebuild(ctx, r, "child")
	check(r.Garbage().Unpin(ctx, child.Origin.Pin))
	equal(t, "the parent's free packs", free(), 0)
	check(r.Templates().DeleteUnusedReplaced(ctx))
	check(r.Garbage().Unpin(ctx, child.Origin.Pin))
	equal(t, "the parent's free packs once the child has gone", free(), 1)
}

func TestTheUseOfACachedStepIsKeptUntilItIsDeleted(t *testing.T) {
	r, ctx := start(t)
	const name = actor.BuilderPrefix + "step"
	step := rebuild(ctx, r, name)
	made, again := time.Unix(1000, 0).UTC(), time.Unix(2000, 0).UTC()
	must(r.TemplateBuilds().UseSteps(ctx, []actor.CachedStep{{Name: name, Step: "RUN make", Bytes: 7}}, made))
	found := must(r.TemplateBuilds().UseSteps(ctx, []actor.CachedStep{{Name: name}, {Name: name + "-missing"}, {Name: name}}, again))
	want := []actor.CachedStep{{Name: name, ID: step.UID, Step: "RUN make", Bytes: 7, Used: again}}
	equal(t, "the steps found", found, want)
	equal(t, "the cache", must(r.TemplateBuilds().CachedSteps(ctx, actor.BuilderPrefix)), want)
	check(r.Templates().Delete(ctx, name))
	equal(t, "the notes of use", len(first(r.Page(ctx, schema.Prefixed(schema.StepUsePrefix), 10))), 0)
}
