package registry

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A background actor has a wake timer for as long as its newest checkpoint has work left. Only the node that has just
// released the actor removes it. Each change gives the timer a new nonce, so that whoever is firing the old one cannot put it off.

// wakeTimer names that timer.
const wakeTimer = "wake"

// comeBackTimer names the timer of an actor that sleeps in the middle of a hold. Whoever fires it removes it.
const comeBackTimer = "come-back"

// setWake replaces the wake timer. A zero time removes it.
func (s *timerSet) setWake(at time.Time) {
	s.remove(runtimeTimerNamed(wakeTimer))
	if !at.IsZero() {
		s.add(actor.Timer{Name: wakeTimer, At: at.UTC(), Do: actor.DoWake, Nonce: rand.Text()})
	}
}

// wakeAt returns when the wake timer is due, and whether there is one.
func (s timerSet) wakeAt() (time.Time, bool) {
	i := slices.IndexFunc(s.Timers, runtimeTimerNamed(wakeTimer))
	if i < 0 {
		return time.Time{}, false
	}
	return s.Timers[i].At, true
}

// KeepWakeTimer sees that an actor has a wake timer that is due within actor.WakeCheck. The error is actor.ErrFenced or ctx's.
func (ht HolderTimers) KeepWakeTimer(ctx context.Context, rec actor.Record) error {
	latest := time.Now().Add(actor.WakeCheck)
	return ht.r.changeTimers(ctx, rec, sameIncarnation, func(set *timerSet) error {
		if at, ok := set.wakeAt(); !ok || at.After(latest) {
			set.setWake(latest)
		}
		return nil
	})
}

// SetWakeTimer sets an actor's wake timer, or removes it if at is zero. rec is of the incarnation that is being released.
// The error is ctx's, or actor.ErrFenced if the actor has been woken since.
func (ht HolderTimers) SetWakeTimer(ctx context.Context, rec actor.Record, at time.Time) error {
	return ht.r.changeTimers(ctx, rec, sameIncarnation, func(set *timerSet) error {
		set.setWake(at)
		return nil
	})
}

// SetComeBackTimer sees that an actor which is about to be released with a hold is resumed, whichever node or router is lost.
// The timer is due at the given time. The error is actor.ErrFenced or ctx's.
func (ht HolderTimers) SetComeBackTimer(ctx context.Context, rec actor.Record, at time.Time, hold actor.Hold) error {
	away := actor.Absence{Since: time.Now().UTC(), Limit: hold.End().UTC(), Fence: rec.Fence}
	t := actor.Timer{Name: comeBackTimer, At: at.UTC(), Do: actor.DoWake, Away: away, Nonce: rand.Text()}
	return ht.r.changeTimers(ctx, rec, sameIncarnation, func(set *timerSet) error {
		set.remove(runtimeTimerNamed(comeBackTimer))
		set.add(t)
		return nil
	})
}

// HeldByLiveNode reports whether rec has a holder, and that holder has its lease.
func (ns Nodes) HeldByLiveNode(ctx context.Context, rec actor.Record) (bool, error) {
	if !rec.Held() {
		return false, nil
	}
	resp, err := ns.r.Read(ctx, kv.Get(schema.NodeKey(rec.Holder)))
	return err == nil && kv.One(resp, 0) != nil, err
}
