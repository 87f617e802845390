package registry

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func exportKey(name actor.UID) string { return schema.ExportPrefix + string(name[:]) }

// ExportLasts is how long an export's checkpoint is kept without a Renew. A wrong clock can only make an export fail.
const ExportLasts = 5 * time.Minute

// Export is the checkpoint that an export reads. A fork's step pins it: see actor.ForkTargets.
type Export struct {
	Name  actor.UID
	Actor actor.UID
	actor.Head
	// Seq is the last request that the checkpoint can hold.
	Seq       actor.Seq
	Rollbacks uint64
	Until     time.Time
	// Timers has those that the checkpoint remembers.
	Timers []actor.Timer `json:",omitempty"`
	// Split is as in actor.Template.
	Split actor.Split `json:",omitzero"`

	began int64 // began is the revision of the step that pinned the checkpoint. Get sets it.
}

// Exports has the calls for the exports that are under way.
type Exports struct{ r *Registry }

// Exports returns the calls for exports.
func (r *Registry) Exports() Exports { return Exports{r} }

// beginExport returns the writes that make an export a holder of a plan's pin. They leave the note that removes the pin at once.
func beginExport(source actor.Record, plan ownership.ForkPlan) []*pb.RequestOp {
	e := Export{Name: plan.Export, Actor: source.UID, Seq: source.Settled, Rollbacks: source.Rollbacks, Until: time.Now().Add(ExportLasts)}
	e.Head = actor.Head{Epoch: source.Head.Epoch, Root: plan.Root, Build: plan.Build, Lasting: plan.Lasting}
	e.Split = source.Split.OfCopy()
	e.Timers = withoutEpochs(plan.Timers)
	return kv.Do(
		kv.Put(exportKey(e.Name), kv.EncodeJSON(e)),
		kv.Put(schema.HolderKey(e.Root.Pack, e.Name), kv.EncodeJSON(passingHolder{Export: e.Name})),
		putGarbage(actor.Garbage{Owner: e.Name, Unpin: e.Root.Pack}, 0),
	)
}

// Get returns an export. It is NotFound before the export has begun, and once it is over.
func (es Exports) Get(ctx context.Context, name actor.UID) (Export, error) {
	resp, err := es.r.Read(ctx, kv.Get(exportKey(name)))
	if err != nil {
		return Export{}, err
	}
	if kv.One(resp, 0) == nil {
		return Export{}, actor.Errorf(actor.NotFound, "the export's checkpoint is not kept")
	}
	e, err := kv.DecodeJSON[Export](kv.One(resp, 0))
	e.began = kv.One(resp, 0).CreateRevision
	return e, err
}

// Undone returns the ids of the requests before an export that a crash has undone, and that no checkpoint holds yet.
func (es Exports) Undone(ctx context.Context, e Export) ([]actor.Entry, error) {
	ids := schema.Span{From: schema.EntriesOf(e.Actor).From, To: schema.EntryKey(e.Actor, e.Seq+1)}
	then := kv.GetSpan(ids)
	then.GetRequestRange().Revision = e.began // A later commit moves them to its own checkpoint.
	resp, err := es.r.Run(ctx, then)
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		resp, err = es.r.Read(ctx, kv.GetSpan(ids))
	}
	if err != nil {
		return nil, err
	}
	entries, err := kv.DecodeAll(kv.All(resp, 0), decodeEntry)
	for i := range entries {
		entries[i].Undone = true
	}
	return entries, err
}

// Renew keeps an export's checkpoint for ExportLasts from now, unless it is over.
func (es Exports) Renew(ctx context.Context, e Export) error {
	e.Until = time.Now().Add(ExportLasts)
	key := exportKey(e.Name)
	_, err := es.r.Txn(ctx, &pb.TxnRequest{Compare: kv.When(kv.Present(key)), Success: kv.Do(kv.Put(key, kv.EncodeJSON(e)))})
	return err
}

// End lets an export's checkpoint go.
func (es Exports) End(ctx context.Context, e Export) error {
	_, err := es.r.Run(ctx, kv.Del(exportKey(e.Name)), kv.Del(schema.HolderKey(e.Root.Pack, e.Name)))
	return err
}

// dismissIfOver removes the keys of an export that has not been renewed, or else returns ErrInUse.
func (es Exports) dismissIfOver(ctx context.Context, name actor.UID, holder string) error {
	e, err := es.Get(ctx, name)
	if err != nil && actor.CodeOf(err) != actor.NotFound {
		return err
	}
	if time.Now().Before(e.Until) {
		return ErrInUse
	}
	_, err = es.r.Run(ctx, kv.Del(exportKey(name)), kv.Del(holder))
	return err
}
