package registry

import (
	"bytes"
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// timerSet is all of one actor's timers, which are stored under one key. A second key,
// in an index, says when the first of them is due. An actor that has no timers has neither key.
type timerSet struct {
	ID     actor.ID
	Timers []actor.Timer
	// Claimed is until when a node is firing one of the timers. If that node dies, another takes over then.
	Claimed time.Time `json:",omitzero"`
}

// decodeTimers returns an empty set for the actor id if kv is nil.
func decodeTimers(id actor.ID, row *mvccpb.KeyValue) (timerSet, error) {
	if row == nil {
		return timerSet{ID: id}, nil
	}
	return kv.DecodeJSON[timerSet](row)
}

// dueKey returns the set's key in the index, or "" if the set is empty.
func (s timerSet) dueKey(uid actor.UID) string {
	if len(s.Timers) == 0 {
		return ""
	}
	first := dueTime(slices.MinFunc(s.Timers, func(a, b actor.Timer) int { return dueTime(a).Compare(dueTime(b)) }))
	if s.Claimed.After(first) {
		first = s.Claimed
	}
	share := int(uid[0]) % TimerShares
	return dueAt(share, first) + string(uid[:])
}

// dueTime returns when t is to be fired. For a suspended timer, that is a time which never comes.
func dueTime(t actor.Timer) time.Time {
	if t.Suspended {
		return t.At.AddDate(1000, 0, 0)
	}
	if t.Claimed.After(t.At) {
		return t.Claimed
	}
	return t.At
}

// dueAt returns the prefix of the index's keys for one share and one millisecond.
func dueAt(share int, t time.Time) string {
	return schema.DuePrefix + string([]byte{byte(share)}) + schema.BigEndian(uint64(max(t.UnixMilli(), 0)))
}

func (s *timerSet) add(t actor.Timer) {
	if !slices.ContainsFunc(s.Timers, sameNonce(t)) {
		s.Timers = append(s.Timers, t)
	}
}

func (s *timerSet) remove(which func(actor.Timer) bool) {
	s.Timers = slices.DeleteFunc(s.Timers, which)
}

// nextToFire chooses one of the timers that are due, or returns the zero Timer. The runtime's own
// go first, so that a guest cannot put them off. Of the guest's timers, the earliest goes first.
func (s timerSet) nextToFire(now time.Time) actor.Timer {
	var chosen actor.Timer
	for _, t := range s.Timers {
		if dueTime(t).After(now) {
			continue
		}
		beatsChosen := !setByGuest(t) || setByGuest(chosen) && t.At.Before(chosen.At)
		if chosen.Nonce == "" || beatsChosen {
			chosen = t
		}
	}
	return chosen
}

// writes returns the operations that store the set, and move it in the index from oldDueKey, which may be empty.
func (s timerSet) writes(uid actor.UID, oldDueKey string) []*pb.RequestOp {
	var ops []*pb.RequestOp
	dueKey := s.dueKey(uid)
	if dueKey == "" {
		ops = kv.Do(kv.Del(schema.TimersKey(uid)), kv.Put(schema.LastTimerKey(s.ID), nil))
	} else {
		ops = kv.Do(kv.Put(schema.TimersKey(uid), kv.EncodeJSON(s)), kv.Put(dueKey, []byte(s.ID)))
	}
	if oldDueKey != "" && oldDueKey != dueKey {
		ops = append(ops, kv.Del(oldDueKey))
	}
	return ops
}

func byTime(a, b actor.Timer) int { return a.At.Compare(b.At) }

// setByGuest tells a guest's timer, which has the seq of the request that asked for it, from one of the runtime's own.
func setByGuest(t actor.Timer) bool { return t.Seq != 0 }

func sameNonce(t actor.Timer) func(actor.Timer) bool {
	return func(other actor.Timer) bool { return other.Nonce == t.Nonce }
}

func runtimeTimerNamed(name string) func(actor.Timer) bool {
	return func(t actor.Timer) bool { return !setByGuest(t) && t.Name == name }
}

// readTimers returns an actor's timers, and the revision of their last change. That is 0 if the actor has none.
func (r *Registry) readTimers(ctx context.Context, uid actor.UID) (set timerSet, revision int64, err error) {
	resp, err := r.Read(ctx, kv.Get(schema.TimersKey(uid)))
	if err != nil || kv.One(resp, 0) == nil {
		return timerSet{}, 0, err
	}
	set, err = kv.DecodeJSON[timerSet](kv.One(resp, 0))
	return set, kv.One(resp, 0).ModRevision, err
}

// fencing says whether a change of timers needs the caller's incarnation to be the actor's current one.
type fencing bool

const (
	anyIncarnation  fencing = false
	sameIncarnation fencing = true
)

// changeTimers calls change until its outcome is stored. An earlier copy of the write may
// have been stored already, so change must not mind being given its own result.
func (r *Registry) changeTimers(ctx context.Context, rec actor.Record, fenced fencing, change func(*timerSet) error) error {
	key := schema.TimersKey(rec.UID)
	tombstone := schema.LastTimerKey(rec.ID)
	reads := kv.Do(kv.Get(schema.RecordKey(rec.ID)), kv.Get(key), kv.Get(tombstone))
	resp, err := r.Read(ctx, reads...)
	if err != nil {
		return err
	}
	for hasLost := false; ; hasLost = true {
		var current actor.Record
		if row := kv.One(resp, 0); row != nil {
			if current, err = decodeRecord(row); err != nil {
				return err
			}
		}
		if fenced == sameIncarnation && (current.UID != rec.UID || current.Fence != rec.Fence) {
			return actor.ErrFenced
		}
		if current.UID != rec.UID {
			return noActor(rec.ID)
		}

		stored := kv.One(resp, 1)
		set, err := decodeTimers(rec.ID, stored)
		if err != nil {
			return err
		}
		oldDueKey := set.dueKey(rec.UID)
		if err := change(&set); err != nil {
			return err
		}
		stillEmpty := stored == nil && len(set.Timers) == 0
		if stillEmpty || bytes.Equal(stored.GetValue(), kv.EncodeJSON(set)) {
			return nil
		}

		txn := &pb.TxnRequest{
			Compare: kv.When(kv.Unchanged(key, stored.GetModRevision()), kv.Present(schema.UserKey(rec.UID))),
			Success: set.writes(rec.UID, oldDueKey),
			Failure: reads,
		}
		if stored == nil {
			// Without the tombstone, a late copy could bring back a timer that has been cancelled.
			txn.Compare = append(txn.Compare, kv.Unchanged(tombstone, kv.One(resp, 2).GetModRevision()))
		}
		if fenced == sameIncarnation {
			if hasLost {
				withPrecedence(txn, rec.UID, slices.Clone(txn.Compare)...)
			}
			txn.Compare = append(txn.Compare, kv.Unchanged(schema.RecordKey(rec.ID), current.Revision))
		}
		resp, err = r.writeForCall(ctx, schema.DeletionKey(rec.ID), txn)
		if err != nil || resp.Succeeded {
			return err
		}
	}
}

func (r *Registry) removeTimers(ctx context.Context, rec actor.Record, which func(actor.Timer) bool) error {
	return r.changeTimers(ctx, rec, anyIncarnation, func(set *timerSet) error {
		set.remove(which)
		return nil
	})
}
