package registry

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// An actor's uid ends as that of its first template does, and its schema.UserKey lies among that template's users for life.
// While it has another template, the value of that key begins with leftMark, and a schema.RebasedKey keeps the other template.

// leftMark sorts after the first byte of every id.
const leftMark = "~"

func idOfUser(value []byte) actor.ID { return actor.ID(bytes.TrimPrefix(value, []byte(leftMark))) }

func hasLeftFamily(rec actor.Record) bool {
	return schema.FamilyOf(rec.TemplateFamily()) != schema.FamilyOf(rec.UID)
}

// PlanRebase returns the template of a name, as the actor would get it. snapshot names the way back. The error may be a *CopyNeeded.
func (ts Templates) PlanRebase(ctx context.Context, rec actor.Record, name, snapshot string) (actor.Onto, error) {
	t, err := ts.ParentFor(ctx, string(rec.ID), name, actor.UID{})
	if err != nil {
		return actor.Onto{}, err
	}
	if t.Snapshot || t.Replaced && !t.Copy || actor.IsBuilders(t.Name) {
		return actor.Onto{}, actor.Errorf(actor.Conflict, "%q is a snapshot, an earlier build or a step of one: make a template of it", name)
	}
	// One of the actor's own may be the work of an earlier copy of this call, which the router finds out.
	if taken, err := ts.Get(ctx, snapshot); actor.CodeOf(err) != actor.NotFound && taken.Origin.Source != rec.UID {
		return actor.Onto{}, cmp.Or(err, snapshotTaken(snapshot))
	}
	accounts, err := ts.r.Tenants().Owning(ctx, rec.ID, actor.ID(snapshot))
	if err != nil {
		return actor.Onto{}, err
	}
	if other := accounts.OfTemplate(snapshot); other.ID != accounts.Of(rec.ID).ID {
		return actor.Onto{}, actor.Errorf(actor.Conflict, "tenant %q would own this actor's snapshot, %q: "+
			"fork the actor to another id, and move the fork", other.Name, snapshot)
	}
	onto := actor.Onto{Template: t.Name, UID: t.UID, TemplateDisk: t.Disk, LeastDisk: t.Disk}
	return onto, ts.checkOnto(ctx, rec, onto, t)
}

func snapshotTaken(name string) error {
	return actor.Errorf(actor.Conflict, "the actor stays as it is, since the name of its snapshot, %q, is taken", name)
}

// ontoForRewind returns the template that an actor needs for one of its snapshots, unless that is the one which it has.
// If the snapshot's own template has been deleted, the snapshot takes its place.
func (ts Templates) ontoForRewind(ctx context.Context, rec actor.Record, snapshot actor.Template) (actor.Onto, error) {
	then := actor.Record{UID: rec.UID, Template: snapshot.OfTemplate, TemplateUID: snapshot.OfTemplateUID}
	if schema.FamilyOf(then.TemplateFamily()) == schema.FamilyOf(rec.TemplateFamily()) {
		return actor.Onto{}, nil
	}
	t, err := ts.earlier(ctx, then)
	if actor.CodeOf(err) == actor.NotFound {
		t, err = snapshot, nil
	}
	if err != nil {
		return actor.Onto{}, err
	}
	onto := actor.Onto{Template: t.Name, UID: t.UID, TemplateDisk: t.Disk, LeastDisk: snapshot.Disk}
	return onto, ts.checkOnto(ctx, rec, onto, t)
}

// withRebase adds to a step's transaction all that a change of template changes outside the record.
// It returns an error if one of the conditions that it adds would fail.
func (r *Registry) withRebase(ctx context.Context, txn *pb.TxnRequest, s ownership.Step) error {
	rec, plan := s.Record, s.Rebase
	snapshot := cmp.Or(plan.Snapshot, new(ownership.ForkPlan))
	resp, err := r.Read(ctx, kv.Get(schema.OwnerKey(rec.TemplateUID)), kv.Get(schema.TemplatePrefix+snapshot.Snapshot),
		kv.Get(schema.WorkspaceKey(rec.ID)))
	switch {
	case err != nil:
		return err
	case kv.One(resp, 0) == nil:
		return actor.Errorf(actor.Conflict, "the actor stays as it is, since template %q has been deleted meanwhile", rec.Template)
	case kv.One(resp, 1) != nil:
		return snapshotTaken(snapshot.Snapshot)
	}
	txn.Compare = append(txn.Compare, kv.Present(schema.OwnerKey(rec.TemplateUID)),
		kv.Unchanged(schema.WorkspaceKey(rec.ID), kv.One(resp, 2).GetModRevision()))

	user := []byte(rec.ID)
	var ops []*pb.RequestOp
	if hasLeftFamily(rec) {
		ops = kv.Do(kv.Put(schema.RebasedKey(rec), user))
		user = append([]byte(leftMark), user...)
	}
	ops = append(ops, kv.Put(schema.UserKey(rec.UID), user))
	if schema.RebasedKey(plan.Before) != schema.RebasedKey(rec) {
		ops = append(ops, kv.Del(schema.RebasedKey(plan.Before)))
	}
	if row := kv.One(resp, 2); row != nil {
		w, err := kv.DecodeJSON[Workspace](row)
		if err != nil {
			return err
		}
		w.Template, w.TemplateUID = rec.Template, rec.TemplateUID
		ops = append(ops, kv.Put(schema.WorkspaceKey(rec.ID), kv.EncodeJSON(w)))
	}
	if plan.Snapshot != nil {
		snapshot := *plan.Snapshot
		snapshot.Admission = ownership.Admission{} // The tenant had room when the plan was made.
		made, err := forkTxn(plan.Before, snapshot, nil)
		if err != nil {
			return err
		}
		txn.Compare = append(txn.Compare, made.Compare...)
		ops = append(ops, made.Success...)
	}
	txn.Success = slices.Concat(kv.Folded(ops), txn.Success)
	return nil
}

// unused returns the conditions under which no actor uses t, and the writes that must go with its deletion.
// It is Conflict if one does now. The conditions check this too, but read every user to do so.
func (ts Templates) unused(ctx context.Context, t actor.Template) ([]*pb.Compare, []*pb.RequestOp, error) {
	inUse := func(by []byte) error {
		return actor.Errorf(actor.Conflict, "template %q is in use: delete its actors first, such as %q", t.Name, by)
	}
	for {
		rebased, _, err := ts.r.Page(ctx, schema.RebasedOnto(t.UID), 1)
		if err != nil {
			return nil, nil, err
		}
		if len(rebased) == 0 {
			break
		}
		if !strings.HasPrefix(string(rebased[0].Key), schema.RewindsOnto(t.UID).From) {
			return nil, nil, inUse(rebased[0].Value)
		}
		if err := ts.r.Forks().dismissIfOver(ctx, rebased[0]); errors.Is(err, ErrInUse) {
			return nil, nil, actor.Errorf(actor.Conflict, "template %q is in use: an actor is being rewound to it", t.Name)
		} else if err != nil {
			return nil, nil, err
		}
	}
	rest := schema.UsersOf(t.UID)
	someLeft := false
	for limit, more := 1, true; more; limit = 1000 {
		users, hasMore, err := ts.r.Page(ctx, rest, limit)
		if err != nil {
			return nil, nil, err
		}
		for _, row := range users {
			if !bytes.HasPrefix(row.Value, []byte(leftMark)) {
				return nil, nil, inUse(row.Value)
			}
			someLeft = true
			rest = rest.Beyond(string(row.Key))
		}
		more = hasMore
	}
	all := schema.UsersOf(t.UID)
	if !someLeft {
		return kv.When(kv.Empty(schema.RebasedOnto(t.UID)), kv.Empty(all)), nil, nil
	}
	allLeft := &pb.Compare{
		Key: []byte(all.From), RangeEnd: []byte(all.To),
		Target: pb.Compare_VALUE, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Value{Value: []byte(leftMark)},
	}
	return kv.When(kv.Empty(schema.RebasedOnto(t.UID)), allLeft), kv.Do(kv.Put(schema.LeftFamilyKey(t.UID), nil)), nil
}
