package timer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
)

// A wake timer has an E2B sandbox go on with its work, with no request. To fire it never removes it: while the actor is awake,
// it comes due again and again, and so notices the loss of the actor's node. node/background.go sets it and removes it.
const (
	// maxWaking is how many actors a node wakes at once. So few of them are ever in the queues, ahead of clients' requests.
	maxWaking = 4
	// A wake waits for its turn for turnWait, and is then put off by up to putOff. It must not hold up the other timers.
	turnWait = time.Second
	putOff   = 10 * time.Second
	// The timer of a paused sandbox is put off by untilResumed. The end of the pause makes it due.
	untilResumed = 100 * 365 * 24 * time.Hour
)

// wake fires a wake timer, and sets when it is next due.
func (c Config) wake(ctx context.Context, d registry.Due, t actor.Timer) error {
	after, err := c.keepAwake(ctx, d, t)
	if err != nil {
		after = rand.N(putOff)
	}
	// The wake may have used up the claim's time.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	return errors.Join(err, c.Registry.Timers().Postpone(ctx, d, t, time.Now().Add(after)))
}

// keepAwake sees that a sandbox is awake if it is running, and asleep if it is paused. It returns when to look again.
func (c Config) keepAwake(ctx context.Context, d registry.Due, t actor.Timer) (time.Duration, error) {
	ws, rec, err := c.Registry.Workspaces().Get(ctx, d.ID)
	if err != nil {
		return 0, err
	}
	if ws.IsPaused() {
		if rec.Held() || !rec.Hold.IsZero() {
			err = c.ask(ctx, requestTo(d, peer.Pause))
		}
		return untilResumed, err
	}
	if awake, err := c.Registry.Nodes().HeldByLiveNode(ctx, rec); awake || err != nil {
		return actor.WakeCheck, err
	}

	select {
	case c.waking <- struct{}{}:
		defer func() { <-c.waking }()
	case <-time.After(turnWait):
		return rand.N(putOff), nil
	}
	resume := requestTo(d, peer.Resume)
	resume.BeforeWake = func(ctx context.Context) error { return c.checkNotReplaced(ctx, rec, t) }
	if err := c.ask(ctx, resume); errors.Is(err, errReplaced) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	// A pause that came meanwhile may have found the actor still asleep.
	ws, _, err = c.Registry.Workspaces().Get(ctx, d.ID)
	if err == nil && ws.IsPaused() {
		return untilResumed, c.ask(ctx, requestTo(d, peer.Pause))
	}
	return actor.WakeCheck, err
}

var errReplaced = actor.Errorf(actor.Conflict, "the wake timer has been replaced")

// checkNotReplaced returns errReplaced if an actor no longer has a timer, as after a pause that has come since the timer's claim.
func (c Config) checkNotReplaced(ctx context.Context, rec actor.Record, t actor.Timer) error {
	timers, err := c.Registry.Timers().List(ctx, rec)
	if err == nil && !slices.ContainsFunc(timers, func(other actor.Timer) bool { return other.Nonce == t.Nonce }) {
		return errReplaced
	}
	return err
}

// putOffIfEarly postpones the timer of a pause, and reports true, if its timeout has yet to run out by either clock.
func (c Config) putOffIfEarly(ctx context.Context, d registry.Due, t actor.Timer) (bool, error) {
	ws, _, err := c.Registry.Workspaces().Get(ctx, d.ID)
	if actor.CodeOf(err) == actor.NotFound {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	left := ws.TimeLeft()
	if left == 0 {
		return false, nil
	}
	return true, c.Registry.Timers().Postpone(ctx, d, t, time.Now().Add(left))
}

// comeBack fires the timer of an actor that was released in the middle of a hold. It has most likely been resumed already.
// The timer stays until that release has come, and then for as long as the record has the hold, since a wake may fail or its node die.
func (c Config) comeBack(ctx context.Context, d registry.Due, t actor.Timer) error {
	rec, alive, err := c.Registry.Actors().Get(ctx, d.ID)
	if err != nil {
		return err
	}
	beforeRelease := rec.Fence == t.Away.Fence
	if rec.Hold.IsZero() && !beforeRelease || time.Now().After(t.Away.Limit) {
		return c.Registry.Timers().Fired(ctx, d, t)
	}
	after := putOff
	if !rec.Hold.IsZero() && !alive && !c.bringBack(ctx, rec, t.Away) {
		after = rand.N(putOff)
	}
	return c.Registry.Timers().Postpone(ctx, d, t, time.Now().Add(after))
}

// bringBack tries for a while to resume such an actor, and reports whether that is no longer needed.
func (c Config) bringBack(ctx context.Context, rec actor.Record, away actor.Absence) bool {
	select {
	case c.bringingBack <- struct{}{}:
		defer func() { <-c.bringingBack }()
	case <-time.After(turnWait):
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, requestWait)
	defer cancel()
	return c.Router.BringBack(ctx, rec, away) == nil
}

func requestTo(d registry.Due, kind peer.Kind) *router.Request {
	return &router.Request{ID: d.ID, UID: d.UID, Kind: kind, Arrived: time.Now(), Wait: requestWait}
}

// ask pauses or resumes an actor.
func (c Config) ask(ctx context.Context, req *router.Request) error {
	return c.Router.Do(ctx, req, func(peer.Event) error { return nil })
}
