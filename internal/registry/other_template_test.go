package registry

import (
	"context"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// mover takes held actors of the tenant "acme" from template to template.
type mover struct {
	r *Registry
	// admin and tenant are the contexts of their calls.
	admin, tenant context.Context
	acme          actor.Tenant
}

func newMover(t *testing.T) mover {
	r, ctx := start(t)
	join(t, r, ann)
	actor.NoteClusterFormat(actor.Format)
	acme := newTenant(ctx, r, "acme", 0)
	g := token.Grant{Scope: token.ScopePrefix, Name: acme.Prefix(), Whole: true, Tenant: acme.Name, TenantID: acme.ID}
	return mover{r, ctx, ForToken(ctx, g), acme}
}

func (m mover) template(name string, spec actor.Spec) actor.Template {
	return publishOver(m.admin, m.r, actor.Template{Name: name, Spec: spec}, actor.Template{})
}

func (m mover) apply(s ownership.Step) actor.Record { return first(m.r.Steps().Apply(m.admin, s)) }

func (m mover) hold(id actor.ID) actor.Record {
	return m.apply(ownership.Activate(first(m.r.Actors().Get(m.admin, id)), ann))
}

func (m mover) create(id actor.ID, template string, own actor.Limits) actor.Record {
	first(m.r.Actors().CreateWithLimits(m.admin, id, template, func(actor.Template) (actor.Limits, error) { return own, nil }))
	return m.hold(id)
}

func nextCheckpoint(rec actor.Record) ownership.Checkpoint {
	return ownership.Checkpoint{Head: actor.Head{Epoch: rec.Head.Epoch + 1, Root: rootAt(rec.UID, rec.Fence+1, 0)}, Seq: rec.Seq}
}

// rebase is an admin's. The old head names the packs named, or else only that of its root. It returns the name of the way back.
func (m mover) rebase(rec actor.Record, template string, named ...actor.PackID) (actor.Record, string) {
	by := actor.Reboot{Key: uint64(rec.Fence+1) << 32}
	name := actor.SnapshotBefore(rec.ID, by.Key)
	by.Onto = must(m.r.Templates().PlanRebase(m.admin, rec, template, name))
	snapshot := must(m.r.Forks().PlanFork(m.admin, rec, actor.ForkTargets{Snapshot: name, Call: by.Key},
		func(_ context.Context, root actor.Root) (actor.PackSizes, error) {
			return sized(append(named, root.Pack)...), nil
		}))
	m.apply(ownership.Rebase(rec, nextCheckpoint(rec), by, *snapshot.ForkPlan))
	return m.hold(rec.ID), name
}

func (m mover) rewind(ctx context.Context, rec actor.Record, snapshot string) (actor.Record, error) {
	by, release, err := m.r.Forks().PlanRewind(ctx, rec, snapshot)
	if err != nil {
		return rec, err
	}
	by.Key = uint64(rec.Fence)<<32 + 1
	m.apply(ownership.Reboot(rec, nextCheckpoint(rec), by))
	release(ctx)
	return m.hold(rec.ID), nil
}

func (m mover) stored() int64 { return must(m.r.Tenants().Usage(m.admin, m.acme)).Stored }

// editTemplate rewrites a template's stored value, as an earlier release would have written it.
func (m mover) editTemplate(name string, edit func(*storedTemplate)) {
	key := schema.TemplatePrefix + name
	stored := must(kv.DecodeJSON[storedTemplate](kv.One(must(m.r.Read(m.admin, kv.Get(key))), 0)))
	edit(&stored)
	must(m.r.Run(m.admin, kv.Put(key, kv.EncodeJSON(stored))))
}

func TestATenantsRewindToAnotherTemplateKeepsToItsCeiling(t *testing.T) {
	m := newMover(t)
	m.template("acme-big", actor.Spec{Memory: 1 << 30})
	m.template("acme-small", actor.Spec{Memory: 1 << 20})
	rec, back := m.rebase(m.create("acme-a", "acme-big", actor.Limits{}), "acme-small")
	must(m.r.Tenants().Update(m.admin, "acme", func(t *actor.Tenant) { t.Ceiling.Memory = 1 << 29 }))
	_, err := m.rewind(m.tenant, rec, back)
	equal(t, "the tenant's rewind", actor.CodeOf(err), actor.Forbidden)
	check(m.r.Templates().Delete(m.admin, "acme-big"))
	_, err = m.rewind(m.tenant, rec, back)
	equal(t, "the tenant's rewind once the template has gone", actor.CodeOf(err), actor.Forbidden)
	equal(t, "the template after an admin's", must(m.rewind(m.admin, rec, back)).Template, back)
}

func TestATenantPutsNoProgramOfItsOwnBehindAnAdminsGrant(t *testing.T) {
	m := newMover(t)
	m.template("acme-fixed", actor.Spec{Command: []string{"serve"}})
	m.template("acme-agent", actor.Spec{Command: []string{actor.AgentProgram}})
	header := actor.EgressHeader{Host: "example.com", Name: "Key", Value: "${secrets.key}", Owner: actor.AdminOwner}
	for name, c := range map[actor.ID]struct {
		own  actor.Limits
		want actor.Code
	}{
		"header":  {actor.Limits{EgressHeaders: []actor.EgressHeader{header}, SetsHeaders: true}, actor.Forbidden},
		"private": {actor.Limits{AllowEgress: []string{"10.0.0.1"}, SetsEgress: true}, actor.Forbidden},
		"public":  {actor.Limits{AllowEgress: []string{"example.com."}, SetsEgress: true}, ""},
	} {
		_, err := m.r.Templates().PlanRebase(m.tenant, m.create("acme-"+name, "acme-fixed", c.own), "acme-agent", "acme-back")
		equal(t, "the rebase of a fixed program with a "+string(name), actor.CodeOf(err), c.want)

		rec := m.create("acme-agents-"+name, "acme-agent", c.own)
		must(m.r.Templates().PlanRebase(m.tenant, rec, "acme-fixed", "acme-back"))
		rec, back := m.rebase(rec, "acme-fixed")
		_, err = m.rewind(m.tenant, rec, back)
		equal(t, "the rewind of a fixed program with a "+string(name), actor.CodeOf(err), c.want)
	}
}

func TestARebaseTakesAnActorOffAPrivilegeThatItsTenantHasLost(t *testing.T) {
	m := newMover(t)
	allow := func(privileged bool) {
		must(m.r.Tenants().Update(m.admin, "acme", func(t *actor.Tenant) { t.Ceiling.Privileged = privileged }))
	}
	allow(true)
	m.template("acme-strong", actor.Spec{Privileged: true})
	rec := m.create("acme-a", "acme-strong", actor.Limits{})
	allow(false)
	rec, back := m.rebase(rec, "box")
	_, err := m.rewind(m.tenant, rec, back)
	equal(t, "the way back", actor.CodeOf(err), actor.Forbidden)
	_, _, err = m.r.Actors().Create(m.tenant, "acme-b", back)
	equal(t, "an actor of the way back", actor.CodeOf(err), actor.Forbidden)
}

func TestASnapshotWithNoNameForItsTemplateFindsItAgain(t *testing.T) {
	m := newMover(t)
	m.template("old", actor.Spec{})
	rec, back := m.rebase(m.create("a", "old", actor.Limits{}), "box")
	m.editTemplate(back, func(t *storedTemplate) { t.OfTemplate = "" })
	equal(t, "the template", must(m.rewind(m.admin, rec, back)).Template, "old")
}

func TestASnapshotHasWarmMemoryOnlyIfItsActorWouldHaveGotThat(t *testing.T) {
	m := newMover(t)
	publishOver(m.admin, m.r, actor.Template{Name: "warm", Build: "b", Spec: actor.Spec{Privileged: true}}, actor.Template{})
	buildOf := func(name string) string { return must(m.r.Templates().Get(m.admin, name)).Build }
	_, same := m.rebase(m.create("same", "warm", actor.Limits{}), "box")
	_, lowered := m.rebase(m.create("lowered", "warm", actor.Limits{SetsPrivileged: true}), "box")
	equal(t, "the builds of the snapshots", []string{buildOf(same), buildOf(lowered)}, []string{"b", ""})
	m.editTemplate(lowered, func(t *storedTemplate) { t.Build = "b" })
	equal(t, "the build of one from format 10", buildOf(lowered), "")
}

func TestAForkOfAForkCountsOnlyWhatItsPinKeeps(t *testing.T) {
	m := newMover(t)
	app := m.template("acme-app", actor.Spec{})
	rec := m.create("acme-0", app.Name, actor.Limits{})
	for _, id := range numberedIDs("acme-fork-", 4) {
		rec.Usage.Stored = 10
		must(bear(m.admin, m.r, rec, actor.ForkTargets{Forks: []actor.ID{id}}, append(packs(rec.UID, 9), app.Root.Pack, packs(rec.UID, 10)[9])))
		must(m.r.Actors().Delete(m.admin, rec.ID))
		rec = m.hold(id)
		equal(t, "the bytes of the template and "+string(id), m.stored(), int64(1+10))
	}

	rec.Usage.Inherited = 1 << 40 // So format 10 may have left it.
	m.apply(ownership.Step{Record: rec, Alive: ann})
	equal(t, "the bytes with an older fork", m.stored(), int64(1+11*fullPack))
}

func TestARebasedForkKeepsItsAncestorsPacksOnlyWhileItNamesThem(t *testing.T) {
	m := newMover(t)
	source := m.create("acme-source", "box", actor.Limits{})
	theirs := packs(source.UID, 5)
	must(bear(m.admin, m.r, source, actor.ForkTargets{Forks: []actor.ID{"acme-fork"}}, theirs))
	must(m.r.Actors().Delete(m.admin, source.ID))
	m.template("other", actor.Spec{})
	must(m.r.Templates().Share(m.admin, "other", actor.Sharing{Shared: true, SharePages: true}))
	// kept does the collector's work on pins, and counts the source's packs that are left.
	kept := func() int {
		for _, row := range first(m.r.Page(m.admin, schema.Prefixed(schema.GarbagePrefix), 1000)) {
			if g := must(decodeGarbage(row)); g.Unpin != (actor.PackID{}) {
				check(m.r.Garbage().Unpin(m.admin, g.Unpin))
			}
			must(m.r.Run(m.admin, kv.Del(string(row.Key))))
		}
		return len(theirs) - len(must(m.r.Garbage().Unpinned(m.admin, source.UID, theirs)))
	}
	rec := m.hold("acme-fork")
	own := packs(rec.UID, 2)
	rec = must(bear(m.admin, m.r, rec, actor.ForkTargets{Snapshot: "acme-early"}, append(theirs[:3:3], own[0])))
	rec = m.apply(ownership.Commit(rec, ownership.Checkpoint{Head: actor.Head{Epoch: rec.Epoch, Root: actor.Root{Pack: own[1], Length: 1}}}))
	rec, back := m.rebase(rec, "other", theirs[0])
	equal(t, "the packs that the snapshots keep", kept(), 3)

	for _, snapshot := range []string{back, "acme-early", "acme-early"} {
		rec = must(m.rewind(m.admin, rec, snapshot))
	}
	check(m.r.Templates().Delete(m.admin, back))
	check(m.r.Templates().Delete(m.admin, "acme-early"))
	equal(t, "the packs and the bytes of a fork that is back", []any{kept(), m.stored()}, []any{3, int64(4)})

	_, back = m.rebase(rec, "other", theirs[:3]...)
	check(m.r.Templates().Delete(m.admin, back))
	equal(t, "the packs and the bytes after its rebase", []any{kept(), m.stored()}, []any{0, int64(0)})
	equal(t, "the keys of pins", pinKeys(t, m.r), 0)
}
