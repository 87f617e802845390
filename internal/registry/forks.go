package registry

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lease"
)

// PlanFork returns the step that makes offspring of rec's head. packs lists what a checkpoint names.
// It is actor.ErrFenced if the actor has been deleted.
func (r *Registry) PlanFork(ctx context.Context, rec actor.Record, want actor.Offspring, packs func(context.Context, actor.Root) ([]actor.PackID, error)) (lease.Step, error) {
	t, err := r.TemplateOf(ctx, rec)
	if actor.CodeOf(err) == actor.NotFound {
		return lease.Step{}, actor.ErrFenced
	}
	b := lease.Birth{Offspring: want, Spec: rec.Spec(t), Root: rec.Head.Root, Build: rec.Head.Build}
	if b.Root.IsZero() && want.Snapshot != "" {
		b.Root, b.Build = t.Root, t.Build
	}
	if err == nil && !b.Root.IsZero() {
		if b.Packs, err = packs(ctx, b.Root); err == nil {
			_, err = newPin(b.Root.Pack, b.Packs) // a holder cannot survive the failure of a step
		}
	}
	return lease.Fork(rec, b), err
}

// birthTxn makes all of a step's offspring, or none if a name is taken. The step happens
// either way, and that disarms late copies of this. Unborn tells the outcome.
func birthTxn(source actor.Record, b lease.Birth) (*pb.TxnRequest, error) {
	origin := actor.Origin{Source: source.UID, Checkpoint: source.Head.Epoch, Rollbacks: source.Rollbacks, Pin: b.Root.Pack}
	txn := new(pb.TxnRequest)
	var ops []*pb.RequestOp
	if !b.Root.IsZero() {
		p, err := newPin(origin.Pin, b.Packs)
		if err != nil {
			return nil, err
		}
		ops = p.puts()
	}
	for _, id := range b.Forks {
		rec := actor.Record{ID: id, UID: newActorUID(source.UID), Template: source.Template,
			LastNode: source.LastNode, Head: actor.Head{Root: b.Root, Build: b.Build}, Origin: origin,
			Limits: source.Limits, Command: source.Command}
		txn.Compare = append(txn.Compare, absent(recordKey(id)))
		ops = append(ops, putActor(rec)...)
	}
	if b.Snapshot != "" {
		t := actor.Template{Name: b.Snapshot, Spec: b.Spec, UID: newTemplateUID(), Root: b.Root, Build: b.Build,
			Of: source.ID, Origin: origin}
		t.Warm = t.Warm || !source.Head.Root.IsZero()
		txn.Compare = append(txn.Compare, absent(templatePrefix+t.Name), absent(familyKey(t.UID)))
		ops = append(append(ops, put(familyKey(t.UID), nil)), putTemplate(t)...)
	}
	txn.Success = folded(ops)
	return txn, nil
}

// putActor writes a new record, and the keys that follow from it.
func putActor(rec actor.Record) []*pb.RequestOp {
	return append(do(put(recordKey(rec.ID), encodeRecord(rec, stamp{})), put(userKey(rec.UID), []byte(rec.ID))), hold(rec.Origin, rec.UID)...)
}

// putTemplate is the same for a template.
func putTemplate(t actor.Template) []*pb.RequestOp {
	stored := storedTemplate{t.Name, t.Spec, t.UID, t.Root, t.Build, t.Ready, t.Origin, t.Of}
	return append(do(put(templatePrefix+t.Name, encodeJSON(stored)), put(ownerKey(t.UID), []byte(t.Name))), hold(t.Origin, t.UID)...)
}

// Unborn returns those of want that do not exist. Of the rest, from has the oldest checkpoint and the highest count
// of rollbacks. It is Conflict if a name belongs to something that did not come from source.
// It says that all of want exist only once the store's catalog has them, because a fork is a checkpoint too.
func (r *Registry) Unborn(ctx context.Context, source actor.UID, want actor.Offspring) (rest actor.Offspring, from actor.Origin, err error) {
	var gets []*pb.RequestOp
	for _, id := range want.Forks {
		gets = append(gets, get(recordKey(id)))
	}
	// It is too large for a batch. One revision shows all of a birth or none.
	resp, err := r.run(ctx, append(gets, get(templatePrefix+want.Snapshot))...)
	if err != nil {
		return rest, from, err
	}
	ours := func(o actor.Origin) bool {
		if from.Source != source {
			from = o
		}
		from.Checkpoint, from.Rollbacks = min(from.Checkpoint, o.Checkpoint), max(from.Rollbacks, o.Rollbacks)
		return o.Source == source
	}
	for i, id := range want.Forks {
		if kv := one(resp, i); kv == nil {
			rest.Forks = append(rest.Forks, id)
		} else if rec, err := decodeRecord(kv); err != nil {
			return rest, from, err
		} else if !ours(rec.Origin) {
			return rest, from, actor.Errorf(actor.Conflict, "actor %q exists, and is no fork of this actor: delete it first, or use another id", id)
		}
	}
	if kv := one(resp, len(gets)); kv == nil {
		rest.Snapshot = want.Snapshot
	} else if t, err := decodeTemplate(kv); err != nil {
		return rest, from, err
	} else if !ours(t.Origin) {
		return rest, from, nameTaken(t.Name)
	}
	if !rest.Empty() {
		return rest, from, nil
	}
	var latest int64
	for i := range resp.Responses {
		latest = max(latest, one(resp, i).GetCreateRevision())
	}
	return rest, from, r.AwaitCatalog(ctx, latest, false)
}
