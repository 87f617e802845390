package registry

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lease"
)

func noActor(id actor.ID) error {
	return actor.Errorf(actor.NotFound, "there is no actor %q: create it with PUT /v1/actors/%s", id, id)
}

// Create registers an actor. An unknown template is NotFound; an actor that exists with another template is Conflict.
func (r *Registry) Create(ctx context.Context, id actor.ID, template string) (rec actor.Record, created bool, err error) {
	return r.CreateWithLimits(ctx, id, template, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil })
}

// CreateWithLimits is Create for an actor that has limits of its own. It leaves those of an actor that exists as they are.
func (r *Registry) CreateWithLimits(ctx context.Context, id actor.ID, template string,
	limits func(actor.Template) (actor.Limits, error)) (rec actor.Record, created bool, err error) {
	return r.create(ctx, id, template, func(t actor.Template, rec *actor.Record) (_ []*pb.RequestOp, err error) {
		rec.Limits, err = limits(t)
		return nil, err
	})
}

// An addition returns what else is written with a new actor. It may also add to the actor's record.
type addition func(actor.Template, *actor.Record) ([]*pb.RequestOp, error)

// create also writes, in the same step, what with returns for the new actor.
func (r *Registry) create(ctx context.Context, id actor.ID, template string, with addition) (rec actor.Record, created bool, err error) {
	rec, created, err = r.register(ctx, id, template, with)
	if err != nil {
		return actor.Record{}, false, err
	}
	return rec, created, r.AwaitRecorded(ctx, rec.Revision)
}

// register is create, without the wait for the store's catalog.
func (r *Registry) register(ctx context.Context, id actor.ID, template string, with addition) (rec actor.Record, created bool, err error) {
	if err := actor.CheckName("actor id", string(id)); err != nil {
		return actor.Record{}, false, err
	}
	key, templateKey, tombstone := recordKey(id), templatePrefix+template, deletionKey(id)
	look := do(get(key), get(templateKey), get(tombstone))
	resp, err := r.read(ctx, look...)
	for err == nil {
		existing, stored, deletion := one(resp, 0), one(resp, 1), one(resp, 2)
		if rec.ID != "" && bytes.HasPrefix(deletion.GetValue(), rec.UID[:]) {
			return rec, true, nil // a copy of our write made it, and it has been deleted already
		}
		if existing != nil {
			found, err := decodeRecord(existing)
			if err == nil && found.Template != template {
				err = actor.Errorf(actor.Conflict, "actor %q exists, with template %q: delete it first, or use another id", id, found.Template)
			}
			return found, err == nil && found.UID == rec.UID, err
		}
		if stored == nil {
			return actor.Record{}, false, noTemplate(template)
		}
		var t actor.Template
		if t, err = decodeTemplate(stored); err != nil {
			break
		}
		rec = actor.Record{ID: id, UID: newActorUID(t.UID), Template: template}
		var more []*pb.RequestOp
		if more, err = with(t, &rec); err != nil {
			break
		}
		resp, err = r.write(ctx, tombstone, &pb.TxnRequest{
			// But for the tombstone, a late copy of this could bring a deleted uid back at fence 0.
			Compare: when(absent(key), unchanged(templateKey, stored.ModRevision), unchanged(tombstone, deletion.GetModRevision())),
			Success: append(more, put(key, encodeRecord(rec, stamp{})), put(userKey(rec.UID), []byte(id))),
			Failure: look,
		})
		if err == nil && resp.Succeeded {
			rec.Revision = resp.Header.Revision
			return rec, true, nil
		}
	}
	return actor.Record{}, false, err
}

// Get returns a record, and whether its holder has a lease, at one revision. If this
// client's own session had no lease at that revision either, Lapsed says so afterwards.
func (r *Registry) Get(ctx context.Context, id actor.ID) (rec actor.Record, alive bool, err error) {
	var own, guess actor.Holder
	s := r.session.Load()
	if s != nil {
		own, guess = s.node.Holder, s.node.Holder
	}
	for {
		resp, err := r.read(ctx, get(recordKey(id)), get(nodeKey(guess)), get(nodeKey(own)))
		if err != nil {
			return actor.Record{}, false, err
		}
		if s != nil && one(resp, 2) == nil {
			s.missingAt(resp.Header.Revision)
		}
		if one(resp, 0) == nil {
			return actor.Record{}, false, noActor(id)
		}
		if rec, err = decodeRecord(one(resp, 0)); err != nil || !rec.Held() {
			return rec, false, err
		}
		if rec.Holder == guess {
			return rec, one(resp, 1) != nil, nil
		}
		guess = rec.Holder
	}
}

// Lost returns every range of requests that crashes had undone, as of rec.
func (r *Registry) Lost(ctx context.Context, rec actor.Record) ([]actor.SeqRange, error) {
	if rec.LostPages == 0 {
		return rec.Lost, nil
	}
	resp, err := r.read(ctx, getSpan(span{lostKey(rec.UID, 0), lostKey(rec.UID, rec.LostPages)}))
	if err != nil {
		return nil, err
	}
	if uint64(len(all(resp, 0))) != rec.LostPages { // they go only with the actor
		return nil, noActor(rec.ID)
	}
	pages, err := decodeAll(all(resp, 0), decodeLost)
	return slices.Concat(append(pages, rec.Lost)...), err
}

// List returns up to limit records whose ids follow after, and whether there are more.
func (r *Registry) List(ctx context.Context, after actor.ID, limit int) (recs []actor.Record, more bool, err error) {
	kvs, more, err := r.page(ctx, prefixed(recordPrefix).beyond(recordKey(after)), max(limit, 0))
	if err != nil {
		return nil, false, err
	}
	recs, err = decodeAll(kvs, decodeRecord)
	return recs, more, err
}

// Delete removes an actor and its ids, leaves its Garbage, and returns its last record.
// The caller must call AwaitRecorded before it tells a client.
func (r *Registry) Delete(ctx context.Context, id actor.ID) (actor.Record, error) {
	return r.deleteIf(ctx, id, func(agenda) error { return nil })
}

// deleteIf deletes nothing if check objects to the actor's timers.
func (r *Registry) deleteIf(ctx context.Context, id actor.ID, check func(agenda) error) (actor.Record, error) {
	key, tombstone := recordKey(id), deletionKey(id)
	resp, err := r.read(ctx, get(key))
	if err != nil {
		return actor.Record{}, err
	}
	if one(resp, 0) == nil {
		return actor.Record{}, noActor(id)
	}
	rec, err := decodeRecord(one(resp, 0))
	if err != nil {
		return actor.Record{}, err
	}
	ours := append(bytes.Clone(rec.UID[:]), rand.Text()...)
	for {
		timers, revision, err := r.agenda(ctx, rec.UID)
		if err = cmp.Or(err, check(timers)); err != nil {
			return actor.Record{}, err
		}
		ops := do(del(key), del(userKey(rec.UID)), delSpan(entriesOf(rec.UID)), delSpan(lostOf(rec.UID)), del(wordsKey(rec)), put(tombstone, ours))
		sameWorkspace, drops, err := r.dropWorkspace(ctx, id)
		if err != nil {
			return actor.Record{}, err
		}
		if ops = append(ops, drops...); revision != 0 {
			ops = append(ops, del(agendaKey(rec.UID)), del(timers.dueKey(rec.UID)))
		}
		if rec.Held() || !rec.Head.Root.IsZero() {
			g := actor.Garbage{Owner: rec.UID, Deleted: rec.Head.Root, Lent: rec.Lent, Unpin: rec.Origin.Pin}
			if rec.Held() {
				g.Orphans = lease.FirstOrphan(rec)
			}
			ops = append(append(ops, putGarbage(g, rec.Revision)), letGo(rec.Origin, rec.UID)...)
		}
		resp, err := r.write(ctx, tombstone, &pb.TxnRequest{
			Compare: when(unchanged(key, rec.Revision), unchanged(agendaKey(rec.UID), revision), sameWorkspace), Success: ops, Failure: do(get(key), get(tombstone)),
		})
		if err != nil || resp.Succeeded {
			return rec, err
		}
		if kv := one(resp, 0); kv != nil {
			now, err := decodeRecord(kv)
			if err != nil {
				return actor.Record{}, err
			}
			if now.UID == rec.UID {
				rec = now
				continue
			}
		}
		// It is gone, and whatever has its id now is not ours to delete.
		if deletion := one(resp, 1).GetValue(); bytes.HasPrefix(deletion, rec.UID[:]) && !bytes.Equal(deletion, ours) {
			return actor.Record{}, noActor(id)
		}
		return rec, nil
	}
}

// CrashOutput returns the latest lease.Step.LastWords of an actor, or nil. Another's may have taken their slot.
func (r *Registry) CrashOutput(ctx context.Context, rec actor.Record) ([]byte, error) {
	resp, err := r.read(ctx, get(wordsKey(rec)))
	if err != nil {
		return nil, err
	}
	return one(resp, 0).GetValue(), nil
}
