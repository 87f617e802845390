package registry

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// These bound what one guest can keep in the registry. Both are judgements.
const (
	// maxTimers is how many names a guest's timers may have.
	maxTimers = 64
	// maxTimerVersions is larger, because when a guest moves a timer, the old version stays until a checkpoint holds the move.
	maxTimerVersions = 3 * maxTimers
)

// AddGuestTimers adds timers, and keeps any older ones of the same names. It does so only while rec's incarnation lasts.
// The error is actor.ErrFenced, TooLarge or ctx's.
func (r *Registry) AddGuestTimers(ctx context.Context, rec actor.Record, timers []actor.Timer) error {
	timers = slices.Clone(timers)
	for i := range timers {
		timers[i].Nonce = rand.Text()
	}
	return r.changeTimers(ctx, rec, sameIncarnation, func(set *timerSet) error {
		for _, t := range timers {
			set.add(t)
		}
		return set.checkGuestLimits()
	})
}

func (s timerSet) checkGuestLimits() error {
	names := map[string]bool{}
	versions := 0
	for _, t := range s.Timers {
		if setByGuest(t) {
			names[t.Name] = true
			versions++
		}
	}
	if len(names) > maxTimers {
		return actor.Errorf(actor.TooLarge, "an actor has at most %d timers", maxTimers)
	}
	if versions > maxTimerVersions {
		return actor.Errorf(actor.TooLarge, "too many changes to the actor's timers have waited for a checkpoint")
	}
	return nil
}

// RetryGuestTimer replaces the timer whose call had the request id callID with one that fires again soon, under a new id.
// The replacement has a new nonce, so whoever fired the old timer cannot remove it. The error is actor.ErrFenced or ctx's.
func (r *Registry) RetryGuestTimer(ctx context.Context, rec actor.Record, callID string) error {
	nonce := rand.Text()
	return r.changeTimers(ctx, rec, sameIncarnation, func(set *timerSet) error {
		i := slices.IndexFunc(set.Timers, func(t actor.Timer) bool { return t.CallID() == callID })
		if i < 0 { // The timer has been cancelled, or an earlier copy of this write has replaced it.
			return nil
		}
		t := &set.Timers[i]
		t.At = time.Now().Add(t.RetryDelay())
		t.Nonce = nonce
		t.Failed++
		t.Undone++
		set.Claimed = time.Time{}
		return nil
	})
}

// DropGuestTimers removes the guest's timers of these names that it asked for before request seq.
func (r *Registry) DropGuestTimers(ctx context.Context, rec actor.Record, names []string, seq actor.Seq) error {
	return r.removeTimers(ctx, rec, func(t actor.Timer) bool {
		return setByGuest(t) && t.Seq < seq && slices.Contains(names, t.Name)
	})
}
