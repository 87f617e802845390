package registry

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
)

// These bound what one guest can keep in the registry. Both are judgements.
const (
	// maxTimers is how many names a guest's timers may have.
	maxTimers = 64
	// maxTimerVersions is larger, because an old version of a timer stays while a checkpoint that remembers it can be restored.
	// There are at most three of those. The rest is for the newest versions, and for those of requests that were open at a cut.
	maxTimerVersions = 6 * maxTimers
)

// HolderTimers has the calls for the timers that a node sets for the actors that it holds. Timers has those of clients.
type HolderTimers struct{ r *Registry }

// HolderTimers returns the calls for a holder's timers.
func (r *Registry) HolderTimers() HolderTimers { return HolderTimers{r} }

// AddGuestTimers makes some changes, in order and in one write. Of the older timers that a change names, it keeps those that one of
// its checkpoints remembers. It does so only while the incarnation lasts that began with the record activated.
// The error is actor.ErrFenced, actor.TimerRefusals or ctx's.
func (ht HolderTimers) AddGuestTimers(ctx context.Context, activated actor.Record, changes ...actor.TimerChange) error {
	changes = slices.Clone(changes)
	for i, change := range changes {
		timers := slices.Clone(change.Set)
		for j := range timers {
			timers[j].Epoch = change.Epoch
			if timers[j].AtCut {
				timers[j].Epoch--
			}
			timers[j].Nonce = rand.Text()
		}
		changes[i].Set = timers
	}
	refusals := actor.TimerRefusals{}
	var written []byte
	err := ht.r.changeTimers(ctx, activated, sameIncarnation, func(set *timerSet) error {
		if written != nil && bytes.Equal(written, kv.EncodeJSON(set.Timers)) { // An earlier copy was stored, so its refusals stand.
			return nil
		}
		clear(refusals)
		set.remove(undoneBy(activated.Lost))
		for i, change := range changes {
			before := slices.Clone(set.Timers)
			if err := set.applyGuestChange(change, activated.Epoch); err != nil {
				set.Timers = before
				refusals[i] = err
			}
		}
		written = kv.EncodeJSON(set.Timers)
		return nil
	})
	if err == nil && len(refusals) > 0 {
		return refusals
	}
	return err
}

// applyGuestChange makes one change for an incarnation that began in the epoch first. After an error, the set must not be stored.
func (s *timerSet) applyGuestChange(change actor.TimerChange, first actor.Epoch) error {
	// A crash may have undone a replacement that an earlier incarnation made.
	replaced := func(t actor.Timer) bool { return t.ReplacedIn != 0 && t.ReplacedIn >= first }
	namesBefore, _ := s.countGuestTimers(replaced)
	for i, t := range s.Timers {
		named := setByGuest(t) && slices.Contains(change.Names, t.Name)
		if named && !replaced(t) && !slices.ContainsFunc(change.Set, sameNonce(t)) {
			s.Timers[i].ReplacedIn = change.Epoch
			s.Timers[i].ReplacedBy = change.Seq
		}
	}
	s.remove(func(t actor.Timer) bool {
		remembers := func(checkpoint actor.Epoch) bool { return t.Epoch <= checkpoint && checkpoint < t.ReplacedIn }
		return replaced(t) && !slices.ContainsFunc(change.Checkpoints, remembers)
	})
	for _, t := range change.Set {
		s.add(t)
	}
	if len(change.Set) == 0 { // A guest can always cancel.
		return nil
	}
	return s.checkGuestLimits(replaced, namesBefore)
}

// countGuestTimers does not count the name of a timer that has been cancelled, and only waits for a checkpoint.
func (s timerSet) countGuestTimers(replaced func(actor.Timer) bool) (names, versions int) {
	seen := map[string]bool{}
	for _, t := range s.Timers {
		if !setByGuest(t) {
			continue
		}
		versions++
		if !replaced(t) {
			seen[t.Name] = true
		}
	}
	return len(seen), versions
}

// checkGuestLimits follows a change. A crash just after a swap of names was saved leaves both, so there may have been too many
// before it. The guest can then still move its timers, or one that repeats would end.
func (s timerSet) checkGuestLimits(replaced func(actor.Timer) bool, namesBefore int) error {
	names, versions := s.countGuestTimers(replaced)
	if names > max(maxTimers, namesBefore) {
		return actor.Errorf(actor.TooLarge, "an actor has at most %d timers", maxTimers)
	}
	if versions > maxTimerVersions {
		return actor.Errorf(actor.TooLarge, "too many changes to the actor's timers have waited for a checkpoint")
	}
	return nil
}

// HasGuestTimer reports whether the actor still has the timer whose call has the request id callID.
// If the guest has forgotten that timer, it is removed instead.
func (ht HolderTimers) HasGuestTimer(ctx context.Context, rec actor.Record, callID string) (bool, error) {
	set, _, err := ht.r.readTimers(ctx, rec.UID)
	i := slices.IndexFunc(set.Timers, func(t actor.Timer) bool { return t.CallID() == callID })
	if i < 0 {
		return false, err
	}
	forgotten, err := ht.r.forgottenBy(ctx, rec)
	if err == nil && forgotten(set.Timers[i]) {
		return false, ht.r.removeTimers(ctx, rec, forgotten)
	}
	return true, err
}

// RetryGuestTimers replaces each timer whose call had one of some request ids with one that fires again soon, under a new id.
// The replacement has a new nonce, so whoever fired the old timer cannot remove it. The error is actor.ErrFenced or ctx's.
func (ht HolderTimers) RetryGuestTimers(ctx context.Context, rec actor.Record, callIDs []string) error {
	return ht.r.changeTimers(ctx, rec, sameIncarnation, func(set *timerSet) error {
		for i := range set.Timers {
			t := &set.Timers[i]
			if !slices.Contains(callIDs, t.CallID()) { // That is so too once an earlier copy of this write has replaced the timer.
				continue
			}
			t.At = time.Now().Add(t.RetryDelay())
			t.Nonce = rand.Text()
			t.Claimed = time.Time{}
			t.Failed++
			t.Undone++
			set.Claimed = time.Time{}
		}
		return nil
	})
}

// DropGuestTimers removes the guest's timers of these names.
func (ht HolderTimers) DropGuestTimers(ctx context.Context, rec actor.Record, names []string) error {
	return ht.r.removeTimers(ctx, rec, func(t actor.Timer) bool {
		return setByGuest(t) && slices.Contains(names, t.Name)
	})
}

// DropReplacedTimers removes the guest's timers of those names that it had moved or cancelled by the end of an epoch.
// It goes by epoch and not by seq, because concurrent requests are answered in any order. The error is actor.ErrFenced or ctx's.
func (ht HolderTimers) DropReplacedTimers(ctx context.Context, rec actor.Record, names []string, saved actor.Epoch) error {
	err := ht.r.removeTimers(ctx, rec, func(t actor.Timer) bool {
		return setByGuest(t) && t.ReplacedIn != 0 && t.ReplacedIn <= saved && slices.Contains(names, t.Name)
	})
	if actor.CodeOf(err) == actor.NotFound {
		return actor.ErrDeleted
	}
	return err
}
