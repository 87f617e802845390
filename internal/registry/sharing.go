package registry

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// sharingOf returns how t is shared, given its key of SharingPrefix, which may be nil. The ready-made templates are for everybody at first.
func sharingOf(t actor.Template, row *mvccpb.KeyValue) (actor.Sharing, error) {
	if row == nil {
		return actor.Sharing{Shared: t.Ready && !t.Replaced}, nil
	}
	return kv.DecodeJSON[actor.Sharing](row)
}

// Share sets how a template is shared. That stays with the name when it moves to a newer build.
func (ts Templates) Share(ctx context.Context, name string, s actor.Sharing) (actor.Template, error) {
	key := schema.SharingPrefix + name
	for {
		t, revision, err := ts.template(ctx, name)
		if err != nil {
			return t, err
		}
		if t.IsPrivate() || t.Replaced {
			return t, actor.Errorf(actor.Conflict, "%q is a snapshot or an earlier build, which cannot be shared: make a template of it", name)
		}
		resp, err := ts.r.Read(ctx, kv.Get(key))
		if err != nil {
			return t, err
		}
		resp, err = ts.r.txnForCall(ctx, &pb.TxnRequest{
			Compare: kv.When(kv.Unchanged(schema.TemplatePrefix+name, revision), kv.Unchanged(key, kv.One(resp, 0).GetModRevision())),
			Success: kv.Do(kv.Put(key, kv.EncodeJSON(s))),
		})
		if err != nil {
			return t, err
		}
		if resp.Succeeded {
			t.Sharing = s
			return t, ts.r.AwaitRecorded(ctx, resp.Header.Revision)
		}
	}
}

// Sharings has what Share has stored, by the name of the template.
type Sharings map[string]*mvccpb.KeyValue

// Of returns how a template is shared.
func (s Sharings) Of(t actor.Template) (actor.Sharing, error) { return sharingOf(t, s[t.Name]) }

// Sharings reads them all. Only an admin adds to them, so they are few.
func (ts Templates) Sharings(ctx context.Context) (Sharings, error) {
	s := Sharings{}
	return s, ts.r.eachAt(ctx, schema.Prefixed(schema.SharingPrefix), 0, func(row *mvccpb.KeyValue) error {
		s[string(row.Key[len(schema.SharingPrefix):])] = row
		return nil
	})
}

// startingPoint returns what a new actor of owner's begins from, given the stored template that it names: that template, or the owner's
// copy of it. stillThere is the condition for the write. accounts must have the template's owner. The error may be a *CopyNeeded.
func (ts Templates) startingPoint(ctx context.Context, accounts Accounts, owner actor.Tenant,
	named *mvccpb.KeyValue) (t actor.Template, stillThere *pb.Compare, err error) {
	stillThere = kv.Unchanged(string(named.Key), named.ModRevision)
	if t, err = decodeTemplate(named); err != nil {
		return t, nil, err
	}
	if t.Copy {
		return t, nil, noTemplate(t.Name)
	}
	if accounts.OfTemplate(t.Name).ID == owner.ID {
		return t, stillThere, ts.r.checkSnapshot(ctx, t)
	}
	resp, err := ts.r.Read(ctx, kv.Get(schema.SharingPrefix+t.Name))
	if err != nil {
		return t, nil, err
	}
	sharing, err := sharingOf(t, kv.One(resp, 0))
	switch {
	case err != nil:
		return t, nil, err
	case !sharing.Shared && !isAdmins(ctx):
		return t, nil, actor.Errorf(actor.Forbidden, "template %q is private to its owner: have an admin share it", t.Name)
	case sharing.SharePages || t.Snapshot: // An admin who gives a snapshot to another owner gives its pages, as with a fork.
		return t, stillThere, nil
	}
	needed := CopyNeeded{Source: t, Owner: owner}
	state, err := ts.readCopy(ctx, needed)
	if err != nil {
		return t, nil, err
	}
	if state.template == nil {
		return t, nil, &needed
	}
	t, err = decodeTemplate(state.template)
	t.Name = needed.Source.Name // Templates.Of finds the copy from this name, as it finds an earlier build.
	return t, kv.Unchanged(string(state.template.Key), state.template.ModRevision), err
}

// ParentFor returns the template whose files a new one, called name, begins with if it asks for those of from.
// Unless id is zero, from must still be the template of that id. The error may be a *CopyNeeded.
func (ts Templates) ParentFor(ctx context.Context, name, from string, id actor.UID) (actor.Template, error) {
	accounts, err := ts.r.Tenants().Owning(ctx, actor.ID(name), actor.ID(from))
	if err != nil {
		return actor.Template{}, err
	}
	resp, err := ts.r.Read(ctx, kv.Get(schema.TemplatePrefix+from), kv.Get(schema.OwnerKey(id)))
	switch {
	case err != nil:
		return actor.Template{}, err
	case kv.One(resp, 0) == nil:
		return actor.Template{}, noTemplate(from)
	case id != actor.UID{} && string(kv.One(resp, 1).GetValue()) != from:
		return actor.Template{}, actor.Errorf(actor.NotFound, "template %q has been replaced meanwhile: try again", from)
	}
	t, _, err := ts.startingPoint(ctx, accounts, accounts.OfTemplate(name).Tenant, kv.One(resp, 0))
	return t, err
}

// checkCeiling refuses a tenant's new actor of t, if it would have more than the tenant may have.
func (as Accounts) checkCeiling(ctx context.Context, rec actor.Record, t actor.Template) error {
	owner := as.Of(rec.ID)
	limits := rec.Spec(t).Limits()
	if err := owner.CheckPrivileged(limits); err != nil || owner.Name == "" || isAdmins(ctx) {
		return err
	}
	return owner.Ceiling.CheckNewActor(limits, "template", t.Name)
}

// StartOf is actor.Template.StartOf, with the actor's owner as it is now.
func (ts Templates) StartOf(ctx context.Context, rec actor.Record, t actor.Template) (actor.Template, error) {
	accounts, err := ts.r.Tenants().Owning(ctx, rec.ID)
	return t.StartOf(rec, accounts.Of(rec.ID).Tenant), err
}
