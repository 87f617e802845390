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
)

// A guest's timers are part of its state, but are in no checkpoint. So a snapshot, an export and a fallback each keep
// those that their checkpoint remembers.

func isAmong(seq actor.Seq, ranges []actor.SeqRange) bool {
	return slices.ContainsFunc(ranges, func(r actor.SeqRange) bool { return r.First <= seq && seq <= r.Last })
}

// undoneBy returns the test of whether a timer was set by one of the lost requests, and so is remembered by no checkpoint.
func undoneBy(lost []actor.SeqRange) func(actor.Timer) bool {
	return func(t actor.Timer) bool { return setByGuest(t) && !t.AtCut && isAmong(t.Seq, lost) }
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
		return replaced && !isAmong(t.ReplacedBy, notHeld) || undoneBy(lost)(t)
	}, err
}

// timersOfHead returns the timers that rec's head remembers. The registry has them all until the next commit. The result is never nil.
func (fk Forks) timersOfHead(ctx context.Context, rec actor.Record) ([]actor.Timer, error) {
	live, err := fk.r.Timers().ListLive(ctx, rec)
	if err == nil && fk.Unserved != nil { // A timer is removed only some time after the commit that holds its call.
		live, err = fk.Unserved(ctx, rec, live)
	}
	remembered := []actor.Timer{}
	for _, t := range live {
		if setByGuest(t) && t.Epoch <= rec.Head.Epoch {
			remembered = append(remembered, actor.Timer{Name: t.Name, At: t.At, Do: actor.DoCall, Seq: t.Seq, AtCut: t.AtCut})
		}
	}
	return remembered, err
}

// replaceGuestTimers gives the guest the timers from timersOfHead, and no others. Their calls get new ids.
func (s *timerSet) replaceGuestTimers(remembered []actor.Timer) {
	s.remove(setByGuest)
	for _, t := range remembered {
		s.add(actor.Timer{Name: t.Name, At: t.At, Do: actor.DoCall, Seq: t.Seq, AtCut: t.AtCut, Nonce: rand.Text()})
	}
}

// fallbackTimers has the timers of each of an actor's fallbacks that remembers any, by the number of the checkpoint.
type fallbackTimers map[actor.Epoch][]actor.Timer

func decodeFallbackTimers(kv *mvccpb.KeyValue) (fallbackTimers, error) {
	if kv == nil {
		return fallbackTimers{}, nil
	}
	return decodeJSON[fallbackTimers](kv)
}

// withNewFallback adds the timers of a step's new fallback to its transaction.
func (r *Registry) withNewFallback(ctx context.Context, txn *pb.TxnRequest, s ownership.Step) error {
	key := fallbackTimersKey(s.Record.UID)
	resp, err := r.read(ctx, get(key))
	if err != nil {
		return err
	}
	kept, err := decodeFallbackTimers(one(resp, 0))
	if err != nil {
		return err
	}
	kept[s.NewFallback.Head.Epoch], err = r.Forks().timersOfHead(ctx, *s.NewFallback)
	if actor.CodeOf(err) == actor.NotFound {
		return actor.ErrDeleted
	}
	maps.DeleteFunc(kept, func(checkpoint actor.Epoch, timers []actor.Timer) bool {
		return len(timers) == 0 || !slices.Contains(s.Record.FallbackNumbers(), checkpoint)
	})
	op := del(key)
	if len(kept) > 0 {
		op = put(key, encodeJSON(kept))
	}
	txn.Success = append(txn.Success, op)
	return err
}
