package rig

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
)

// longestPauseBeforeSave is how long a stalled node may take from a guest's sleep to the start of its save.
const longestPauseBeforeSave = 10 * time.Second

// AwaitSettled waits until an actor is asleep, all of its work is in a checkpoint that the catalog has, and none of its timers is due.
// It returns the actor's status, and does not wake it.
// Call it before a kill, a cut or a copy of disks that is meant to find the actor at rest.
//
// The state "asleep" is not enough, even with a complete checkpoint. A guest that has run on since that checkpoint is saved again
// as it falls asleep, and nothing shows this until its epoch rises. So an actor that a node still holds has settled
// only once that rise has been seen, or its status has stood still for a while. The guest may still be lowered afterwards.
func AwaitSettled(t testing.TB, c *client.Client, id string) client.Actor {
	t.Helper()
	var watch sleepWatch
	Poller{Every: 10 * time.Millisecond, Limit: Patience + longestPauseBeforeSave}.Eventually(t, func() error {
		status, err := c.Actor(t.Context(), id)
		if err == nil {
			err = watch.note(status, time.Now())
		}
		if err == nil {
			err = checkNoTimerIsDue(t.Context(), c, id)
		}
		return err
	})
	return watch.latest
}

// sleepWatch follows an actor's status through one sleep.
type sleepWatch struct {
	latest client.Actor
	// asleepSince is zero unless the actor was last seen asleep. firstEpoch is its epoch as of that time.
	asleepSince time.Time
	firstEpoch  uint64
}

// note takes the actor's status, and returns an error unless its last save is over.
func (w *sleepWatch) note(s client.Actor, now time.Time) error {
	w.latest = s
	if s.State != "asleep" || s.Stale {
		w.asleepSince = time.Time{}
		return fmt.Errorf("the actor is not known to be asleep: %+v", s)
	}
	if w.asleepSince.IsZero() {
		w.asleepSince = now
		w.firstEpoch = s.Epoch
	}
	switch {
	case s.Node == "": // A release waits for the last save. After a rollback, the lost epoch never gets a checkpoint.
		if s.Checkpoint < s.Epoch && s.Rollbacks == 0 {
			return fmt.Errorf("the catalog lacks the actor's last checkpoint: %+v", s)
		}
	case s.Checkpoint < s.Epoch:
		return fmt.Errorf("the actor has yet to be saved: %+v", s)
	case s.Epoch == w.firstEpoch && now.Sub(w.asleepSince) < longestPauseBeforeSave:
		return fmt.Errorf("the actor's last save may have yet to begin: %+v", s)
	}
	return nil
}

func checkNoTimerIsDue(ctx context.Context, c *client.Client, id string) error {
	timers, err := c.Timers(ctx, id)
	if len(timers) > 0 && !timers[0].At.After(time.Now()) {
		return fmt.Errorf("the actor has a timer that is due: %+v", timers[0])
	}
	return err
}
