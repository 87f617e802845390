package registry

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// TimerShares is how many parts the index of due timers has, and so how many nodes can share the firing.
const TimerShares = 16

// ErrNotDue means that a timer has been fired, claimed or changed by someone else.
var ErrNotDue = errors.New("the timer is no longer due")

// Timers has the calls that list, set and fire actors' timers. guest_timers.go has those that a node makes for a guest.
type Timers struct{ r *Registry }

// Timers returns the calls for timers.
func (r *Registry) Timers() Timers { return Timers{r} }

// List returns an actor's timers, the earliest first.
func (ts Timers) List(ctx context.Context, rec actor.Record) ([]actor.Timer, error) {
	set, _, err := ts.r.readTimers(ctx, rec.UID)
	slices.SortStableFunc(set.Timers, byTime)
	return set.Timers, err
}

// ListLive is List without the timers that the guest has forgotten, which are never called.
func (ts Timers) ListLive(ctx context.Context, rec actor.Record) ([]actor.Timer, error) {
	timers, err := ts.List(ctx, rec)
	if err != nil || !slices.ContainsFunc(timers, setByGuest) {
		return timers, err
	}
	forgotten, err := ts.r.forgottenBy(ctx, rec)
	return slices.DeleteFunc(timers, forgotten), err
}

// Set sets one of the runtime's own timers, in place of any of that name. Once it has returned,
// the old timer deletes nothing. A pause or a call that it has already sent may still arrive.
func (ts Timers) Set(ctx context.Context, rec actor.Record, t actor.Timer) error {
	t.Seq = 0
	t.Nonce = rand.Text()
	return ts.r.changeTimers(ctx, rec, anyIncarnation, func(set *timerSet) error {
		set.remove(runtimeTimerNamed(t.Name))
		set.add(t)
		return nil
	})
}

// Cancel removes the runtime's own timer of that name, if there is one.
func (ts Timers) Cancel(ctx context.Context, rec actor.Record, name string) error {
	return ts.r.removeTimers(ctx, rec, runtimeTimerNamed(name))
}

// Due is an actor that has a timer to be fired.
type Due struct {
	ID  actor.ID
	UID actor.UID
	key string // key is the entry of the index that showed the actor to be due.
}

// Due returns, for each of some shares, up to limit actors whose timers are due and unclaimed.
func (ts Timers) Due(ctx context.Context, shares []int, now time.Time, limit int) ([]Due, error) {
	due := make([][]Due, len(shares))
	var reading errgroup.Group
	for i, share := range shares {
		reading.Go(func() error {
			kvs, _, err := ts.r.Peek(ctx, schema.Span{From: dueAt(share, time.Time{}), To: dueAt(share, now)}, limit)
			for _, row := range kvs {
				uid := actor.UID(row.Key[len(row.Key)-len(actor.UID{}):])
				due[i] = append(due[i], Due{ID: actor.ID(row.Value), UID: uid, key: string(row.Key)})
			}
			return err
		})
	}
	err := reading.Wait()
	return slices.Concat(due...), err
}

// change is changeTimers for an actor that is due.
func (ts Timers) change(ctx context.Context, d Due, change func(*timerSet) error) error {
	return ts.r.changeTimers(ctx, actor.Record{ID: d.ID, UID: d.UID}, anyIncarnation, change)
}

// Claim returns the timer to fire, and keeps other nodes from firing any of the actor's timers before until.
// The error may be ErrNotDue.
func (ts Timers) Claim(ctx context.Context, d Due, now, until time.Time) (claimed actor.Timer, err error) {
	err = ts.change(ctx, d, func(set *timerSet) error {
		stillDue := set.dueKey(d.UID) == d.key
		claimedByThisCall := set.Claimed.Equal(until)
		if !stillDue && !claimedByThisCall {
			return ErrNotDue
		}
		set.Claimed = until
		claimed = set.nextToFire(now)
		if claimed.Nonce == "" {
			return ErrNotDue
		}
		return nil
	})
	return claimed, err
}

// Narrow turns the claim that lasts until a time into one on some timers alone, whose calls are open. The others may then fire.
func (ts Timers) Narrow(ctx context.Context, d Due, until time.Time, open []actor.Timer) error {
	return ts.change(ctx, d, func(set *timerSet) error {
		if !set.Claimed.Equal(until) {
			return nil
		}
		set.Claimed = time.Time{}
		for i, t := range set.Timers {
			if among(open)(t) {
				set.Timers[i].Claimed = until
			}
		}
		return nil
	})
}

// putOff makes t due at next, even if it has been claimed for longer.
func putOff(t *actor.Timer, next time.Time) {
	t.At = next
	if t.Claimed.After(next) {
		t.Claimed = next
	}
}

// Remove removes timers that have fired, and keeps the claim.
func (ts Timers) Remove(ctx context.Context, d Due, fired []actor.Timer) error {
	return ts.r.removeTimers(ctx, actor.Record{ID: d.ID, UID: d.UID}, among(fired))
}

func among(timers []actor.Timer) func(actor.Timer) bool {
	return func(t actor.Timer) bool { return slices.ContainsFunc(timers, sameNonce(t)) }
}

// Fired removes timers, and ends the claim.
func (ts Timers) Fired(ctx context.Context, d Due, fired ...actor.Timer) error {
	return ts.change(ctx, d, func(set *timerSet) error {
		set.remove(among(fired))
		set.Claimed = time.Time{}
		return nil
	})
}

// StillDue returns d as it now stands in the index, if it has another timer that is due and unclaimed.
func (ts Timers) StillDue(ctx context.Context, d Due, now time.Time) (Due, bool, error) {
	set, _, err := ts.r.readTimers(ctx, d.UID)
	d.key = set.dueKey(d.UID)
	return d, err == nil && !set.Claimed.After(now) && set.nextToFire(now).Nonce != "", err
}

// Failed puts t off until next, and ends the claim. undone says that a crash undid the timer's call, whose id is therefore spent.
func (ts Timers) Failed(ctx context.Context, d Due, t actor.Timer, undone bool, next time.Time) error {
	return ts.change(ctx, d, func(set *timerSet) error {
		i := slices.IndexFunc(set.Timers, sameNonce(t))
		if i >= 0 && set.Timers[i].Failed == t.Failed { // Otherwise the timer is gone, or this failure has been counted.
			retry := &set.Timers[i] // Unlike t, this knows of a cancellation since the claim.
			putOff(retry, next)
			retry.Failed++
			if undone {
				retry.Undone++
				retry.Claimed = time.Time{}
			}
			set.Claimed = time.Time{}
		}
		return nil
	})
}

// Postpone makes t due at next, and ends the claim.
func (ts Timers) Postpone(ctx context.Context, d Due, t actor.Timer, next time.Time) error {
	return ts.change(ctx, d, func(set *timerSet) error {
		if i := slices.IndexFunc(set.Timers, sameNonce(t)); i >= 0 {
			putOff(&set.Timers[i], next)
		}
		set.Claimed = time.Time{}
		return nil
	})
}

// DeleteActor is Registry.Delete, in one step with a check that the actor still has t. The error may be ErrNotDue.
func (ts Timers) DeleteActor(ctx context.Context, d Due, t actor.Timer) (actor.Record, error) {
	return ts.r.Actors().deleteIf(ctx, d.ID, nil, actor.EventExpired, func(rec actor.Record, set timerSet) error {
		if !slices.ContainsFunc(set.Timers, sameNonce(t)) {
			return ErrNotDue
		}
		if t.Name == retentionTimer {
			return ts.r.Workspaces().retainIfUsed(ctx, rec)
		}
		return nil
	})
}
