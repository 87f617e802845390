package registry

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// expiryTimer names the runtime's timer that deletes an actor at its expiry.
const expiryTimer = "expiry"

// Labels has the calls for the labels and the expiry of actors.
type Labels struct{ r *Registry }

// Labels returns the calls for labels.
func (r *Registry) Labels() Labels { return Labels{r} }

func labellingKey(id actor.ID) string { return schema.LabellingPrefix + string(id) }

// labelledWith returns the prefix of the index's keys for one label.
func labelledWith(key, value string) string {
	sum := sha256.Sum256([]byte(key + "=" + value))
	return schema.LabelledPrefix + string(sum[:12])
}

func decodeLabelling(row *mvccpb.KeyValue) (actor.Labelling, error) {
	if row == nil {
		return actor.Labelling{}, nil
	}
	return kv.DecodeJSON[actor.Labelling](row)
}

// relabel returns the writes that take an actor's labelling, and the indexes, from old to next.
func relabel(id actor.ID, old, next actor.Labelling) (ops []*pb.RequestOp) {
	for key, value := range old.Labels {
		if kept, ok := next.Labels[key]; !ok || kept != value {
			ops = append(ops, kv.Del(labelledWith(key, value)+string(id)))
		}
	}
	for key, value := range next.Labels {
		ops = append(ops, kv.Put(labelledWith(key, value)+string(id), nil))
	}
	if !next.Expires.IsZero() {
		ops = append(ops, kv.Put(schema.ExpiringPrefix+string(id), nil))
	} else if !old.Expires.IsZero() {
		ops = append(ops, kv.Del(schema.ExpiringPrefix+string(id)))
	}
	return ops
}

// AnyExpiry reports whether any actor has an expiry, and so needs the service clock.
func (ls Labels) AnyExpiry(ctx context.Context) (bool, error) {
	kvs, _, err := ls.r.Peek(ctx, schema.Prefixed(schema.ExpiringPrefix), 1)
	return len(kvs) > 0, err
}

// expireAt gives a set the timer for an expiry, or takes it out if at is zero.
func (ls Labels) expireAt(ctx context.Context, set *timerSet, at time.Time) error {
	set.remove(runtimeTimerNamed(expiryTimer))
	if at.IsZero() {
		return nil
	}
	// The service clock keeps a node whose own clock is fast from deleting the actor early.
	served, err := ls.r.ServiceClock().Now(ctx)
	set.add(actor.Timer{Name: expiryTimer, At: at, Do: actor.DoDelete, NotBefore: served + time.Until(at), Nonce: rand.Text()})
	return err
}

// firstLabels returns the writes that give a new actor its labelling.
func (ls Labels) firstLabels(ctx context.Context, rec actor.Record, l actor.Labelling) ([]*pb.RequestOp, error) {
	if l.IsZero() {
		return nil, nil
	}
	ops := append(relabel(rec.ID, actor.Labelling{}, l), kv.Put(labellingKey(rec.ID), kv.EncodeJSON(l)))
	if l.Expires.IsZero() {
		return ops, nil
	}
	timers := timerSet{ID: rec.ID}
	err := ls.expireAt(ctx, &timers, l.Expires)
	return append(ops, timers.writes(rec.UID, "")...), err
}

// Change stores what change makes of an actor's labelling. It neither wakes the actor nor changes its record.
// change may be called several times, and may be given its own result. Once Change has returned, an earlier expiry deletes nothing.
func (ls Labels) Change(ctx context.Context, rec actor.Record, change func(*actor.Labelling)) error {
	accounts, err := ls.r.Tenants().Owning(ctx, rec.ID)
	if err != nil {
		return err
	}
	key := labellingKey(rec.ID)
	reads := kv.Do(kv.Get(schema.UserKey(rec.UID)), kv.Get(key), kv.Get(schema.TimersKey(rec.UID)))
	for {
		resp, err := ls.r.Read(ctx, reads...)
		if err != nil {
			return err
		}
		if kv.One(resp, 0) == nil {
			return noActor(rec.ID)
		}
		next, ops, err := ls.planChange(ctx, rec, kv.One(resp, 1), kv.One(resp, 2), change)
		if err != nil || len(ops) == 0 {
			return cmp.Or(err, ls.r.AwaitRecorded(ctx, 0))
		}
		// The key stays even when it is empty, so that no late copy can find it absent again.
		resp, err = ls.r.writeForCall(ctx, schema.DeletionKey(rec.ID), &pb.TxnRequest{
			Compare: kv.When(
				kv.Present(schema.UserKey(rec.UID)),
				kv.Unchanged(key, kv.One(resp, 1).GetModRevision()),
				kv.Unchanged(schema.TimersKey(rec.UID), kv.One(resp, 2).GetModRevision()),
			),
			Success: append(ops, accounts.announce(actor.EventUpdated, rec, next)...),
		})
		if err != nil {
			return err
		}
		if resp.Succeeded {
			return ls.r.AwaitRecorded(ctx, resp.Header.Revision)
		}
	}
}

// CheckChange returns the error with which Change would be refused now, and changes nothing.
func (ls Labels) CheckChange(ctx context.Context, rec actor.Record, change func(*actor.Labelling)) error {
	resp, err := ls.r.Read(ctx, kv.Get(labellingKey(rec.ID)), kv.Get(schema.TimersKey(rec.UID)))
	if err == nil {
		_, _, err = ls.planChange(ctx, rec, kv.One(resp, 0), kv.One(resp, 1), change)
	}
	return err
}

// CheckLastsUntil returns Conflict if an actor will be deleted as an E2B sandbox before an expiry, which is zero for never.
func (ls Labels) CheckLastsUntil(ctx context.Context, rec actor.Record, expiry time.Time) error {
	set, _, err := ls.r.readTimers(ctx, rec.UID)
	for _, t := range set.Timers {
		if t.Do == actor.DoDelete && t.Name != expiryTimer && (expiry.IsZero() || t.At.Before(expiry)) {
			return actor.Errorf(actor.Conflict, "actor %q is an E2B sandbox, which its %s deletes at %s, and no expiry puts that off: "+
				"change that through E2B's API, as with setTimeout", rec.ID, t.Name, t.At.UTC().Format(time.RFC3339))
		}
	}
	return err
}

// planChange returns the labelling after a change, and the writes for it, given the stored labelling and timers.
func (ls Labels) planChange(ctx context.Context, rec actor.Record, stored, storedTimers *mvccpb.KeyValue,
	change func(*actor.Labelling)) (next actor.Labelling, ops []*pb.RequestOp, _ error) {
	old, err := decodeLabelling(stored)
	if err != nil {
		return next, nil, err
	}
	next = actor.Labelling{Labels: map[string]string{}, Expires: old.Expires}
	maps.Copy(next.Labels, old.Labels)
	change(&next)
	timers, err := decodeTimers(rec.ID, storedTimers)
	if err != nil {
		return next, nil, err
	}
	// A rebuild that accepts a loss takes an expiry away, but leaves its timer.
	isLeftOver := next.Expires.IsZero() && slices.ContainsFunc(timers.Timers, runtimeTimerNamed(expiryTimer))
	if err := actor.CheckLabels(next.Labels); err != nil || bytes.Equal(kv.EncodeJSON(next), kv.EncodeJSON(old)) && !isLeftOver {
		return next, nil, err
	}
	if err := ls.r.CheckRoom(); err != nil && !old.Has(next.Labels) { // An expiry can be put off even in a full registry.
		return next, nil, err
	}
	ops = append(relabel(rec.ID, old, next), kv.Put(labellingKey(rec.ID), kv.EncodeJSON(next)))
	if next.Expires.Equal(old.Expires) && !isLeftOver {
		return next, ops, nil
	}
	oldDueKey := timers.dueKey(rec.UID)
	err = ls.expireAt(ctx, &timers, next.Expires)
	return next, append(ops, timers.writes(rec.UID, oldDueKey)...), err
}

// Of returns the labelling of those of some actors that have one.
func (ls Labels) Of(ctx context.Context, recs ...actor.Record) (map[actor.ID]actor.Labelling, error) {
	var keys []string
	for _, rec := range recs {
		keys = append(keys, labellingKey(rec.ID))
	}
	kvs, err := ls.r.readKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	found := map[actor.ID]actor.Labelling{}
	for _, row := range kvs {
		if found[actor.ID(row.Key[len(schema.LabellingPrefix):])], err = decodeLabelling(row); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// List is Registry.List for the actors that have a label, and whose ids have a prefix. It costs the same however many others there are.
// next is where to go on, or is empty at the end.
func (ls Labels) List(ctx context.Context, key, value, prefix string, after actor.ID,
	limit int) (recs []actor.Record, next actor.ID, err error) {
	index := labelledWith(key, value)
	rest := schema.Prefixed(index + prefix)
	rest.From = max(rest.From, rest.Beyond(index+string(after)).From)
	if rest.From >= rest.To {
		return nil, "", nil
	}
	entries, more, err := ls.r.Page(ctx, rest, limit)
	if err != nil {
		return nil, "", err
	}
	size := 0
	for some := range slices.Chunk(entries, kv.MaxBatch) {
		if size > kv.PageBytes { // Large records make a short page.
			return recs, next, nil
		}
		var keys []string
		for _, entry := range some {
			next = actor.ID(entry.Key[len(index):])
			keys = append(keys, schema.RecordKey(next))
		}
		kvs, err := ls.r.readKeys(ctx, keys)
		if err != nil {
			return nil, "", err
		}
		for _, row := range kvs {
			rec, err := decodeRecord(row)
			if err != nil {
				return nil, "", err
			}
			recs = append(recs, rec)
			size += len(row.Value)
		}
	}
	if !more {
		next = ""
	}
	return recs, next, nil
}

// withFarewell adds to the transaction that deletes an actor: its labels go, its tenant loses it, and its webhooks are told why.
func (r *Registry) withFarewell(ctx context.Context, txn *pb.TxnRequest, accounts Accounts, rec actor.Record, why actor.EventType) error {
	key := labellingKey(rec.ID)
	resp, err := r.Read(ctx, kv.Get(key))
	if err != nil {
		return err
	}
	l, err := decodeLabelling(kv.One(resp, 0))
	ops := append(relabel(rec.ID, l, actor.Labelling{}), kv.Del(key))
	ops = slices.Concat(ops, accounts.Of(rec.ID).departure(rec), accounts.announce(why, rec, l))
	txn.Compare = append(txn.Compare, kv.Unchanged(key, kv.One(resp, 0).GetModRevision()))
	txn.Success = append(txn.Success, kv.Folded(ops)...)
	return err
}
