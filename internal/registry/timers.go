package registry

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// TimerShares is how many nodes can share the firing of timers.
	TimerShares = 16
	// These bound what one guest can keep in the registry. A timer that is moved stands beside its old self until a checkpoint.
	maxTimers, maxUndropped = 64, 3 * 64
)

// ErrNotDue means that a timer has been fired, claimed or changed by someone else.
var ErrNotDue = errors.New("the timer is no longer due")

// Timers has the calls that list, set and fire actors' timers. guest_timers.go has those that a node makes for a guest.
type Timers struct{ r *Registry }

// Timers returns the calls for timers.
func (r *Registry) Timers() Timers { return Timers{r} }

// agenda is all of an actor's timers. An actor that has none has no agenda.
type agenda struct {
	ID     actor.ID
	Timers []actor.Timer
	// Claimed is until when a node is firing one of them. If that node dies, another takes over then.
	Claimed time.Time `json:",omitzero"`
}

// dueKey is the agenda's place in the index, or "" if it has none.
func (a agenda) dueKey(uid actor.UID) string {
	if len(a.Timers) == 0 {
		return ""
	}
	first := slices.MinFunc(a.Timers, func(a, b actor.Timer) int { return a.At.Compare(b.At) }).At
	if a.Claimed.After(first) {
		first = a.Claimed
	}
	return dueAt(int(uid[0])%TimerShares, first) + string(uid[:])
}

func dueAt(share int, t time.Time) string {
	return duePrefix + string([]byte{byte(share)}) + be64(uint64(max(t.UnixMilli(), 0)))
}

func (a *agenda) remove(which func(actor.Timer) bool) { a.Timers = slices.DeleteFunc(a.Timers, which) }

func (a *agenda) add(t actor.Timer) {
	if !slices.ContainsFunc(a.Timers, same(t)) {
		a.Timers = append(a.Timers, t)
	}
}

func same(t actor.Timer) func(actor.Timer) bool {
	return func(other actor.Timer) bool { return other.Nonce == t.Nonce }
}

func runtimes(name string) func(actor.Timer) bool {
	return func(t actor.Timer) bool { return t.Seq == 0 && t.Name == name }
}

// changeAgenda calls change until its outcome is stored. An earlier copy of the write may have
// been stored already, so change must not mind meeting its own work. If fenced is set, rec's
// incarnation must still be the actor's.
func (r *Registry) changeAgenda(ctx context.Context, rec actor.Record, fenced bool, change func(*agenda) error) error {
	key, tombstone := agendaKey(rec.UID), agendaEndKey(rec.ID)
	look := do(get(recordKey(rec.ID)), get(key), get(tombstone))
	resp, err := r.read(ctx, look...)
	for err == nil {
		var now actor.Record
		if kv := one(resp, 0); kv != nil {
			if now, err = decodeRecord(kv); err != nil {
				return err
			}
		}
		if fenced && (now.UID != rec.UID || now.Fence != rec.Fence) {
			return actor.ErrFenced
		} else if now.UID != rec.UID {
			return noActor(rec.ID)
		}
		a, stored := agenda{ID: rec.ID}, one(resp, 1)
		if stored != nil {
			if a, err = decodeJSON[agenda](stored); err != nil {
				return err
			}
		}
		was := a.dueKey(rec.UID)
		if err := change(&a); err != nil || stored == nil && len(a.Timers) == 0 || bytes.Equal(stored.GetValue(), encodeJSON(a)) {
			return err
		}
		txn := &pb.TxnRequest{Compare: when(unchanged(key, stored.GetModRevision()), present(userKey(rec.UID))),
			Success: a.writes(rec.UID, was), Failure: look}
		if fenced {
			txn.Compare = append(txn.Compare, unchanged(recordKey(rec.ID), now.Revision))
		}
		if stored == nil { // or a late copy could bring back a timer that has been cancelled
			txn.Compare = append(txn.Compare, unchanged(tombstone, one(resp, 2).GetModRevision()))
		}
		if resp, err = r.write(ctx, deletionKey(rec.ID), txn); err == nil && resp.Succeeded {
			break
		}
	}
	return err
}

// writes stores the agenda, and moves it in the index from was.
func (a agenda) writes(uid actor.UID, was string) []*pb.RequestOp {
	due := a.dueKey(uid)
	ops := do(del(agendaKey(uid)), put(agendaEndKey(a.ID), nil))
	if due != "" {
		ops = do(put(agendaKey(uid), encodeJSON(a)), put(due, []byte(a.ID)))
	}
	if was != "" && was != due {
		ops = append(ops, del(was))
	}
	return ops
}

// List returns an actor's timers, the earliest first.
func (ts Timers) List(ctx context.Context, rec actor.Record) ([]actor.Timer, error) {
	a, _, err := ts.r.agenda(ctx, rec.UID)
	slices.SortStableFunc(a.Timers, func(a, b actor.Timer) int { return a.At.Compare(b.At) })
	return a.Timers, err
}

func (r *Registry) agenda(ctx context.Context, uid actor.UID) (a agenda, revision int64, err error) {
	resp, err := r.read(ctx, get(agendaKey(uid)))
	if err == nil && one(resp, 0) != nil {
		revision = one(resp, 0).ModRevision
		a, err = decodeJSON[agenda](one(resp, 0))
	}
	return a, revision, err
}

// Set sets one of the runtime's own timers, in place of any of that name. Once it has
// returned, the old one deletes nothing; a pause or a call that has set out may still arrive.
func (ts Timers) Set(ctx context.Context, rec actor.Record, t actor.Timer) error {
	t.Seq, t.Nonce = 0, rand.Text()
	return ts.r.changeAgenda(ctx, rec, false, func(a *agenda) error {
		a.remove(runtimes(t.Name))
		a.add(t)
		return nil
	})
}

// Cancel removes the runtime's own timer of that name, if there is one.
func (ts Timers) Cancel(ctx context.Context, rec actor.Record, name string) error {
	return ts.r.removeTimers(ctx, rec, runtimes(name))
}

// AddGuestTimers adds timers beside any of their names, while rec's incarnation lasts.
// The error is actor.ErrFenced, TooLarge or ctx's.
func (r *Registry) AddGuestTimers(ctx context.Context, rec actor.Record, timers []actor.Timer) error {
	timers = slices.Clone(timers)
	for i := range timers {
		timers[i].Nonce = rand.Text()
	}
	return r.changeAgenda(ctx, rec, true, func(a *agenda) error {
		for _, t := range timers {
			a.add(t)
		}
		names, count := map[string]bool{}, 0
		for _, t := range a.Timers {
			if t.Seq != 0 {
				names[t.Name], count = true, count+1
			}
		}
		if len(names) > maxTimers {
			return actor.Errorf(actor.TooLarge, "an actor has at most %d timers", maxTimers)
		} else if count > maxUndropped {
			return actor.Errorf(actor.TooLarge, "too many changes to the actor's timers have waited for a checkpoint")
		}
		return nil
	})
}

// RetryGuestTimer replaces the timer whose call had the request id callID with one that fires again soon, under a new id.
// The replacement has a new nonce, so whoever fired the old timer cannot remove it. The error is actor.ErrFenced or ctx's.
func (r *Registry) RetryGuestTimer(ctx context.Context, rec actor.Record, callID string) error {
	nonce := rand.Text()
	return r.changeAgenda(ctx, rec, true, func(a *agenda) error {
		i := slices.IndexFunc(a.Timers, func(t actor.Timer) bool { return t.CallID() == callID })
		if i < 0 { // It has been cancelled, or an earlier copy of this write has replaced it.
			return nil
		}
		t := &a.Timers[i]
		t.At = time.Now().Add(t.RetryDelay())
		t.Nonce = nonce
		t.Failed++
		t.Undone++
		a.Claimed = time.Time{}
		return nil
	})
}

// DropGuestTimers removes the guest's timers of these names that it asked for before request seq.
func (r *Registry) DropGuestTimers(ctx context.Context, rec actor.Record, names []string, seq actor.Seq) error {
	return r.removeTimers(ctx, rec, func(t actor.Timer) bool { return t.Seq != 0 && t.Seq < seq && slices.Contains(names, t.Name) })
}

func (r *Registry) removeTimers(ctx context.Context, rec actor.Record, which func(actor.Timer) bool) error {
	return r.changeAgenda(ctx, rec, false, func(a *agenda) error {
		a.remove(which)
		return nil
	})
}

// Due is an actor that has a timer to be fired.
type Due struct {
	ID  actor.ID
	UID actor.UID
	key string
}

func (d Due) record() actor.Record { return actor.Record{ID: d.ID, UID: d.UID} }

// Due returns, for each of some shares, up to limit actors whose timers are due and unclaimed.
func (ts Timers) Due(ctx context.Context, shares []int, now time.Time, limit int) ([]Due, error) {
	due := make([][]Due, len(shares))
	var looking errgroup.Group
	for i, share := range shares {
		looking.Go(func() error {
			kvs, _, err := ts.r.page(ctx, span{dueAt(share, time.Time{}), dueAt(share, now)}, limit)
			for _, kv := range kvs {
				due[i] = append(due[i], Due{actor.ID(kv.Value), actor.UID(kv.Key[len(kv.Key)-len(actor.UID{}):]), string(kv.Key)})
			}
			return err
		})
	}
	err := looking.Wait()
	return slices.Concat(due...), err
}

// Claim returns the timer to fire, and keeps others from the actor's timers until then.
// The runtime's own go first, so that a guest cannot put them off with its own. The error may be ErrNotDue.
func (ts Timers) Claim(ctx context.Context, d Due, now, until time.Time) (claimed actor.Timer, err error) {
	err = ts.r.changeAgenda(ctx, d.record(), false, func(a *agenda) error {
		if a.dueKey(d.UID) != d.key && !a.Claimed.Equal(until) {
			return ErrNotDue
		}
		claimed, a.Claimed = actor.Timer{}, until
		for _, t := range a.Timers {
			if !t.At.After(now) && (claimed.Nonce == "" || t.Seq == 0 || claimed.Seq != 0 && t.At.Before(claimed.At)) {
				claimed = t
			}
		}
		if claimed.Nonce == "" {
			return ErrNotDue
		}
		return nil
	})
	return claimed, err
}

// Fired removes a timer, and ends the claim.
func (ts Timers) Fired(ctx context.Context, d Due, t actor.Timer) error {
	return ts.r.changeAgenda(ctx, d.record(), false, func(a *agenda) error {
		a.remove(same(t))
		a.Claimed = time.Time{}
		return nil
	})
}

// Failed puts t off until next, and ends the claim. undone says that its call's id is spent.
func (ts Timers) Failed(ctx context.Context, d Due, t actor.Timer, undone bool, next time.Time) error {
	again := t
	again.At, again.Failed = next, t.Failed+1
	if undone {
		again.Undone++
	}
	return ts.r.changeAgenda(ctx, d.record(), false, func(a *agenda) error {
		if i := slices.IndexFunc(a.Timers, same(t)); i >= 0 && a.Timers[i].Failed == t.Failed {
			a.Timers[i], a.Claimed = again, time.Time{}
		}
		return nil
	})
}

// Postpone makes t due at next, and ends the claim.
func (ts Timers) Postpone(ctx context.Context, d Due, t actor.Timer, next time.Time) error {
	return ts.r.changeAgenda(ctx, d.record(), false, func(a *agenda) error {
		if i := slices.IndexFunc(a.Timers, same(t)); i >= 0 {
			a.Timers[i].At = next
		}
		a.Claimed = time.Time{}
		return nil
	})
}

// DeleteActor is Delete, in one step with a check that the actor still has t. The error may be ErrNotDue.
func (ts Timers) DeleteActor(ctx context.Context, d Due, t actor.Timer) (actor.Record, error) {
	return ts.r.deleteIf(ctx, d.ID, func(a agenda) error {
		if !slices.ContainsFunc(a.Timers, same(t)) {
			return ErrNotDue
		}
		return nil
	})
}
