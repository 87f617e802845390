package clients

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// session is a few requests that one client sends to one actor.
type session struct {
	*Load
	*testActor
	router string
	rng    *rand.Rand
	// running ends when no more requests should be started.
	running context.Context
}

// behaviours are what a session may do, each with its share in 100.
var behaviours = []struct {
	share int
	play  func(*session)
}{
	{26, (*session).plainCall},
	{8, (*session).durableCall},
	{2, (*session).callWithoutID},
	{6, (*session).callWithShortWait},
	{6, (*session).callWithExpectation},
	{3, (*session).callWithHold},
	{4, (*session).streamingCall},
	{2, (*session).auditingCall},
	{10, func(v *session) { v.repeat(0) }},
	{3, func(v *session) { v.repeat(1 + v.rng.IntN(3)) }},
	{4, (*session).sendTwice},
	{3, (*session).abandon},
	{1, (*session).queueBehindSlow},
	{7, (*session).pause},
	{4, (*session).move},
	{7, (*session).get},
	{3, (*session).crashingCall},
	{1, func(v *session) {
		op := v.call()
		op.Invalid = pick(v.rng, []string{"unauthenticated", "bad_request"})
		v.send(op)
	}},
}

// play draws one of the behaviours, and runs it.
func (v *session) play() {
	n := v.rng.IntN(100)
	for _, behaviour := range behaviours {
		n -= behaviour.share
		if n < 0 {
			behaviour.play(v)
			return
		}
	}
}

func (v *session) plainCall() { v.retry(v.call()) }

func (v *session) durableCall() {
	op := v.call()
	op.Durable = true
	v.retry(op)
}

func (v *session) callWithoutID() {
	op := v.call()
	op.Key = ""
	v.send(op)
}

func (v *session) callWithShortWait() {
	op := v.call()
	op.Wait = v.upTo(300 * time.Millisecond)
	v.retry(op)
}

func (v *session) callWithExpectation() {
	op := v.call()
	op.Expect = v.expectation()
	v.retry(op)
}

func (v *session) callWithHold() {
	op := v.call()
	op.Work.Hold = 800 * time.Millisecond
	v.retry(op)
	v.get()
}

func (v *session) streamingCall() {
	op := v.call()
	op.Work.Stream = 1 + v.rng.IntN(6)
	v.retry(op)
}

func (v *session) auditingCall() {
	op := v.call()
	op.Work.Audit = true
	v.retry(op)
}

// crashingCall asks the guest to exit, if the actor is one of those that may crash.
func (v *session) crashingCall() {
	op := v.call()
	op.Work.Crash = v.mayCrash
	v.retry(op)
}

// upTo draws a random duration, in whole milliseconds, from 1 ms up to d.
func (v *session) upTo(d time.Duration) time.Duration {
	return time.Millisecond + time.Duration(v.rng.Int64N(int64(d))).Truncate(time.Millisecond)
}

func (v *session) op(kind checker.Kind) checker.Op {
	return checker.Op{Kind: kind, Actor: v.Actor, Router: v.router}
}

// call returns a call with a new request id. It does not send it.
func (v *session) call() checker.Op {
	op := v.op(checker.Call)
	op.Key = v.newKey()
	return op
}

// expectation is mostly the last count seen, and sometimes one off.
func (v *session) expectation() *uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return new(pick(v.rng, []uint64{v.rollbacks, v.rollbacks, v.rollbacks + 1, max(v.rollbacks, 1) - 1}))
}

func (v *session) send(op checker.Op) checker.Op { return v.sendUntil(context.Background(), op) }

func (v *session) sendUntil(ctx context.Context, op checker.Op) checker.Op {
	done := v.Do(ctx, op)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.rollbacks = max(v.rollbacks, done.Rollbacks)
	op.Key = done.Key
	if op.Kind == checker.Call && op.Key != "" && op.Invalid == "" {
		v.calls = append(v.calls, op)
	}
	return done
}

// retry does as a good client would: it tries again with the same id until it learns what happened.
func (v *session) retry(op checker.Op) {
	for range 3 {
		done := v.send(op)
		if done.OK() || done.Status/100 == 4 && done.Code != "overloaded" || !continueAfter(v.running, v.upTo(time.Second)) {
			return
		}
		op.Router = pick(v.rng, v.Routers)
	}
}

// repeat sends an earlier call again, more often a recent one.
func (v *session) repeat(variant int) {
	v.mu.Lock()
	if len(v.calls) == 0 {
		v.mu.Unlock()
		return
	}
	op := pick(v.rng, v.calls[max(0, len(v.calls)-pick(v.rng, []int{4, 64, len(v.calls)})):])
	v.mu.Unlock()
	op.Router = v.router
	op.Variant = variant
	op.Expect = nil
	op.Durable = v.rng.IntN(4) == 0
	v.send(op)
}

// sendTwice sends one id through two routers at once.
func (v *session) sendTwice() {
	a := v.call()
	b := a
	b.Router = pick(v.rng, v.Routers)
	var both sync.WaitGroup
	both.Go(func() { v.send(a) })
	v.send(b)
	both.Wait()
}

// abandon sends a call, and hangs up soon afterwards.
func (v *session) abandon() {
	op := v.call()
	op.Work = pick(v.rng, []checker.Work{{}, {Sleep: 100 * time.Millisecond}, {Stream: 4}})
	ctx, cancel := context.WithTimeout(context.Background(), v.upTo(150*time.Millisecond))
	defer cancel()
	v.sendUntil(ctx, op)
}

// queueBehindSlow queues requests behind a slow one: one whose client leaves, one that cannot wait, and two that are far
// enough apart to have an order.
func (v *session) queueBehindSlow() {
	var all sync.WaitGroup
	defer all.Wait()
	slow := v.call()
	shortWait := v.call()
	early := v.call()
	slow.Work.Sleep = 1800 * time.Millisecond
	shortWait.Wait = 100 * time.Millisecond
	all.Go(func() { v.send(slow) })
	time.Sleep(50 * time.Millisecond)
	all.Go(func() { v.send(shortWait) })
	all.Go(func() { v.send(early) })
	v.abandon()
	time.Sleep(1200 * time.Millisecond)
	v.send(v.call())
}

func (v *session) pause() {
	op := v.op(checker.Pause)
	op.Query = pick(v.rng, []string{"", "?drop=memory", "?drop=true"})
	op.Wait = pick(v.rng, []time.Duration{defaultWait, defaultWait, 200 * time.Millisecond})
	if v.rng.IntN(4) == 0 {
		op.Expect = v.expectation()
	}
	v.send(op)
	v.get()
}

func (v *session) move() {
	op := v.op(checker.Resume)
	if v.rng.IntN(4) > 0 {
		op.Query = "?node=" + pick(v.rng, v.nodes)
	}
	v.send(op)
}

func (v *session) get() { v.send(v.op(checker.Get)) }
