// Package timer fires actors' timers when they are due.
//
// A call is an ordinary durable request, whose id comes from the timer. So it does no harm if two
// nodes fire one timer, or one dies halfway: the actor's ledger delivers it once. The timer goes
// only when a checkpoint holds the call. If a crash undoes the call, it is made again, with a new id.
// So is a call that ends before its response begins: the actor's own node sees to that (node/timers.go).
package timer

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// pollEvery is how often a node looks for timers that are due. It is a judgement, as are the rest.
	pollEvery = 250 * time.Millisecond
	// requestWait is how long a timer's request may be held before it is delivered.
	requestWait = 10 * time.Second
	// claimFor is how long a firing may take to get an answer. After that it is tried again, by whichever node has its share then.
	claimFor = 15 * time.Second
	// maxFiring is how many timers a node fires at once. It bounds the load when a million are set for midnight.
	// A timer that waits only for its own guest does not count.
	maxFiring = 256
)

// Router is the part of *router.Router that timers need.
type Router interface {
	Do(ctx context.Context, req *router.Request, emit func(peer.Event) error) error
	Forget(ctx context.Context, rec actor.Record)
	BringBack(ctx context.Context, rec actor.Record, away actor.Absence) error
}

// Config describes one node's part in firing timers.
type Config struct {
	Registry *registry.Registry
	Router   Router
	// Self is this node's name, and Nodes returns those of the live nodes, sorted.
	Self  string
	Nodes func() []string
	// Serving reports whether this node takes clients' requests.
	Serving func() bool
	// Fired is told of each timer that has done its work.
	Fired func(actor.Timer)
	Log   *slog.Logger

	// waking has a value for each actor that this node is waking. Run makes it.
	waking chan struct{}
	// bringingBack is the same for actors that sleep in the middle of a hold.
	bringingBack chan struct{}
	// open counts the calls in progress. Run makes it too.
	open *openCalls
	// answered is called when a claim has ended because its calls were answered. Run sets it.
	answered func(registry.Due)
}

// Run works until ctx ends.
func Run(ctx context.Context, c Config) {
	c.waking = make(chan struct{}, maxWaking)
	c.bringingBack = make(chan struct{}, maxWaking)
	c.open = new(openCalls)
	var firing sync.WaitGroup
	defer firing.Wait()
	c.answered = func(d registry.Due) {
		firing.Go(func() { c.fireNext(ctx, d) })
	}
	var counting sync.WaitGroup
	counting.Go(func() { c.keepClock(ctx) })
	defer counting.Wait()

	slots := make(chan struct{}, maxFiring)
	var lull registry.Lull
	for wait.Tick(ctx, pollEvery) == nil {
		shares := sharesOf(c.Self, c.Nodes())
		if len(shares) == 0 || lull.NoTimerIsDue(ctx, c.Registry, shares) {
			continue
		}
		due, err := c.Registry.Timers().Due(ctx, shares, time.Now(), maxFiring/len(shares))
		if err != nil && ctx.Err() == nil {
			c.Log.Warn("cannot look for timers", "error", err)
		}
		for _, d := range due {
			slots <- struct{}{}
			inProgress, done := context.WithCancel(ctx)
			firing.Go(func() {
				c.awaitGuestsTurn(inProgress, d)
				<-slots
			})
			firing.Go(func() {
				defer done()
				c.fireAndLog(ctx, d)
			})
		}
	}
}

func (c Config) fireAndLog(ctx context.Context, d registry.Due) {
	err := c.fire(ctx, d)
	nothingToFire := errors.Is(err, registry.ErrNotDue) || actor.CodeOf(err) == actor.NotFound
	if err != nil && !nothingToFire && ctx.Err() == nil {
		c.Log.Info("a timer will be fired again", "actor", d.ID, "error", err)
	}
}

// fireNext follows the answer to a timer's call. It fires the actor's next timer if that is due too, so that
// timers which are due together do not each wait for a look of their own. It needs no slot, since the actor is awake.
func (c Config) fireNext(ctx context.Context, d registry.Due) {
	if next, due, _ := c.Registry.Timers().StillDue(ctx, d, time.Now()); due { // After an error, the next look finds it.
		c.fireAndLog(ctx, next)
	}
}

// awaitGuestsTurn returns when ctx ends, or when it is up to the guest how long its timer takes: the actor is awake, or keeps crashing.
// Such a timer must give up its slot, or a few hundred slow guests would make everybody's timers late.
func (c Config) awaitGuestsTurn(ctx context.Context, d registry.Due) {
	for wait.Sleep(ctx, pollEvery) == nil {
		rec, alive, err := c.Registry.Actors().Get(ctx, d.ID)
		if err == nil && (alive || ownership.ExitsUnasked(rec)) {
			return
		}
	}
}

// sharesOf divides the shares of the timers evenly among nodes, and returns those of self.
func sharesOf(self string, nodes []string) (shares []int) {
	place := slices.Index(nodes, self)
	for share := range registry.TimerShares {
		if share*len(nodes)/registry.TimerShares == place {
			shares = append(shares, share)
		}
	}
	return shares
}

// fire claims one of an actor's due timers, does what it asks, and records the outcome.
func (c Config) fire(running context.Context, d registry.Due) error {
	now := time.Now()
	until := now.Add(claimFor)
	ctx, cancel := context.WithDeadline(running, until)
	defer cancel()
	t, err := c.Registry.Timers().Claim(ctx, d, now, until)
	if err != nil {
		return err
	}
	if t.Do == actor.DoDelete {
		return c.delete(ctx, d, t)
	}
	if !t.Away.Since.IsZero() {
		return c.comeBack(ctx, d, t)
	}
	if t.Do == actor.DoWake {
		return c.wake(ctx, d, t)
	}
	if t.Do == actor.DoPause {
		if early, err := c.putOffIfEarly(ctx, d, t); early || err != nil {
			return err
		}
	}

	if t.Do == actor.DoCall {
		if paused, err := c.Registry.Timers().SuspendIfPaused(ctx, d, t); paused || err != nil {
			return err
		}
		if !c.open.add(d.UID) {
			return c.Registry.Timers().Postpone(ctx, d, t, time.Now().Add(crowdedDelay))
		}
		defer c.open.remove(d.UID)
		// A call outlasts its claim, since the guest may take as long as over any request. A firing meanwhile only repeats its id.
		ctx = running
	}
	var answered bool
	var recordErr error
	calls := &batch{Config: c, due: d, isCall: t.Do == actor.DoCall, pending: 1, until: until}
	defer calls.stopWatching()
	defer calls.followers.Wait()
	if !t.Claimed.IsZero() { // This only repeats the id of a slow call, so no delivery will be reported.
		calls.noteOpen(running, t)
	}
	onAnswer := func() {
		answered = true
		recordErr = calls.end(running, t)
	}
	first := requestOf(d, t)
	first.OnDelivery = func() {
		calls.follow(running, t)
		calls.noteOpen(running, t)
	}
	err = c.await(ctx, first, onAnswer)
	if !answered && actor.CodeOf(err) == actor.Interrupted { // A repeat of the request finds out whether it was undone.
		err = c.send(ctx, d, t, onAnswer)
	}
	if !answered && actor.CodeOf(err) == actor.AlreadyRan {
		onAnswer()
	}
	if answered {
		return recordErr
	}
	recording, cancel := withRecordTimeout(running)
	defer cancel()
	undone := actor.CodeOf(err) == actor.RolledBack
	next := time.Now().Add(t.RetryDelay())
	if actor.CodeOf(err) == actor.Conflict { // The actor's node has found the timer gone, so only the claim is left to end.
		return c.Registry.Timers().Postpone(recording, d, t, next)
	}
	return errors.Join(err, c.Registry.Timers().Failed(recording, d, t, undone, next))
}

// withRecordTimeout gives the record of a firing a deadline of its own, since the call may have used up the claim's time.
func withRecordTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), time.Second)
}

// delete deletes the actor if the service clock agrees that t is due. Otherwise it postpones t by the time that is left.
func (c Config) delete(ctx context.Context, d registry.Due, t actor.Timer) error {
	served, err := c.Registry.ServiceClock().Now(ctx)
	if err != nil {
		return err
	}
	if left := t.NotBefore - served; left > 0 {
		return c.Registry.Timers().Postpone(ctx, d, t, time.Now().Add(left))
	}
	rec, err := c.Registry.Timers().DeleteActor(ctx, d, t)
	if err != nil {
		return err
	}
	c.Router.Forget(ctx, rec)
	c.Fired(t)
	return nil
}

// send sends the timer's call or pause. It calls onAnswer when an answer begins, which happens only once the actor is saved.
func (c Config) send(ctx context.Context, d registry.Due, t actor.Timer, onAnswer func()) error {
	return c.await(ctx, requestOf(d, t), onAnswer)
}

// requestOf returns a timer's call or pause.
func requestOf(d registry.Due, t actor.Timer) *router.Request {
	req := requestTo(d, peer.Pause)
	req.StopsWakes = t.Do == actor.DoPause
	if t.Do == actor.DoCall {
		req.Kind = peer.Call
		req.Request = peer.Request{
			Key:     t.CallID(),
			Method:  http.MethodPost,
			Target:  "/timers/" + t.Name,
			Durable: true,
			Header:  http.Header{"Host": {"localhost"}, "Content-Length": {"0"}, peer.HeaderTimer: {t.Name}},
		}
		peer.SetNumber(req.Header, peer.HeaderTimerSeq, t.Seq)
	}
	return req
}

// await is send, for a request from requestOf.
func (c Config) await(ctx context.Context, req *router.Request, onAnswer func()) error {
	once := sync.OnceFunc(onAnswer)
	return c.Router.Do(ctx, req, func(peer.Event) error {
		once()
		return nil
	})
}
