package registry

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A guest's timers are part of its state, but are in no checkpoint. So a snapshot, an export and a fallback each keep
// those that their checkpoint remembers.

// undoneBy returns the test of whether a timer was set by one of the lost requests, and so is remembered by no checkpoint.
func undoneBy(lost []actor.SeqRange) func(actor.Timer) bool {
	return func(t actor.Timer) bool { return setByGuest(t) && !t.AtCut && actor.Among(t.Seq, lost) }
}

// forgottenBy returns the test of whether a timer was set by a request that rec has lost, or replaced by one that its head holds.
func (r *Registry) forgottenBy(ctx context.Context, rec actor.Record) (func(actor.Timer) bool, error) {
	lost, err := r.Actors().Lost(ctx, rec)
	notHeld := slices.Concat(lost, rec.Open)
	for _, restore := range rec.Restores {
		notHeld = append(notHeld, actor.SeqRange{First: restore.LastSeq + 1, Last: restore.NextSeq - 1})
	}
	return func(t actor.Timer) bool {
		replaced := t.ReplacedBy != 0 && t.ReplacedBy <= rec.Settled && t.ReplacedIn <= rec.Head.Epoch
		return replaced && !actor.Among(t.ReplacedBy, notHeld) || undoneBy(lost)(t)
	}, err
}

// asRemembered returns all that a checkpoint's guest knows of a timer.
func asRemembered(t actor.Timer) actor.Timer {
	return actor.Timer{Name: t.Name, At: t.At, Do: actor.DoCall, Seq: t.Seq, Epoch: t.Epoch, AtCut: t.AtCut}
}

// withoutEpochs returns timers for another actor, whose epochs begin again. Its first checkpoint has them all.
func withoutEpochs(timers []actor.Timer) []actor.Timer {
	timers = slices.Clone(timers)
	for i := range timers {
		timers[i].Epoch = 0
	}
	return timers
}

// timersSetInHead returns the timers that rec's head has set and not replaced. The registry has them all until the next commit.
// The head may have served some, since a timer is removed only some time after the commit that holds its call.
func (r *Registry) timersSetInHead(ctx context.Context, rec actor.Record) ([]actor.Timer, error) {
	live, err := r.Timers().ListLive(ctx, rec)
	return slices.DeleteFunc(live, func(t actor.Timer) bool { return !setByGuest(t) || t.Epoch > rec.Head.Epoch }), err
}

// timersOfHead returns the timers that rec's head remembers. The result is never nil.
func (fk Forks) timersOfHead(ctx context.Context, rec actor.Record) ([]actor.Timer, error) {
	timers, err := fk.r.timersSetInHead(ctx, rec)
	if err == nil && fk.Unserved != nil {
		timers, err = fk.Unserved(ctx, rec, timers)
	}
	remembered := []actor.Timer{}
	for _, t := range timers {
		remembered = append(remembered, asRemembered(t))
	}
	return remembered, err
}

// ServedByFallback returns those of a fallback's timers whose calls it holds.
//
// Preconditions: fk.Unserved != nil.
func (fk Forks) ServedByFallback(ctx context.Context, rec actor.Record, fallback actor.Rewind) ([]actor.Timer, error) {
	resp, err := fk.r.Read(ctx, kv.Get(schema.FallbackTimersKey(rec.UID)))
	if err != nil {
		return nil, err
	}
	kept, err := decodeFallbackTimers(kv.One(resp, 0))
	if err != nil {
		return nil, err
	}
	rec.Head = actor.Head(fallback)
	unserved, err := fk.Unserved(ctx, rec, kept[fallback.Epoch])
	return slices.DeleteFunc(slices.Clone(kept[fallback.Epoch]), among(unserved)), err
}

// replaceGuestTimers gives the guest some timers, and no others. Their calls get new ids.
func (s *timerSet) replaceGuestTimers(remembered []actor.Timer) {
	s.remove(setByGuest)
	for _, t := range remembered {
		t = asRemembered(t)
		t.Nonce = rand.Text()
		s.add(t)
	}
}

// fallbackTimers has the timers of each of an actor's fallbacks that remembers any, by the number of the checkpoint.
// A commit cannot wait for the store, so they include those that the fallback has served. A rewind finds these by their calls' ids.
type fallbackTimers map[actor.Epoch][]actor.Timer

func decodeFallbackTimers(row *mvccpb.KeyValue) (fallbackTimers, error) {
	if row == nil {
		return fallbackTimers{}, nil
	}
	return kv.DecodeJSON[fallbackTimers](row)
}

// withNewFallback adds the timers of a step's new fallback to its transaction.
func (r *Registry) withNewFallback(ctx context.Context, txn *pb.TxnRequest, s ownership.Step) error {
	key := schema.FallbackTimersKey(s.Record.UID)
	resp, err := r.Read(ctx, kv.Get(key))
	if err != nil {
		return err
	}
	kept, err := decodeFallbackTimers(kv.One(resp, 0))
	if err != nil {
		return err
	}
	kept[s.NewFallback.Head.Epoch], err = r.timersSetInHead(ctx, *s.NewFallback)
	if actor.CodeOf(err) == actor.NotFound {
		return actor.ErrDeleted
	}
	maps.DeleteFunc(kept, func(checkpoint actor.Epoch, timers []actor.Timer) bool {
		return len(timers) == 0 || !slices.Contains(s.Record.FallbackNumbers(), checkpoint)
	})
	op := kv.Del(key)
	if len(kept) > 0 {
		op = kv.Put(key, kv.EncodeJSON(kept))
	}
	txn.Success = append(txn.Success, op)
	return err
}
