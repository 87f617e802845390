package registry

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// ErrInUse means that garbage must stay for now, because a rewind, an export or a backup may be using it.
var ErrInUse = errors.New("a rewind, an export or a backup may be using these packs")

// rewindMayWait is how long a rewind has to reach a node. A wrong clock can only make a rewind fail. It is a judgement.
const rewindMayWait = time.Hour

// A passingHolder holds a pin only for one call. Its key has this as its value, where that of a fork or a snapshot has nothing.
// The call removes the key. If its router dies first, Unpin does, once the call can no longer be under way.
// A rewind to another template keeps that in the same way, and the template's deletion removes that key.
type passingHolder struct {
	// A rewind of Actor can be committed only while that has so many Rollbacks.
	Actor     actor.UID
	Rollbacks uint64
	// Until is when a rewind that has not begun may be given up. Releases before format 8 left it zero.
	Until time.Time `json:",omitzero"`
	// ListsTimers is set if the snapshot has Template.Timers. Reboot.Timers does not show that, since an empty list reaches a node as nil.
	ListsTimers bool `json:",omitzero"`
	// Export, if it is set instead, lasts while the exportKey of that name is renewed.
	Export actor.UID `json:",omitzero"`
}

// dismissIfOver removes the key of a passingHolder, or else returns ErrInUse.
func (fk Forks) dismissIfOver(ctx context.Context, row *mvccpb.KeyValue) error {
	h, err := kv.DecodeJSON[passingHolder](row)
	if err != nil {
		return err
	}
	if h.Export != (actor.UID{}) {
		return fk.r.Exports().dismissIfOver(ctx, h.Export, string(row.Key))
	}
	o, err := fk.r.Garbage().Owner(ctx, h.Actor)
	if err != nil {
		return err
	}
	if o.Actor != nil && o.Actor.Rollbacks == h.Rollbacks && (o.Actor.Held() || time.Now().Before(h.Until)) {
		return ErrInUse
	}
	_, err = fk.r.Run(ctx, kv.Del(string(row.Key)))
	return err
}

// HasRebooted reports whether a reboot or a rewind with a key has happened. If it reports false, none had as of rec.
// The error is KeyReused if another one has had the same request id.
func (as Actors) HasRebooted(ctx context.Context, rec actor.Record, key uint64) (bool, error) {
	if rec.LastReboot == 0 || rec.LastReboot == key {
		return rec.LastReboot == key, nil
	}
	first, last := actor.RebootKeysLike(key)
	sameID := schema.Span{From: schema.RebootedKey(rec.UID, first), To: schema.RebootedKey(rec.UID, last) + "\x00"}
	resp, err := as.r.Read(ctx, kv.GetSpan(sameID))
	if err != nil {
		return false, err
	}
	for _, kept := range kv.All(resp, 0) {
		if string(kept.Key) == schema.RebootedKey(rec.UID, key) {
			// A repeat is answered from rec, which must therefore be no older than the reboot.
			return string(kept.Value) <= schema.BigEndian(rec.Rollbacks), nil
		}
	}
	if len(kv.All(resp, 0)) > 0 || first <= rec.LastReboot && rec.LastReboot <= last {
		return false, actor.Errorf(actor.KeyReused, "this Idempotency-Key has been used for another reboot or rewind of the actor: use a new one")
	}
	return false, nil
}

// RollbackMark is how far an actor's rollbacks had come at some moment.
type RollbackMark struct {
	count       uint64
	hasRebooted bool
}

// MarkRollbacks returns the mark of a record.
func MarkRollbacks(rec actor.Record) RollbackMark {
	return RollbackMark{rec.Rollbacks, rec.LastReboot != 0}
}

// RolledBackUnasked reports whether an actor has had a rollback between a mark and rec that was no reboot, rebase or rewind.
func (as Actors) RolledBackUnasked(ctx context.Context, since RollbackMark, rec actor.Record) (bool, error) {
	if rec.Rollbacks <= since.count {
		return false, nil
	}
	resp, err := as.r.Read(ctx, kv.GetSpan(schema.RebootsOf(rec.UID)))
	if err != nil {
		return false, err
	}
	// Each reboot but an actor's first files the key of the one before it, with its own count of rollbacks.
	var asked uint64
	if !since.hasRebooted && rec.LastReboot != 0 {
		asked++
	}
	for _, kept := range kv.All(resp, 0) {
		if count := string(kept.Value); schema.BigEndian(since.count) < count && count <= schema.BigEndian(rec.Rollbacks) {
			asked++
		}
	}
	return rec.Rollbacks > since.count+asked, nil
}

// PlanRewind returns the rewind to one of an actor's snapshots, with no key. Its checkpoint is kept, even if the snapshot is deleted,
// until release is called or the actor's count of rollbacks changes. So the rewind must expect rec.Rollbacks.
// Any other template that it needs cannot be deleted meanwhile, since the guest is killed before the commit.
func (fk Forks) PlanRewind(ctx context.Context, rec actor.Record,
	snapshot string) (to actor.Reboot, release func(context.Context), _ error) {
	for {
		t, revision, err := fk.r.Templates().template(ctx, snapshot)
		if err == nil {
			t, err = fk.r.Templates().StartOf(ctx, rec, t)
		}
		if err == nil {
			err = fk.checkRewind(ctx, rec, t)
		}
		if err == nil {
			to.Onto, err = fk.r.Templates().ontoForRewind(ctx, rec, t)
		}
		if err == nil {
			to.Inherited, err = fk.inheritedAgain(ctx, rec, t)
		}
		if err != nil {
			return to, nil, err
		}
		key := schema.HolderKey(t.Origin.Pin, schema.NewTemplateUID())
		holder := passingHolder{Actor: rec.UID, Rollbacks: rec.Rollbacks, Until: time.Now().Add(rewindMayWait), ListsTimers: t.Timers != nil}
		txn := &pb.TxnRequest{
			Compare: kv.When(kv.Unchanged(schema.TemplatePrefix+snapshot, revision)),
			Success: kv.Do(kv.Put(key, kv.EncodeJSON(holder))),
		}
		undo := kv.Do(kv.Del(key))
		if !to.Onto.IsZero() {
			txn.Compare = append(txn.Compare, kv.Present(schema.OwnerKey(to.Onto.UID)))
			txn.Success = append(txn.Success, kv.Put(templateHoldKey(to.Onto, key), kv.EncodeJSON(holder)))
			undo = append(undo, kv.Del(templateHoldKey(to.Onto, key)))
		}
		resp, err := fk.r.Txn(ctx, txn)
		if err != nil {
			return to, nil, err
		}
		if resp.Succeeded {
			to.Hold = []byte(key)
			to.Timers = t.Timers
			to.Split = t.Split
			to.Rewind = actor.Rewind{Epoch: t.Origin.Checkpoint, Root: t.Root, Build: t.Build, Lasting: t.Lasting}
			return to, func(ctx context.Context) { _, _ = fk.r.Run(ctx, undo...) }, nil // If that fails, see passingHolder.
		}
	}
}

// templateHoldKey returns the key by which a rewind keeps the template that it needs. hold is its key for the snapshot's checkpoint.
func templateHoldKey(onto actor.Onto, hold string) string {
	return schema.RewindsOnto(onto.UID).From + hold
}

func (fk Forks) checkRewind(ctx context.Context, rec actor.Record, snapshot actor.Template) error {
	if snapshot.Origin.Source != rec.UID {
		return actor.Errorf(actor.Conflict, "%q is no snapshot of actor %q: create a new actor from it instead", snapshot.Name, rec.ID)
	}
	own, err := fk.r.Templates().Of(ctx, rec)
	if err != nil {
		return err
	}
	if schema.FamilyOf(cmp.Or(snapshot.OfTemplateUID, rec.UID)) != schema.FamilyOf(own.UID) {
		own = snapshot // The rewind changes the template too.
	}
	if memory := rec.Spec(own).Memory; memory < snapshot.Memory && actor.CheckLasting(snapshot.Lasting, memory) != nil {
		return actor.Errorf(actor.Conflict, "snapshot %q has %d MiB in /dev/shm and the like, which is over half of the actor's memory: "+
			"raise that first", snapshot.Name, snapshot.Lasting>>20)
	}
	return nil
}

// withRewind adds to the transaction of a rewind's step all that changes outside the record.
func (r *Registry) withRewind(ctx context.Context, txn *pb.TxnRequest, s ownership.Step, accounts Accounts) error {
	var holder passingHolder
	if hold := string(s.Rewind.Hold); hold != "" {
		resp, err := r.Read(ctx, kv.Get(hold))
		if err != nil {
			return err
		}
		if kv.One(resp, 0) == nil {
			return errors.New("the rewind came so late that its snapshot is no longer kept")
		}
		if holder, err = kv.DecodeJSON[passingHolder](kv.One(resp, 0)); err != nil {
			return err
		}
		txn.Compare = append(txn.Compare, kv.Present(hold))
	}
	rec := s.Record
	resp, err := r.Read(ctx, kv.Get(schema.TimersKey(rec.UID)), kv.Get(schema.FallbackTimersKey(rec.UID)), kv.Get(labellingKey(rec.ID)),
		kv.GetSpan(earlierLostPages(s)))
	if err != nil {
		return err
	}
	set, timersErr := decodeTimers(rec.ID, kv.One(resp, 0))
	kept, keptErr := decodeFallbackTimers(kv.One(resp, 1))
	labelling, labelsErr := decodeLabelling(kv.One(resp, 2))
	pages, pagesErr := rewindLostPages(kv.All(resp, 3), s)
	if err := errors.Join(timersErr, keptErr, labelsErr, pagesErr); err != nil {
		return err
	}

	remembered := s.Rewind.Timers
	if s.Rewind.ToFallback {
		remembered = slices.DeleteFunc(kept[s.Rewind.Rewind.Epoch], among(s.Rewind.Timers))
	}
	oldDueKey := set.dueKey(rec.UID)
	if remembered != nil || holder.ListsTimers {
		set.replaceGuestTimers(remembered)
	} else {
		set.remove(undoneBy(rec.Lost))
		set.remove(func(t actor.Timer) bool { return t.Epoch > s.Rewind.Rewind.Epoch })
	}
	if rec.Background && rec.Head.Build != "" { // The processes that come back may have work to do.
		set.setWake(time.Now())
	}
	txn.Compare = append(txn.Compare, kv.Unchanged(schema.TimersKey(rec.UID), kv.One(resp, 0).GetModRevision()))
	ops := slices.Concat(set.writes(rec.UID, oldDueKey), accounts.announce(s.Event, rec, labelling), pages)
	txn.Success = append(txn.Success, kv.Folded(ops)...)
	return nil
}
