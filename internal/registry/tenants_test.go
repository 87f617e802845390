package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// newTenant makes a tenant that may have so many actors, and shares the pages of the template "box".
func newTenant(ctx context.Context, r *Registry, name string, actors int64) actor.Tenant {
	must(r.Templates().Share(ctx, "box", actor.Sharing{Shared: true, SharePages: true}))
	return first(r.Tenants().Create(ctx, name, true, func(t *actor.Tenant) { t.Quotas.Actors = actors }))
}

func numberedIDs(prefix string, n int) (ids []actor.ID) {
	for i := range n {
		ids = append(ids, actor.ID(fmt.Sprint(prefix, i)))
	}
	return ids
}

func TestCreationsAtOnceFillAQuotaExactly(t *testing.T) {
	r, ctx := start(t)
	check(r.Actors().CreateAll(ctx, numberedIDs("acme-adopted-", 7), "box"))
	acme := newTenant(ctx, r, "acme", 300)
	var creating sync.WaitGroup
	okOrOverQuota := func(err error) {
		if err != nil && actor.CodeOf(err) != actor.OverQuota {
			t.Error(err)
		}
	}
	for i, id := range numberedIDs("acme-one-", 300) {
		creating.Go(func() {
			_, _, err := r.Actors().Create(ctx, id, "box")
			okOrOverQuota(err)
		})
		if i%50 == 0 {
			creating.Go(func() { okOrOverQuota(r.Actors().CreateAll(ctx, numberedIDs(string(id)+"-", 37), "box")) })
		}
	}
	creating.Wait()
	equal(t, "the counters", must(r.Tenants().count(ctx, acme)).total(), int64(300))
	equal(t, "the actors", must(r.Tenants().Usage(ctx, acme)).Actors, int64(300))

	first(r.Actors().Create(ctx, "acme-adopted-0", "box")) // A repeat needs no room.
	first(r.Actors().Create(ctx, "acmex-1", "box"))
	must(r.Actors().Delete(ctx, "acme-adopted-0"))
	first(r.Actors().Create(ctx, "acme-next", "box"))
	_, _, err := r.Actors().Create(ctx, "acme-one-more", "box")
	equal(t, "the error of one more", actor.CodeOf(err), actor.OverQuota)
}

func TestRepeatedWritesCountATenantsActorOnce(t *testing.T) {
	plain, ctx := start(t)
	acme := newTenant(ctx, plain, "acme", 10)
	hook := must(plain.Events().SetHook(ctx, "acme", actor.Webhook{Events: actor.EventTypes}, false))
	r := intercepted(t, plain, func(_ *pb.TxnRequest, send func() error) error { return cmp.Or(send(), send()) })
	first(r.Actors().Create(ctx, "acme-a", "box"))
	check(r.Actors().CreateAll(ctx, append(numberedIDs("acme-", 3), "other"), "box"))
	must(r.Actors().Delete(ctx, "acme-a"))
	equal(t, "the counters", must(plain.Tenants().count(ctx, acme)).total(), int64(3))
	equal(t, "the events", must(plain.Events().Status(ctx, &hook)).Pending, int64(5))

	check(plain.Events().NoteOutcome(ctx, &hook, "down", 2))
	status := must(plain.Events().Status(ctx, &hook))
	equal(t, "the events that are left, and those dropped", []int64{status.Pending, status.Dropped}, []int64{2, 3})
}

func TestATenantsUsageOutlastsItsActors(t *testing.T) {
	r, ctx := start(t)
	acme := newTenant(ctx, r, "acme", 0)
	for _, id := range append(numberedIDs("acme-", 3), "acmex-0") {
		rec := first(r.Actors().Create(ctx, id, "box"))
		rec.Usage = actor.Usage{CPU: 10, Wakes: 1, Stored: 100, Inherited: 5}
		first(r.Steps().Apply(ctx, ownership.Step{Record: rec}))
	}
	for i, id := range numberedIDs("acme-", 2) {
		must(r.Actors().Delete(ctx, id))
		want := actor.UsageReport{CPU: 30, Wakes: 3, Stored: int64(2-i) * 105}
		equal(t, "the usage", must(r.Tenants().Usage(ctx, acme)).UsageReport, want)
		must(r.Tenants().FoldSpent(ctx, must(r.Tenants().FoldSpent(ctx, 0))))
		equal(t, "the usage once it is folded", must(r.Tenants().Usage(ctx, acme)).UsageReport, want)
	}
	equal(t, "a note that is left", must(r.anyName(ctx, schema.Prefixed(schema.SpentPrefix))), "")
}

func TestNoNameHasTwoOwners(t *testing.T) {
	r, ctx := start(t)
	newTenant(ctx, r, "team-a", 0)
	first(r.Actors().Create(ctx, "old-1", "box"))
	for name, want := range map[string]actor.Code{
		"team": actor.Conflict, "team-a-x": actor.Conflict, "old": actor.Conflict, "box": actor.Conflict, "team-ab": "", "team-a": "",
		"base": actor.BadRequest, "torpor": actor.BadRequest, "a-": actor.BadRequest, "a-b-c-d": actor.BadRequest,
	} {
		_, _, err := r.Tenants().Create(ctx, name, false, func(*actor.Tenant) {})
		equal(t, name, actor.CodeOf(err), want)
	}
}

func TestACopyIsMadeOnceAndGoesAfterItsSourceAndItsActors(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	newTenant(ctx, r, "acme", 0)
	source := rebuild(ctx, r, "app")
	_, _, err := r.Actors().Create(ctx, "acme-a", "app")
	needed, ok := errors.AsType[*CopyNeeded](err)
	if !ok {
		t.Fatalf("a tenant's first actor got %v", err)
	}
	var stored atomic.Int64
	var copying sync.WaitGroup
	for range 4 {
		copying.Go(func() {
			check(r.Templates().MakeCopy(ctx, *needed, ann, func(uid actor.UID) (actor.Template, []actor.PackID, error) {
				stored.Add(1)
				return actor.Template{Root: rootAt(uid, 0, 0)}, nil, nil
			}))
		})
	}
	copying.Wait()
	equal(t, "the copies", stored.Load(), int64(1))
	rec := first(r.Actors().Create(ctx, "acme-a", "app"))
	if own := must(r.Templates().Of(ctx, rec)); own.UID == source.UID || rec.Template != "app" {
		t.Errorf("the actor of %q has the template %+v", rec.Template, own)
	}
	tidy := func() int {
		check(r.Templates().RetireCopies(ctx))
		check(r.Templates().DeleteUnusedReplaced(ctx))
		return len(templateNames(ctx, r))
	}
	equal(t, "the templates", tidy(), 3)
	check(r.Templates().Delete(ctx, "app"))
	equal(t, "the templates without the source", tidy(), 2)
	must(r.Actors().Delete(ctx, "acme-a"))
	equal(t, "the templates without the actor", tidy(), 1)
}

func TestAnExpiryThatWasPutOffDeletesNothing(t *testing.T) {
	r, ctx := start(t)
	soon := actor.Labelling{Labels: map[string]string{"k": "v"}, Expires: time.Now().Add(time.Minute)}
	rec := first(r.Actors().CreateLabelled(ctx, "a", "box", soon, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
	later := time.Now().Add(time.Hour)
	due := must(r.Timers().Due(ctx, []int{int(rec.UID[0]) % TimerShares}, later, 1))[0]
	timer := must(r.Timers().Claim(ctx, due, later, later.Add(time.Second)))
	check(r.Labels().Change(ctx, rec, func(l *actor.Labelling) { l.Expires = time.Time{} }))
	_, err := r.Timers().DeleteActor(ctx, due, timer)
	equal(t, "the error of the old timer", err, ErrNotDue)

	must(r.Actors().Delete(ctx, "a"))
	equal(t, "a key that is left", must(r.anyName(ctx, schema.Prefixed(schema.LabellingPrefix), schema.Prefixed(schema.LabelledPrefix),
		schema.Prefixed(schema.DuePrefix))), "")
}

func TestARebuildKeepsAQuotaLabelsAndExpiries(t *testing.T) {
	r, ctx := start(t)
	newTenant(ctx, r, "acme", 3)
	l := actor.Labelling{Labels: map[string]string{"k": "v"}, Expires: time.Now().Add(time.Minute)}
	for _, id := range numberedIDs("acme-", 3) {
		first(r.Actors().CreateLabelled(ctx, id, "box", l, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
	}
	r = rebuilt(ctx, t, r)
	_, _, err := r.Actors().Create(ctx, "acme-more", "box")
	equal(t, "the error of one more", actor.CodeOf(err), actor.OverQuota)
	kept := must(r.Labels().Of(ctx, actor.Record{ID: "acme-0"}))["acme-0"]
	equal(t, "the labels", kept.Labels, l.Labels)
	equal(t, "whether the expiry is kept", kept.Expires.Equal(l.Expires), true)
	equal(t, "whether it needs the service clock", must(r.Labels().AnyExpiry(ctx)), true)
	timer := must(r.Timers().List(ctx, first(r.Actors().Get(ctx, "acme-0"))))[0]
	equal(t, "what its timer does", timer.Do, actor.DoDelete)
	equal(t, "whether that waits for the service clock", timer.NotBefore > must(r.ServiceClock().Now(ctx)), true)
}

// Such a rebuild may have lost the change that put the expiry off.
func TestARebuildThatAcceptsALossTakesAnExpiryAway(t *testing.T) {
	r, ctx := start(t)
	l := actor.Labelling{Expires: time.Now().Add(time.Minute)}
	rec := first(r.Actors().CreateLabelled(ctx, "a", "box", l, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
	r = rebuiltWithLoss(ctx, t, r)
	equal(t, "the labelling", must(r.Labels().Of(ctx, rec))["a"], actor.Labelling{})
	equal(t, "what its timer does", must(r.Timers().List(ctx, rec))[0].Do, actor.DoPause)
	check(r.Labels().Change(ctx, rec, func(l *actor.Labelling) { l.Expires = time.Time{} }))
	equal(t, "a key that is left", must(r.anyName(ctx, schema.Prefixed(schema.TimersPrefix), schema.Prefixed(schema.DuePrefix))), "")
}

func TestAnothersCopyOfItsTemplateKeepsNoTenant(t *testing.T) {
	r, ctx := start(t)
	newTenant(ctx, r, "acme", 0)
	uid := must(r.Templates().BeginImport(ctx, "other", ann))
	check(r.Templates().FinishImport(ctx, Import{ID: "other", Template: actor.Template{Name: "acme-app", UID: uid}}))
	check(r.Tenants().Delete(ctx, "acme"))
	first(r.Tenants().Create(ctx, "acme", false, func(*actor.Tenant) {}))
	equal(t, "the other's template", must(r.Templates().Of(ctx, first(r.Actors().Get(ctx, "other")))).UID, uid)
}
