package registry

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// putGarbage returns the operation that leaves a note for the collector. The note of the
// deletion of an owner that has lent packs, or has fallbacks, gets a fixed key, so that Deleting can find it.
func putGarbage(g actor.Garbage, revision int64) *pb.RequestOp {
	if !g.Deleted.IsZero() && (g.Lent != actor.PackID{} || len(g.DeletedFallbacks) > 0) {
		return kv.Put(schema.DeletedKey(g.Owner), encodeGarbage(g))
	}
	return kv.Put(schema.GarbageKey(g.Owner, revision), encodeGarbage(g))
}

// Note is Garbage that waits for the collector.
type Note struct {
	actor.Garbage
	Key      string // Key is unique, and orders the notes.
	Revision int64  // Revision is that of the step that left the note.
}

// Garbage has the calls that tell the collector what it may delete.
type Garbage struct{ r *Registry }

// Garbage returns the calls for the collector.
func (r *Registry) Garbage() Garbage { return Garbage{r} }

// Notes divides all notes into n shares by owner, and returns up to limit of share i whose keys follow after.
func (gb Garbage) Notes(ctx context.Context, i, n int, after string, limit int) (notes []Note, more bool, err error) {
	bound := func(i int) string {
		if i == n {
			return schema.Prefixed(schema.GarbagePrefix).To
		}
		return schema.GarbagePrefix + string(binary.BigEndian.AppendUint16(nil, uint16(i<<16/n)))
	}
	share := schema.Span{From: bound(i), To: bound(i + 1)}
	if after >= share.From {
		share = share.Beyond(after)
	}
	kvs, more, err := gb.r.Page(ctx, share, limit)
	if err != nil {
		return nil, false, err
	}
	notes, err = kv.DecodeAll(kvs, func(row *mvccpb.KeyValue) (Note, error) {
		g, err := decodeGarbage(row)
		return Note{Garbage: g, Key: string(row.Key), Revision: row.ModRevision}, err
	})
	return notes, more, err
}

// Collected removes notes whose packs are gone. It stays out of the batches of writes: etcd refuses a whole
// transaction that could put a key and delete it, and a stale step may hold such a note.
func (gb Garbage) Collected(ctx context.Context, notes ...Note) error {
	for some := range slices.Chunk(notes, kv.MaxBatch) {
		txn := new(pb.TxnRequest)
		for _, n := range some {
			txn.Success = append(txn.Success, kv.Del(n.Key))
		}
		if _, err := gb.r.Txn(ctx, txn); err != nil {
			return err
		}
	}
	return nil
}

// Stranded returns the unpublished templates whose builders have no lease.
func (tb TemplateBuilds) Stranded(ctx context.Context) (map[actor.UID]actor.Holder, error) {
	resp, err := tb.r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.BuildPrefix)))
	if err != nil {
		return nil, err
	}
	builds, err := kv.DecodeAll(kv.All(resp, 0), kv.DecodeJSON[build])
	stranded := map[actor.UID]actor.Holder{}
	for _, b := range builds {
		if resp, err = tb.r.Read(ctx, kv.Get(schema.NodeKey(b.By))); err != nil {
			break
		}
		if kv.One(resp, 0) == nil {
			stranded[b.UID] = b.By
		}
	}
	return stranded, err
}

// Reap is Templates.Abort, unless by has a lease.
func (tb TemplateBuilds) Reap(ctx context.Context, uid actor.UID, by actor.Holder) error {
	txn := abortTxn(uid)
	txn.Compare = append(txn.Compare, kv.Absent(schema.NodeKey(by)))
	_, err := tb.r.Txn(ctx, txn)
	return err
}

// Owner is what the registry knows of a uid. At most one of the first four fields is set.
type Owner struct {
	Actor    *actor.Record
	Template *actor.Template
	// Building means that the uid is that of a template which has not been published yet.
	Building bool
	// Gone means that this registry made the owner, and that it has been deleted.
	// One that is merely unknown may be another registry's, or have been lost in a rebuild.
	Gone bool
	// Floor is an actor's first fence since the latest rebuild. Packs of lower fences may belong to heads that the catalog missed.
	Floor actor.Fence
}

// Owner looks up the owner of some packs.
func (gb Garbage) Owner(ctx context.Context, uid actor.UID) (Owner, error) {
	// These number the reads.
	const (
		actorID = iota
		templateName
		building
		familyKnown
		gone
		named // named is the record or the template that actorID or templateName names.
	)
	index := kv.Do(kv.Get(schema.UserKey(uid)), kv.Get(schema.OwnerKey(uid)), kv.Get(schema.BuildKey(uid)), kv.Get(schema.FamilyKey(uid)),
		kv.Get(schema.GoneKey(uid)))
	resp, err := gb.r.Read(ctx, index...)
	if err != nil {
		return Owner{}, err
	}
	// A uid keeps its name, unless it is that of a template that is replaced.
	// So a second read can have both the index and what it names, at one revision.
	if row := kv.One(resp, actorID); row != nil {
		resp, err = gb.r.Read(ctx, append(index, kv.Get(schema.RecordKey(idOfUser(row.Value))))...)
	} else if row := kv.One(resp, templateName); row != nil {
		resp, err = gb.r.Read(ctx, append(index, kv.Get(schema.TemplatePrefix+string(row.Value)))...)
	}
	if err != nil {
		return Owner{}, err
	}

	isActor := kv.One(resp, actorID) != nil
	isTemplate := kv.One(resp, templateName) != nil
	var o Owner
	switch {
	case !isActor && !isTemplate:
		o.Building = kv.One(resp, building) != nil
		o.Gone = kv.One(resp, familyKnown) != nil && !o.Building
		if string(kv.One(resp, familyKnown).GetValue()) == schema.RebuiltFamily {
			o.Gone = kv.One(resp, gone) != nil && !o.Building
		}
	case len(resp.Responses) == len(index) || kv.One(resp, named) == nil:
		err = fmt.Errorf("the registry's index has %s, but not what it names", uid)
	case isActor:
		o.Actor = new(actor.Record)
		*o.Actor, err = decodeRecord(kv.One(resp, named))
		o.Floor = floorOf(o.Actor.Fence)
	default:
		o.Template = new(actor.Template)
		*o.Template, err = decodeTemplate(kv.One(resp, named))
		if err == nil && o.Template.UID != uid { // The template was replaced between the two reads.
			return gb.Owner(ctx, uid)
		}
	}
	return o, err
}

// GaveFence reports whether this registry, which has been rebuilt, gave out a pack's fence. If so, it has had a record of the owner.
func (gb Garbage) GaveFence(ctx context.Context, id actor.PackID) (bool, error) {
	if floorOf(id.Fence) == 0 {
		return false, nil
	}
	resp, err := gb.r.Read(ctx, kv.Get(schema.FamilyKey(id.Owner)), kv.Get(schema.FloorKey))
	if err != nil {
		return false, err
	}
	return kv.One(resp, 0) != nil && floorOf(id.Fence) == decodeFloor(kv.One(resp, 1)), nil
}

// decodeFloor returns 0 if the registry has never been rebuilt.
func decodeFloor(row *mvccpb.KeyValue) actor.Fence {
	if len(row.GetValue()) != 8 {
		return 0
	}
	return actor.Fence(binary.BigEndian.Uint64(row.Value))
}
