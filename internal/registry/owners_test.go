package registry

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func asTenant(ctx context.Context, t actor.Tenant) context.Context {
	return ForToken(ctx, token.Grant{Scope: token.ScopePrefix, Name: t.Prefix(), Whole: true, Tenant: t.Name, TenantID: t.ID})
}

func TestATemplateWithATenantsVeryNameIsTheAdmins(t *testing.T) {
	r, ctx := start(t)
	acme := asTenant(ctx, newTenant(ctx, r, "acme", 0))
	rebuild(ctx, r, "acme")
	_, _, err := r.Actors().Create(acme, "acme-a", "acme")
	equal(t, "the tenant's actor of it", actor.CodeOf(err), actor.Forbidden)
	_, err = r.Templates().ParentFor(acme, "acme-app", "acme", actor.UID{})
	equal(t, "the tenant's template from it", actor.CodeOf(err), actor.Forbidden)
	_, err = r.Templates().BeginReplacement(ctx, "acme", ann, anyTemplate)
	equal(t, "a replacement, which would rename it into the tenant's names", actor.CodeOf(err), actor.Conflict)
}

func TestADeletedTenantsTokenWritesNothing(t *testing.T) {
	plain, ctx := start(t)
	for what, write := range map[string]func(context.Context, *Registry) error{
		"an actor": func(ctx context.Context, r *Registry) error {
			_, _, err := r.Actors().Create(ctx, "acme-a", "box")
			return err
		},
		"many actors": func(ctx context.Context, r *Registry) error {
			return r.Actors().CreateAll(ctx, numberedIDs("acme-", 2), "box")
		},
		"a secret": func(ctx context.Context, r *Registry) error {
			_, err := r.Secrets().Change(ctx, "prefix:acme-", "key", func(*actor.StoredSecret) error { return nil })
			return err
		},
		"a template": func(tenants context.Context, r *Registry) error {
			return r.Templates().Commit(tenants, actor.Template{Name: "acme-app", UID: must(plain.Templates().Begin(ctx, "acme-app", ann))}, nil)
		},
		"a webhook": func(ctx context.Context, r *Registry) error {
			_, err := r.Events().SetHook(ctx, "acme", actor.Webhook{Events: actor.EventTypes}, false)
			return err
		},
	} {
		acme := asTenant(ctx, newTenant(ctx, plain, "acme", 0))
		succeed := sync.OnceFunc(func() {
			check(plain.Tenants().Delete(ctx, "acme"))
			newTenant(ctx, plain, "acme", 0)
		})
		racing := intercepted(t, plain, func(txn *pb.TxnRequest, send func() error) error {
			if strings.Contains(txn.String(), "request_put") {
				succeed()
			}
			return send()
		})
		if write(acme, racing) == nil {
			t.Fatalf("it wrote %s, though another tenant took the name just before", what)
		}
		check(plain.Tenants().Delete(ctx, "acme"))
		if write(acme, plain) == nil {
			t.Fatalf("it wrote %s with no tenant", what)
		}
	}
}

// The quota, the series and the token each add conditions to a transaction that the ids fill.
func TestATenantsFullestCreationFitsInATransaction(t *testing.T) {
	r, ctx := start(t)
	acme := newTenant(ctx, r, "acme", 1000)
	must(r.Events().SetHook(ctx, "acme", actor.Webhook{Events: actor.EventTypes}, false))
	must(r.Events().SetHook(ctx, "", actor.Webhook{Events: actor.EventTypes}, false))
	call := InSeries(asTenant(ctx, acme), actor.Series{Caller: "token", Name: actor.FirstSeries})
	check(r.Actors().CreateAll(call, numberedIDs("acme-", createsPerTxn), "box"))
	equal(t, "the actors", must(r.Tenants().Usage(ctx, acme)).Actors, int64(createsPerTxn))
}

func TestATenantEndsNoOtherOwnersSeries(t *testing.T) {
	r, ctx := start(t)
	acme := newTenant(ctx, r, "acme", 0)
	for _, other := range []string{actor.CallerOf("", "/"), actor.CallerOf("another", "token")} {
		caller := actor.CallerOf(acme.ID, "")
		for n := 0; schema.BucketOf(actor.ID(caller)) != schema.BucketOf(actor.ID(other)); n++ {
			caller = actor.CallerOf(acme.ID, strconv.Itoa(n))
		}
		series := actor.Series{Caller: caller, Name: must(r.Series().Current(ctx, caller))}
		check(r.Series().End(ctx, series))
		equal(t, "the tenant's series", actor.CodeOf(r.Series().Check(ctx, series)), actor.Unconfirmed)
		equal(t, "the other's series", must(r.Series().Current(ctx, other)), actor.FirstSeries)
	}
	check(r.Tenants().Delete(ctx, "acme"))
	equal(t, "a series that outlasts its tenant", must(r.anyName(ctx, schema.Prefixed(schema.SeriesPrefix))), "")
}

func TestNotEvenAnAdminGivesAFullTenantATemplate(t *testing.T) {
	r, ctx := start(t)
	newTenant(ctx, r, "acme", 0)
	must(r.Tenants().Update(ctx, "acme", func(t *actor.Tenant) { t.Full = true }))
	_, err := r.Templates().Begin(ctx, "acme-app", ann)
	equal(t, "the error", actor.CodeOf(err), actor.OverQuota)
}

func TestTheCacheOfTemplatesIsBoundedByTheirBytes(t *testing.T) {
	r, ctx := start(t)
	const count = 20
	for _, id := range numberedIDs("large-", count) {
		uid := must(r.Templates().Begin(ctx, string(id), ann))
		spec := actor.Spec{Command: make([]string, 1<<18)} // These take 4 MiB.
		check(r.Templates().Commit(ctx, actor.Template{Name: string(id), UID: uid, Spec: spec}, nil))
		must(r.Templates().Of(ctx, actor.Record{UID: schema.NewActorUID(uid), Template: string(id)}))
	}
	if kept := r.templates.Len(); kept == 0 || kept > 16 {
		t.Errorf("the cache has %d of %d templates", kept, count)
	}
}
