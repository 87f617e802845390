package registry

import (
	"cmp"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

const (
	// Each actor takes two operations, and a transaction may have 256 with its events.
	createsPerTxn = 60
	// createsAtOnce is how many of those transactions are in flight. It is a judgement.
	createsAtOnce = 8
)

// CreateAll registers actors, several times as fast as Create does. After an error, some may have been registered.
// It is like calling Create for each once or more: an actor that is deleted meanwhile may be made again.
func (as Actors) CreateAll(ctx context.Context, ids []actor.ID, template string) error {
	for _, id := range ids {
		if err := actor.CheckName("actor id", string(id)); err != nil {
			return err
		}
	}
	work, working := errgroup.WithContext(ctx)
	work.SetLimit(createsAtOnce)
	// Sorted ids share the database's pages, so each transaction writes fewer of those.
	sorted := slices.Compact(slices.Sorted(slices.Values(ids)))
	for some := range slices.Chunk(sorted, createsPerTxn) {
		work.Go(func() error { return as.createSome(working, some, template) })
	}
	if err := work.Wait(); err != nil {
		return err
	}
	return as.r.AwaitRecorded(ctx, 0)
}

// createSome supposes that the ids are all new, and leaves any other case to Create.
func (as Actors) createSome(ctx context.Context, ids []actor.ID, template string) error {
	resp, err := as.r.Read(ctx, kv.Get(schema.TemplatePrefix+template), kv.Get(schema.FloorKey))
	if err != nil {
		return err
	}
	stored := kv.One(resp, 0)
	if stored == nil {
		return noTemplate(template)
	}
	accounts, err := as.r.Tenants().Owning(ctx, append(slices.Clip(ids), actor.ID(template))...)
	if err != nil {
		return err
	}
	owner := accounts.Of(ids[0]).Tenant
	if i := slices.IndexFunc(ids, func(id actor.ID) bool { return accounts.Of(id).ID != owner.ID }); i >= 0 {
		return cmp.Or(as.createSome(ctx, ids[:i], template), as.createSome(ctx, ids[i:], template))
	}
	t, stillThere, err := as.r.Templates().startingPoint(ctx, accounts, owner, stored)
	if err == nil {
		err = accounts.checkCeiling(ctx, actor.Record{ID: ids[0]}, t)
	}
	if err != nil {
		return err
	}
	txn := &pb.TxnRequest{Compare: kv.When(stillThere)}
	var events []*pb.RequestOp
	for _, id := range ids {
		rec := newRecord(id, t, decodeFloor(kv.One(resp, 1)))
		// As in Create, the condition on the tombstone keeps a late copy from undoing a deletion.
		txn.Compare = append(txn.Compare, kv.Absent(schema.RecordKey(id)),
			kv.Modified(schema.DeletionKey(id), pb.Compare_LESS, resp.Header.Revision+1))
		txn.Success = append(txn.Success, kv.Put(schema.RecordKey(id), encodeRecord(rec, stamp{})), kv.Put(schema.UserKey(rec.UID), []byte(id)))
		events = append(events, accounts.announce(actor.EventCreated, rec, actor.Labelling{})...)
	}
	txn.Success = append(txn.Success, kv.Folded(events)...)
	admission, err := as.r.Tenants().admit(ctx, owner, len(ids))
	if err == nil && as.r.CheckRoom() == nil { // Otherwise Create refuses the new ids, and accepts those that exist.
		if resp, err = as.r.txnForCall(ctx, withAdmission(txn, admission)); err != nil || resp.Succeeded {
			return err
		}
	}
	var each errgroup.Group
	for _, id := range ids {
		each.Go(func() error {
			_, _, err := as.Create(ctx, id, template)
			return err
		})
	}
	return each.Wait()
}
