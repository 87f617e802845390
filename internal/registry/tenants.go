package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// Account is a tenant with its webhook. The admins have one too, for their webhook, and its Tenant is zero.
type Account struct {
	actor.Tenant
	Hook *Hook `json:"hook,omitempty"`
}

// Accounts has some accounts, by name.
type Accounts map[string]Account

// Of returns the account of the tenant that owns an actor. It is zero if there is none.
func (as Accounts) Of(id actor.ID) Account {
	if len(as) == 0 {
		return Account{}
	}
	for _, name := range actor.PossibleTenants(id) {
		if a, ok := as[name]; ok {
			return a
		}
	}
	return Account{}
}

// OfTemplate is Of for a template.
func (as Accounts) OfTemplate(name string) Account { return as.Of(actor.ID(name)) }

// Tenants has the calls for tenants, their quotas and their usage.
type Tenants struct{ r *Registry }

// Tenants returns the calls for tenants.
func (r *Registry) Tenants() Tenants { return Tenants{r} }

func noTenant(name string) error {
	return actor.Errorf(actor.NotFound, "there is no tenant %.80q: make it with torpor tenant create", name)
}

// Watch keeps Known up to date until ctx ends.
func (ts Tenants) Watch(ctx context.Context) error {
	return kv.Watch(ctx, ts.r.Client, schema.Prefixed(schema.TenantPrefix), func(list []Account) {
		known := make(Accounts, len(list))
		for _, a := range list {
			known[a.Name] = a
		}
		ts.r.accounts.Store(&known)
	})
}

// Known returns this client's copy of all the accounts, which may be a moment old. It makes no call. Do not change it.
func (ts Tenants) Known() Accounts {
	if known := ts.r.accounts.Load(); known != nil {
		return *known
	}
	return nil
}

// AwaitPrivilege returns once Known is right about whether an actor's tenant may be privileged.
func (ts Tenants) AwaitPrivilege(ctx context.Context, id actor.ID) error {
	for {
		now, err := ts.Owning(ctx, id)
		if err != nil || now.Of(id).MayBePrivileged() == ts.Known().Of(id).MayBePrivileged() {
			return err
		}
		if err := wait.Sleep(ctx, 50*time.Millisecond); err != nil {
			return err
		}
	}
}

// Owning reads the accounts of the tenants that own some actors, and that of the admins.
// It refuses the token of a deleted tenant, which would otherwise pass for one of its names' next owner.
func (ts Tenants) Owning(ctx context.Context, ids ...actor.ID) (Accounts, error) {
	caller := tenantOfCall(ctx)
	names := []string{"", caller.Name}
	for _, id := range ids {
		names = append(names, actor.PossibleTenants(id)...)
	}
	slices.Sort(names)
	var keys []string
	for _, name := range slices.Compact(names) {
		keys = append(keys, schema.TenantPrefix+name)
	}
	kvs, err := ts.r.readKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	list, err := kv.DecodeAll(kvs, kv.DecodeJSON[Account])
	accounts := Accounts{}
	for _, a := range list {
		accounts[a.Name] = a
	}
	return accounts, cmp.Or(err, checkStillIs(caller, accounts[caller.Name]))
}

// tenantOfCall returns the name and the id of the tenant whose token was given to ForToken. It is zero if there is none.
func tenantOfCall(ctx context.Context) actor.Tenant {
	g, _ := ctx.Value(contextToken{}).(token.Grant)
	return actor.Tenant{Name: g.Tenant, ID: g.TenantID}
}

// checkStillIs refuses a caller that is not the tenant which has its name now.
func checkStillIs(caller actor.Tenant, now Account) error {
	if caller.ID == now.ID {
		return nil
	}
	return actor.Errorf(actor.Unauthenticated, "this token has ended, since tenant %q has been deleted", caller.Name)
}

// whileTenantLasts returns the conditions under which the caller's tenant, if it has one, has not been deleted.
func whileTenantLasts(ctx context.Context) []*pb.Compare {
	if id := tenantOfCall(ctx).ID; id != "" {
		return kv.When(kv.Absent(schema.RevokedPrefix + id))
	}
	return nil
}

// checkCaller refuses the token of a deleted tenant.
func (ts Tenants) checkCaller(ctx context.Context) (err error) {
	if tenantOfCall(ctx).ID != "" {
		_, err = ts.Owning(ctx)
	}
	return err
}

// CheckSameOwner refuses to keep a template under a name made from its own, for a tag or an earlier build, if that is another owner's.
func (ts Tenants) CheckSameOwner(ctx context.Context, template, derived string) error {
	accounts, err := ts.Owning(ctx, actor.ID(template), actor.ID(derived))
	if other := accounts.OfTemplate(derived); err == nil && other.ID != accounts.OfTemplate(template).ID {
		return actor.Errorf(actor.Conflict, "template %q can have no tags or earlier builds, since tenant %q would own their names: "+
			"use another name", template, other.Name)
	}
	return err
}

// readKeys returns those of some keys that exist, in the same order.
func (r *Registry) readKeys(ctx context.Context, keys []string) (kvs []*mvccpb.KeyValue, _ error) {
	for some := range slices.Chunk(keys, kv.MaxBatch) {
		var gets []*pb.RequestOp
		for _, key := range some {
			gets = append(gets, kv.Get(key))
		}
		resp, err := r.Read(ctx, gets...)
		if err != nil {
			return nil, err
		}
		for i := range some {
			kvs = append(kvs, kv.All(resp, i)...)
		}
	}
	return kvs, nil
}

// Get returns a tenant's account, or the admins' if name is empty.
func (ts Tenants) Get(ctx context.Context, name string) (Account, error) {
	resp, err := ts.r.Read(ctx, kv.Get(schema.TenantPrefix+name))
	switch {
	case err != nil:
		return Account{}, err
	case kv.One(resp, 0) != nil:
		return kv.DecodeJSON[Account](kv.One(resp, 0))
	case name != "":
		return Account{}, noTenant(name)
	}
	return Account{}, nil
}

// List returns up to limit tenants whose names follow after.
func (ts Tenants) List(ctx context.Context, after string, limit int) (tenants []actor.Tenant, more bool, err error) {
	kvs, more, err := ts.r.PageWithin(ctx, schema.Prefixed(schema.TenantPrefix).Beyond(schema.TenantPrefix+after), limit, kv.PageBytes)
	if err != nil {
		return nil, false, err
	}
	tenants, err = kv.DecodeAll(kvs, kv.DecodeJSON[actor.Tenant])
	return tenants, more, err
}

// change applies the writes that plan returns for an account, which is zero if it does not exist. plan may be called several times.
// Changes to accounts are rare, so they go one at a time, and plan may rely on whatever it reads of the others.
func (ts Tenants) change(ctx context.Context, name string, plan func(Account) ([]*pb.RequestOp, error)) error {
	for {
		resp, err := ts.r.Read(ctx, kv.Get(schema.TenantsChangedKey))
		if err != nil {
			return err
		}
		a, err := ts.Get(ctx, name)
		if err != nil && actor.CodeOf(err) != actor.NotFound {
			return err
		}
		if err := ts.checkCaller(ctx); err != nil {
			return err
		}
		ops, err := plan(a)
		if err != nil {
			return ts.r.AwaitOutcome(ctx, err)
		}
		write := &pb.TxnRequest{Success: ops}
		if series := SeriesOf(ctx); series != (actor.Series{}) {
			write.Compare = kv.When(isCurrent(series))
		}
		revision, err := ts.r.WriteGuarded(ctx, schema.TenantsChangedKey, kv.One(resp, 0).GetModRevision(), kv.Nested(write))
		if err != nil {
			return err
		}
		if revision != 0 {
			return cmp.Or(ts.r.Series().Check(ctx, SeriesOf(ctx)), ts.r.AwaitRecorded(ctx, revision))
		}
	}
}

func putAccount(a Account) *pb.RequestOp { return kv.Put(schema.TenantPrefix+a.Name, kv.EncodeJSON(a)) }

// Create makes a tenant, with what set makes of the defaults. If it exists just so, created is false.
// Unless adopt is set, it is Conflict if an actor or a template has a name that would be the tenant's.
func (ts Tenants) Create(ctx context.Context, name string, adopt bool, set func(*actor.Tenant)) (t actor.Tenant, created bool, err error) {
	if err := actor.CheckTenantName(name); err != nil {
		return t, false, err
	}
	id := strings.ToLower(rand.Text())
	err = ts.change(ctx, name, func(a Account) ([]*pb.RequestOp, error) {
		t = actor.Tenant{Name: name, ID: id, Created: time.Now().UTC().Truncate(time.Second), Ceiling: actor.DefaultCeiling()}
		set(&t)
		if a.Name == "" {
			return kv.Do(putAccount(Account{Tenant: t})), cmp.Or(ts.r.CheckRoom(), ts.checkNamesAreFree(ctx, t, adopt))
		}
		if a.Quotas != t.Quotas || !reflect.DeepEqual(a.Ceiling, t.Ceiling) {
			return nil, actor.Errorf(actor.Conflict, "tenant %q exists, with other quotas or limits: change them with torpor tenant set", name)
		}
		t = a.Tenant
		return nil, nil
	})
	return t, t.ID == id, err
}

func (ts Tenants) checkNamesAreFree(ctx context.Context, t actor.Tenant, adopt bool) error {
	overlapping := []schema.Span{schema.Prefixed(schema.TenantPrefix + t.Prefix())}
	for _, name := range actor.PossibleTenants(actor.ID(t.Name)) {
		overlapping = append(overlapping, only(schema.TenantPrefix+name))
	}
	if other, err := ts.r.anyName(ctx, overlapping...); err != nil || other != "" {
		return cmp.Or[error](err, actor.Errorf(actor.Conflict, "tenant %q would own some of the same names: use another", other))
	}
	if adopt {
		return nil
	}
	if taken, err := ts.anyOwned(ctx, t, func(t actor.Template) bool { return !t.Copy }); err != nil || taken != "" {
		return cmp.Or[error](err, actor.Errorf(actor.Conflict, "%q exists, and would be the tenant's: to give it all such, use --adopt", taken))
	}
	if same, err := ts.r.anyName(ctx, only(schema.TemplatePrefix+t.Name)); err != nil || same != "" {
		return cmp.Or[error](err, actor.Errorf(actor.Conflict,
			"template %q would stay the admins', and could not be replaced: use another name, or --adopt", same))
	}
	return nil
}

func only(key string) schema.Span { return schema.Span{From: key, To: key + "\x00"} }

// ownedBy returns the spans of a tenant's records and of its templates.
func ownedBy(t actor.Tenant) []schema.Span {
	return []schema.Span{schema.Prefixed(schema.RecordPrefix + t.Prefix()), schema.Prefixed(schema.TemplatePrefix + t.Prefix())}
}

// anyName returns what follows the prefix in the first key of some spans, or "" if they are empty.
func (r *Registry) anyName(ctx context.Context, spans ...schema.Span) (string, error) {
	for _, s := range spans {
		kvs, _, err := r.Page(ctx, s, 1)
		if err != nil {
			return "", err
		}
		if len(kvs) > 0 {
			_, name, _ := strings.Cut(string(kvs[0].Key), "/")
			return name, nil
		}
	}
	return "", nil
}

// Update stores what set makes of a tenant. set may be called several times.
func (ts Tenants) Update(ctx context.Context, name string, set func(*actor.Tenant)) (t actor.Tenant, err error) {
	err = ts.change(ctx, name, func(a Account) ([]*pb.RequestOp, error) {
		if a.Name == "" {
			return nil, noTenant(name)
		}
		set(&a.Tenant)
		t = a.Tenant
		return kv.Do(putAccount(a)), nil
	})
	return t, err
}

// Delete removes a tenant that has no actors or templates. Its tokens, secrets, build cache, usage and webhook go with it.
func (ts Tenants) Delete(ctx context.Context, name string) error {
	var deleted actor.Tenant
	notEmpty := func(example string) error {
		return actor.Errorf(actor.Conflict, "tenant %q is not empty: first delete its actors and templates%s", name, example)
	}
	err := ts.change(ctx, name, func(a Account) ([]*pb.RequestOp, error) {
		if a.Name == "" {
			return nil, noTenant(name)
		}
		deleted = a.Tenant
		before, err := ts.r.Read(ctx, kv.Get(schema.TenantPrefix+name))
		if err != nil {
			return nil, err
		}
		if left, err := ts.emptyOut(ctx, a.Tenant); err != nil || left != "" {
			return nil, cmp.Or(err, notEmpty(fmt.Sprintf(", such as %q", left)))
		}
		owned := ownedBy(a.Tenant)
		noNewTemplate := &pb.Compare{Key: []byte(owned[1].From), RangeEnd: []byte(owned[1].To), Target: pb.Compare_CREATE,
			Result: pb.Compare_LESS, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: before.Header.Revision + 1}}
		return kv.Do(kv.Nested(&pb.TxnRequest{Compare: kv.When(kv.Empty(owned[0]), noNewTemplate), Success: a.removal()})), nil
	})
	if err != nil {
		return err
	}
	now, err := ts.Get(ctx, name)
	if now.ID == deleted.ID { // It was given something just before the write.
		return notEmpty("")
	}
	if err != nil && actor.CodeOf(err) != actor.NotFound {
		return err
	}
	return ts.r.Templates().RetireCopies(ctx)
}

// anyOwned returns the name of one of a tenant's actors, or else that of a template under its names for which counts returns true.
func (ts Tenants) anyOwned(ctx context.Context, tenant actor.Tenant, counts func(actor.Template) bool) (string, error) {
	if name, err := ts.r.anyName(ctx, ownedBy(tenant)[0]); err != nil || name != "" {
		return name, err
	}
	for after := ""; ; {
		some, _, err := ts.r.Templates().ListAfter(ctx, tenant.Prefix(), after)
		if err != nil || len(some) == 0 {
			return "", err
		}
		if i := slices.IndexFunc(some, counts); i >= 0 {
			return some[i].Name, nil
		}
		after = some[len(some)-1].Name
	}
}

// emptyOut returns the name of an actor or a template that a tenant has. If it has none, it deletes what its builds have left behind.
// A copy has the name of its source, so one that another owner's actors use is left.
func (ts Tenants) emptyOut(ctx context.Context, tenant actor.Tenant) (left string, _ error) {
	isCopy := map[string]bool{}
	left, err := ts.anyOwned(ctx, tenant, func(t actor.Template) bool {
		isCopy[t.Name] = t.Copy
		return !t.Replaced && !actor.IsBuilders(t.Name)
	})
	if err != nil || left != "" {
		return left, err
	}
	for _, name := range slices.Sorted(maps.Keys(isCopy)) {
		err := ts.r.Templates().Delete(ctx, name)
		if code := actor.CodeOf(err); err != nil && code != actor.NotFound && (code != actor.Conflict || !isCopy[name]) {
			return "", err
		}
	}
	return "", nil
}

// removal returns the writes that leave nothing of an account to a later one of its name.
func (a Account) removal() []*pb.RequestOp {
	ops := kv.Do(kv.Del(schema.TenantPrefix+a.Name), kv.Put(schema.RevokedPrefix+a.ID, nil), kv.Put(schema.RevokedChangedKey, nil))
	for _, prefix := range []string{schema.CounterPrefix, schema.SpentPrefix, schema.SpentTotalPrefix, schema.TenantTokenPrefix,
		schema.SeriesPrefix} {
		ops = append(ops, kv.DelSpan(schema.Prefixed(prefix+a.ID)))
	}
	for _, prefix := range []string{schema.SecretPrefix + "prefix:", schema.SecretPrefix + actor.ActorOwnerPrefix, schema.LifePrefix,
		schema.OlderLifePrefix} {
		ops = append(ops, kv.DelSpan(schema.Prefixed(prefix+a.Prefix())))
	}
	return append(ops, a.Hook.removal()...)
}
