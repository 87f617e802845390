package timer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
)

// A call's answer comes only after a save. So that timers which are due together share their saves, the others follow
// the one that was claimed, each as soon as the call before it has been delivered. The actor's node refuses a call whose timer
// an earlier answer has moved or cancelled. A follower that gets no answer simply stays due, and is later claimed with the same id.

// followFor is for how long calls follow the first. It is within the claim, so they put off the runtime's own timers no longer.
const followFor = requestWait

// slowAfter is how long after the last delivery a batch may keep the actor's other timers waiting. It is a judgement.
const slowAfter = pollEvery

// batch is the calls that are made under one claim.
type batch struct {
	Config
	due       registry.Due
	isCall    bool      // isCall is unset if the timer that was claimed is a pause, which has no followers.
	until     time.Time // until is when the claim runs out.
	followers sync.WaitGroup

	// following is held while further calls may follow. It is taken before recording.
	following sync.Mutex
	// recording is held while answers are recorded, so that those of one save take a write or two. It is taken before mu.
	recording sync.Mutex

	mu         sync.Mutex
	pending    int           // pending counts the calls that have no outcome yet, and one more while further calls may follow.
	unrecorded []actor.Timer // These timers have been answered.
	ownsClaim  bool          // ownsClaim is set from an answer until the claim is ended. Without one, the first call's failure ends it.
	delivered  []actor.Timer // The calls of these timers have been delivered, and have not failed.
	slow       *time.Timer   // slow calls narrow. It is nil until the first delivery.
	narrowed   bool          // narrowed is set once the claim covers only those timers.
}

// noteOpen notes that t's call has been delivered.
func (b *batch) noteOpen(running context.Context, t actor.Timer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.delivered = append(b.delivered, t)
	if b.slow == nil {
		b.slow = time.AfterFunc(slowAfter, func() { b.narrow(running) })
	}
	b.slow.Reset(slowAfter)
}

func (b *batch) stopWatching() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.slow != nil {
		b.slow.Stop()
	}
}

// narrow lets the actor's other timers fire while the batch's calls are open. It waits until no more calls follow.
func (b *batch) narrow(running context.Context) {
	b.following.Lock()
	defer b.following.Unlock()
	b.recording.Lock()
	defer b.recording.Unlock()
	b.mu.Lock()
	open := slices.Clone(b.delivered)
	isOver := b.pending == 0
	b.mu.Unlock()
	if isOver {
		return
	}
	ctx, cancel := context.WithDeadline(running, b.until)
	defer cancel()
	err := b.Registry.Timers().Narrow(ctx, b.due, b.until, open)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.narrowed = b.narrowed || err == nil
}

// noteFailed leaves a follower due, whose call has got no answer.
func (b *batch) noteFailed(running context.Context, t actor.Timer) {
	b.recording.Lock()
	defer b.recording.Unlock()
	b.mu.Lock()
	b.delivered = slices.DeleteFunc(b.delivered, func(other actor.Timer) bool { return other.Nonce == t.Nonce })
	narrowed := b.narrowed
	b.mu.Unlock()
	if narrowed {
		ctx, cancel := withRecordTimeout(running)
		defer cancel()
		_ = b.Registry.Timers().Postpone(ctx, b.due, t, t.At) // After an error its claim runs out.
	}
}

// begin adds one to pending. A call of end must follow.
func (b *batch) begin() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pending++
}

// end removes the timer that has been answered, if one has. It ends the claim once nothing is pending.
func (b *batch) end(running context.Context, answered ...actor.Timer) error {
	for _, t := range answered {
		b.Fired(t)
	}
	b.mu.Lock()
	b.pending--
	b.unrecorded = append(b.unrecorded, answered...)
	b.ownsClaim = b.ownsClaim || len(answered) > 0
	b.mu.Unlock()

	b.recording.Lock()
	defer b.recording.Unlock()
	b.mu.Lock()
	fired := b.unrecorded
	b.unrecorded = nil
	endsClaim := b.ownsClaim && b.pending == 0 && !b.narrowed
	b.ownsClaim = b.ownsClaim && !endsClaim
	b.mu.Unlock()
	if len(fired) == 0 && !endsClaim {
		return nil
	}
	ctx, cancel := withRecordTimeout(running)
	defer cancel()
	if !endsClaim {
		return b.Registry.Timers().Remove(ctx, b.due, fired)
	}
	err := b.Registry.Timers().Fired(ctx, b.due, fired...)
	if err == nil && b.isCall {
		b.answered(b.due)
	}
	return err
}

// follow is called when the first call has been delivered, and sends the others in the background.
// A timer that has failed before goes alone, since it may be the one that crashes the guest, and would undo the others again.
func (b *batch) follow(running context.Context, first actor.Timer) {
	mayShare := func(t actor.Timer) bool {
		return t.Do == actor.DoCall && t.Failed == 0 && !t.Suspended && t.Claimed.IsZero()
	}
	if !mayShare(first) {
		return
	}
	b.begin()
	b.followers.Go(func() {
		b.following.Lock()
		defer b.following.Unlock()
		defer b.end(running) // After an error the claim runs out.
		ctx, cancel := context.WithTimeout(running, followFor)
		defer cancel()
		timers, _ := b.Registry.Timers().List(ctx, actor.Record{UID: b.due.UID}) // After an error they fire one by one.
		for _, t := range timers {
			if mayShare(t) && t.Nonce != first.Nonce && !t.At.After(time.Now()) && !b.deliver(ctx, running, t) {
				return
			}
		}
	})
}

// deliver begins a follower's call, and reports whether that was delivered before the end of ctx.
func (b *batch) deliver(ctx, running context.Context, t actor.Timer) bool {
	paused, err := b.Registry.Timers().SuspendIfPaused(ctx, b.due, t)
	if paused || err != nil || !b.open.add(b.due.UID) {
		return false
	}
	delivered := make(chan bool, 2)
	req := requestOf(b.due, t)
	deadline, _ := ctx.Deadline()
	req.Wait = time.Until(deadline)
	req.OnDelivery = func() {
		b.noteOpen(running, t)
		delivered <- true
	}
	b.begin()
	b.followers.Go(func() {
		defer b.open.remove(b.due.UID)
		var ended sync.Once
		// After any error here, the timer is fired again.
		_ = b.await(running, req, func() { ended.Do(func() { _ = b.end(running, t) }) })
		delivered <- false
		ended.Do(func() {
			b.noteFailed(running, t)
			_ = b.end(running)
		})
	})
	return <-delivered
}
