package registry

import (
	"cmp"
	"context"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// checkOnto refuses the caller to give an actor the template t, by a rebase or by a rewind, if that would give it more than it may have.
func (ts Templates) checkOnto(ctx context.Context, rec actor.Record, onto actor.Onto, t actor.Template) error {
	g, _ := ctx.Value(contextToken{}).(token.Grant)
	if !isAdmins(ctx) && !g.Manages() { // A template brings its own limits and secrets.
		return actor.Errorf(actor.Forbidden, "this token is %v: a change of template needs an admin's or a tenant's", g)
	}
	accounts, err := ts.r.Tenants().Owning(ctx, rec.ID)
	if err != nil {
		return err
	}
	old, err := ts.Of(ctx, rec)
	if err := cmp.Or(err, rec.CheckMayLeave(old.Limits())); err != nil {
		return err
	}
	rec.Limits = rec.LimitsAsAsked(old.Limits())
	after := onto.Apply(rec)
	if err := accounts.checkCeiling(ctx, after, t); err != nil || isAdmins(ctx) || old.HasAgent() {
		return err
	}
	return accounts.Of(rec.ID).Ceiling.CheckOtherProgram(t.Limits(), after.Limits, vault.OwnerOf(g))
}

// earlier returns the template that an actor had when its record was then, under the name that the actor showed.
func (ts Templates) earlier(ctx context.Context, then actor.Record) (t actor.Template, err error) {
	if then.Template == "" { // A snapshot from before format 10 has no name for it.
		then.Template, err = ts.nameOfFamily(ctx, schema.FamilyOf(then.UID))
	}
	if err == nil {
		t, err = ts.read(ctx, then)
	}
	t.Name = then.Template
	return t, err
}

// nameOfFamily returns the name that the actors of a family's template show, or "" if that is gone. It reads a key for every template.
func (ts Templates) nameOfFamily(ctx context.Context, f schema.Family) (name string, err error) {
	err = ts.r.eachAt(ctx, schema.Prefixed(schema.OwnerPrefix), 0, func(row *mvccpb.KeyValue) error {
		if strings.HasSuffix(string(row.Key), string(f[:])) {
			name = strings.TrimSuffix(string(row.Value), formerName("", f))
		}
		return nil
	})
	return name, err
}
