package registry

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func noActor(id actor.ID) error {
	return actor.Errorf(actor.NotFound, "there is no actor %q: create it with PUT /v1/actors/%s", id, id)
}

// Actors has the calls that make, read and delete actors' records.
type Actors struct{ r *Registry }

// Actors returns the calls for actors' records.
func (r *Registry) Actors() Actors { return Actors{r} }

// Create registers an actor. An unknown template is NotFound; an actor that exists with another template is Conflict.
func (as Actors) Create(ctx context.Context, id actor.ID, template string) (rec actor.Record, created bool, err error) {
	return as.CreateWithLimits(ctx, id, template, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil })
}

// CreateWithLimits is Create for an actor that has limits of its own. It leaves those of an actor that exists as they are.
func (as Actors) CreateWithLimits(ctx context.Context, id actor.ID, template string,
	limits func(actor.Template) (actor.Limits, error)) (rec actor.Record, created bool, err error) {
	return as.CreateLabelled(ctx, id, template, actor.Labelling{}, limits)
}

// CreateLabelled is CreateWithLimits for an actor that may have labels and an expiry too.
func (as Actors) CreateLabelled(ctx context.Context, id actor.ID, template string, l actor.Labelling,
	limits func(actor.Template) (actor.Limits, error)) (rec actor.Record, created bool, err error) {
	return as.create(ctx, id, template, l, func(t actor.Template, rec *actor.Record) (_ []*pb.RequestOp, err error) {
		rec.Limits, err = limits(t)
		return nil, err
	})
}

// An addition returns what else is written with a new actor. It may also add to the actor's record.
type addition func(actor.Template, *actor.Record) ([]*pb.RequestOp, error)

// create is Create, but it also writes, in the same step, what with returns for the new actor.
func (as Actors) create(ctx context.Context, id actor.ID, template string, l actor.Labelling,
	with addition) (rec actor.Record, created bool, err error) {
	rec, created, err = as.register(ctx, id, template, l, with)
	if err != nil {
		return actor.Record{}, false, err
	}
	return rec, created, as.r.AwaitRecorded(ctx, rec.Revision)
}

// register is create, without the wait for the store's catalog.
func (as Actors) register(ctx context.Context, id actor.ID, template string, l actor.Labelling,
	with addition) (rec actor.Record, created bool, err error) {
	if err := actor.CheckName("actor id", string(id)); err != nil {
		return actor.Record{}, false, err
	}
	key := schema.RecordKey(id)
	templateKey := schema.TemplatePrefix + template
	tombstone := schema.DeletionKey(id)
	reads := kv.Do(kv.Get(key), kv.Get(templateKey), kv.Get(tombstone), kv.Get(schema.FloorKey))
	resp, err := as.r.Read(ctx, reads...)
	if err != nil {
		return actor.Record{}, false, err
	}
	// In this loop, rec is the record that the last attempt tried to store, if there was one.
	for {
		existing := kv.One(resp, 0)
		storedTemplate := kv.One(resp, 1)
		deletion := kv.One(resp, 2)
		if rec.ID != "" && bytes.HasPrefix(deletion.GetValue(), rec.UID[:]) {
			return rec, true, nil // A copy of our write made the actor, and it has been deleted already.
		}
		if existing != nil {
			found, err := decodeRecord(existing)
			if err == nil && found.Template != template {
				err = actor.Errorf(actor.Conflict, "actor %q exists, with template %q: delete it first, or use another id", id, found.Template)
			}
			madeByOurWrite := err == nil && found.UID == rec.UID
			return found, madeByOurWrite, err
		}
		if storedTemplate == nil {
			return actor.Record{}, false, noTemplate(template)
		}
		if err := as.r.CheckRoom(); err != nil {
			return actor.Record{}, false, err
		}
		accounts, err := as.r.Tenants().Owning(ctx, id, actor.ID(template))
		if err != nil {
			return actor.Record{}, false, err
		}
		t, stillThere, err := as.r.Templates().startingPoint(ctx, accounts, accounts.Of(id).Tenant, storedTemplate)
		if err != nil {
			return actor.Record{}, false, err
		}
		rec = newRecord(id, t, decodeFloor(kv.One(resp, 3)))
		if l.TTL != 0 {
			l.Expires = time.Now().Add(l.TTL).UTC().Truncate(time.Millisecond)
		}
		ops, err := with(t, &rec)
		if err == nil {
			err = accounts.checkCeiling(ctx, rec, t)
		}
		if err != nil {
			return actor.Record{}, false, err
		}
		resp, err = as.writeCreation(ctx, accounts, rec, l, &pb.TxnRequest{
			// Without the tombstone, a late copy could bring a deleted uid back at its first fence.
			Compare: kv.When(kv.Absent(key), stillThere, kv.Unchanged(tombstone, deletion.GetModRevision())),
			Success: append(ops, putActor(rec)...),
			Failure: reads,
		})
		if err != nil {
			return actor.Record{}, false, err
		}
		if resp.Succeeded {
			rec.Revision = resp.Header.Revision
			rec.Created = rec.Revision
			return rec, true, nil
		}
	}
}

// writeCreation sends the transaction that creates rec, with its labels, its tenant's terms and its event.
func (as Actors) writeCreation(ctx context.Context, accounts Accounts, rec actor.Record, l actor.Labelling,
	txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	admission, err := as.r.Tenants().admit(ctx, accounts.Of(rec.ID).Tenant, 1)
	if err != nil {
		return nil, err
	}
	labels, err := as.r.Labels().firstLabels(ctx, rec, l)
	if err != nil {
		return nil, err
	}
	txn.Success = slices.Concat(txn.Success, labels, accounts.announce(actor.EventCreated, rec, l))
	return ifCurrent(ctx, withAdmission(txn, admission), as.r.sender(ctx, accounts, rec.ID))
}

// newRecord returns the record of a new actor of t.
func newRecord(id actor.ID, t actor.Template, floor actor.Fence) actor.Record {
	rec := actor.Record{ID: id, UID: schema.NewActorUID(t.UID), Template: t.Name, Fence: floor, Born: time.Now().Unix()}
	rec.Cooled.NeedsTier = namesColdPack(t)
	rec.Split = t.Split
	return rec
}

// Get returns a record, and whether its holder has a lease, at one revision. If this
// client's own session had no lease at that revision either, Lapsed and Recovering say so afterwards.
func (as Actors) Get(ctx context.Context, id actor.ID) (rec actor.Record, alive bool, err error) {
	var own, guess actor.Holder
	s := as.r.session.Load()
	if s != nil {
		own = s.node.Holder
		guess = own
	}
	// The holder's key must be read at the same revision as the record that names it. So guess the holder, and read again if it is another.
	for {
		resp, err := as.r.Read(ctx, kv.Get(schema.RecordKey(id)), kv.Get(schema.NodeKey(guess)), kv.Get(schema.NodeKey(own)))
		if err != nil {
			return actor.Record{}, false, err
		}
		if s != nil && kv.One(resp, 2) == nil {
			s.missingAt(resp.Header.Revision)
		}
		if kv.One(resp, 0) == nil {
			return actor.Record{}, false, noActor(id)
		}
		if rec, err = decodeRecord(kv.One(resp, 0)); err != nil || !rec.Held() {
			return rec, false, err
		}
		if rec.Holder == guess {
			return rec, kv.One(resp, 1) != nil, nil
		}
		guess = rec.Holder
	}
}

// List returns up to limit records whose ids follow after, and whether there are more. It returns fewer if they are large.
func (as Actors) List(ctx context.Context, after actor.ID, limit int) (recs []actor.Record, more bool, err error) {
	kvs, more, err := as.r.PageWithin(ctx, schema.Prefixed(schema.RecordPrefix).Beyond(schema.RecordKey(after)), max(limit, 0), kv.PageBytes)
	if err != nil {
		return nil, false, err
	}
	recs, err = kv.DecodeAll(kvs, decodeRecord)
	return recs, more, err
}

// Delete removes an actor and its ids, leaves its Garbage, and returns its last record.
// The caller must call AwaitRecorded before it tells a client.
func (as Actors) Delete(ctx context.Context, id actor.ID) (actor.Record, error) {
	return as.DeleteOnly(ctx, id, nil)
}

// DeleteOnly is Delete, except that an actor with another uid counts as not found. A nil uid matches any.
func (as Actors) DeleteOnly(ctx context.Context, id actor.ID, uid *actor.UID) (actor.Record, error) {
	return as.deleteIf(ctx, id, uid, actor.EventDeleted, func(actor.Record, timerSet) error { return nil })
}

// deleteIf is DeleteOnly, but deletes nothing if check objects to the actor's timers.
func (as Actors) deleteIf(ctx context.Context, id actor.ID, uid *actor.UID, why actor.EventType,
	check func(actor.Record, timerSet) error) (actor.Record, error) {
	resp, err := as.r.Read(ctx, kv.Get(schema.RecordKey(id)))
	if err != nil {
		return actor.Record{}, err
	}
	if kv.One(resp, 0) == nil {
		return actor.Record{}, noActor(id)
	}
	rec, err := decodeRecord(kv.One(resp, 0))
	if err != nil {
		return actor.Record{}, err
	}
	if uid != nil && *uid != rec.UID {
		return actor.Record{}, noActor(id)
	}
	accounts, err := as.r.Tenants().Owning(ctx, id)
	if err != nil {
		return actor.Record{}, err
	}
	// The tombstone's value says which uid was deleted, and by which call.
	ours := append(bytes.Clone(rec.UID[:]), rand.Text()...)
	for hasLost := false; ; hasLost = true {
		txn, err := as.deletionTxn(ctx, rec, ours, check)
		if err == nil {
			err = as.r.withFarewell(ctx, txn, accounts, rec, why)
		}
		if err != nil {
			return actor.Record{}, err
		}
		silent, err := as.r.NodeLogs().silence(ctx, rec)
		if err != nil {
			return actor.Record{}, err
		}
		txn.Compare = append(txn.Compare, silent...)
		if hasLost {
			withPrecedence(txn, rec.UID)
		}
		resp, err := as.r.sender(ctx, accounts, id)(txn)
		if err != nil || resp.Succeeded {
			return rec, err
		}
		if row := kv.One(resp, 0); row != nil {
			current, err := decodeRecord(row)
			if err != nil {
				return actor.Record{}, err
			}
			if current.UID == rec.UID {
				rec = current
				continue
			}
		}
		// The actor is gone, and whatever has its id now is not ours to delete.
		deletion := kv.One(resp, 1).GetValue()
		deletedByAnother := bytes.HasPrefix(deletion, rec.UID[:]) && !bytes.Equal(deletion, ours)
		if deletedByAnother {
			return actor.Record{}, noActor(id)
		}
		return rec, nil
	}
}

// deletionTxn returns the transaction that deletes all of an actor's keys, unless check objects
// to the record or its timers. If the transaction fails, it reads the actor's record and its tombstone.
func (as Actors) deletionTxn(ctx context.Context, rec actor.Record, tombstoneValue []byte,
	check func(actor.Record, timerSet) error) (*pb.TxnRequest, error) {
	timers, timersRevision, err := as.r.readTimers(ctx, rec.UID)
	if err != nil {
		return nil, err
	}
	if err := check(rec, timers); err != nil {
		return nil, err
	}
	sameWorkspace, workspaceOps, err := as.r.dropWorkspace(ctx, rec.ID)
	if err != nil {
		return nil, err
	}

	key := schema.RecordKey(rec.ID)
	tombstone := schema.DeletionKey(rec.ID)
	ops := kv.Do(
		kv.Del(key),
		kv.Del(schema.UserKey(rec.UID)),
		kv.DelSpan(schema.EntriesOf(rec.UID)),
		kv.DelSpan(schema.LostOf(rec.UID)),
		kv.DelSpan(schema.RebootsOf(rec.UID)),
		kv.DelSpan(schema.ForksOf(rec.UID)),
		kv.Del(schema.PrecedenceKey(rec.UID)),
		kv.Del(schema.FallbackTimersKey(rec.UID)),
		kv.Del(schema.CrashOutputKey(rec)),
		kv.Put(tombstone, tombstoneValue),
	)
	if hasLeftFamily(rec) {
		ops = append(ops, kv.Del(schema.RebasedKey(rec)))
	}
	ops = append(ops, workspaceOps...)
	ops = append(ops, endLife(rec.ID)...)
	if timersRevision != 0 {
		ops = append(ops, kv.Del(schema.TimersKey(rec.UID)), kv.Del(timers.dueKey(rec.UID)))
	}
	mayHavePacks := rec.Held() || !rec.Head.Root.IsZero()
	if mayHavePacks {
		g := actor.Garbage{Owner: rec.UID, Deleted: rec.Head.Root, DeletedFallbacks: rec.FallbackRoots(), Lent: rec.Lent, Unpin: rec.Origin.Pin}
		if rec.Held() {
			g.Orphans = ownership.FirstOrphan(rec)
		}
		ops = append(ops, putGarbage(g, rec.Revision))
		ops = append(ops, releasePin(rec.Origin, rec.UID)...)
	}
	// Only a rebuild raises the count so high. The fences of this actor's older packs cannot show that it was deleted.
	if rec.Rollbacks >= GenerationSpan {
		ops = append(ops, kv.Put(schema.GoneKey(rec.UID), nil))
	}
	for _, first := range rec.Stranded {
		ops = append(ops, kv.Put(schema.StrandedKey(first), encodeGarbage(actor.Garbage{Owner: rec.UID, Orphans: first})))
	}
	return &pb.TxnRequest{
		Compare: kv.When(kv.Unchanged(key, rec.Revision), kv.Unchanged(schema.TimersKey(rec.UID), timersRevision), sameWorkspace),
		Success: kv.Folded(ops),
		Failure: kv.Do(kv.Get(key), kv.Get(tombstone)),
	}, nil
}

// CrashOutput returns the end of the output of the actor's last guest that crashed, encrypted.
// It returns nil if there is none, or if another actor's has taken its slot.
func (as Actors) CrashOutput(ctx context.Context, rec actor.Record) ([]byte, error) {
	resp, err := as.r.Read(ctx, kv.Get(schema.CrashOutputKey(rec)))
	if err != nil {
		return nil, err
	}
	return kv.One(resp, 0).GetValue(), nil
}
