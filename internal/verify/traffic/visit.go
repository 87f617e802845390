package traffic

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/history"
)

// visit is one client's short business with one actor.
type visit struct {
	*Load
	*subject
	router string
	rng    *rand.Rand
	going  context.Context // ends when no more should be started
}

// habits are what a visit may do, each with its share in 100.
var habits = []struct {
	share int
	play  func(*visit)
}{
	{26, func(v *visit) { v.retry(v.call()) }},
	{8, func(v *visit) { op := v.call(); op.Durable = true; v.retry(op) }},
	{2, func(v *visit) { op := v.call(); op.Key = ""; v.send(op) }},
	{6, func(v *visit) { op := v.call(); op.Wait = v.upTo(300 * time.Millisecond); v.retry(op) }},
	{6, func(v *visit) { op := v.call(); op.Expect = v.expectation(); v.retry(op) }},
	{3, func(v *visit) { op := v.call(); op.Work.Hold = 800 * time.Millisecond; v.retry(op); v.get() }},
	{4, func(v *visit) { op := v.call(); op.Work.Stream = 1 + v.rng.IntN(6); v.retry(op) }},
	{2, func(v *visit) { op := v.call(); op.Work.Audit = true; v.retry(op) }},
	{10, func(v *visit) { v.repeat(0) }},
	{3, func(v *visit) { v.repeat(1 + v.rng.IntN(3)) }},
	{4, (*visit).twins},
	{3, (*visit).abandon},
	{1, (*visit).jam},
	{7, (*visit).pause},
	{4, (*visit).move},
	{7, (*visit).get},
	{3, func(v *visit) { op := v.call(); op.Work.Crash = v.fragile; v.retry(op) }},
	{1, func(v *visit) {
		op := v.call()
		op.Invalid = pick(v.rng, []string{"unauthenticated", "bad_request"})
		v.send(op)
	}},
}

func (v *visit) play() {
	n := v.rng.IntN(100)
	for _, habit := range habits {
		n -= habit.share
		if n < 0 {
			habit.play(v)
			return
		}
	}
}

func (v *visit) upTo(d time.Duration) time.Duration {
	return time.Millisecond + time.Duration(v.rng.Int64N(int64(d))).Truncate(time.Millisecond)
}

func (v *visit) op(kind history.Kind) history.Op {
	return history.Op{Kind: kind, Actor: v.Actor, Router: v.router}
}

func (v *visit) call() history.Op {
	op := v.op(history.Call)
	op.Key = v.newKey()
	return op
}

// expectation is mostly the last count seen, and sometimes one off.
func (v *visit) expectation() *uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return new(pick(v.rng, []uint64{v.rollbacks, v.rollbacks, v.rollbacks + 1, max(v.rollbacks, 1) - 1}))
}

func (v *visit) send(op history.Op) history.Op { return v.sendUntil(context.Background(), op) }

func (v *visit) sendUntil(ctx context.Context, op history.Op) history.Op {
	done := v.Do(ctx, op)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.rollbacks = max(v.rollbacks, done.Rollbacks)
	op.Key = done.Key
	if op.Kind == history.Call && op.Key != "" && op.Invalid == "" {
		v.calls = append(v.calls, op)
	}
	return done
}

// retry does as a good client would: it tries again with the same id until it learns what happened.
func (v *visit) retry(op history.Op) {
	for range 3 {
		done := v.send(op)
		if done.OK() || done.Status/100 == 4 && done.Code != "overloaded" || !nap(v.going, v.upTo(time.Second)) {
			return
		}
		op.Router = pick(v.rng, v.Routers)
	}
}

// repeat sends an earlier call again, more often a recent one.
func (v *visit) repeat(variant int) {
	v.mu.Lock()
	if len(v.calls) == 0 {
		v.mu.Unlock()
		return
	}
	op := pick(v.rng, v.calls[max(0, len(v.calls)-pick(v.rng, []int{4, 64, len(v.calls)})):])
	v.mu.Unlock()
	op.Router, op.Variant, op.Expect, op.Durable = v.router, variant, nil, v.rng.IntN(4) == 0
	v.send(op)
}

// twins sends one id through two routers at once.
func (v *visit) twins() {
	a := v.call()
	b := a
	b.Router = pick(v.rng, v.Routers)
	var both sync.WaitGroup
	both.Go(func() { v.send(a) })
	v.send(b)
	both.Wait()
}

func (v *visit) abandon() {
	op := v.call()
	op.Work = pick(v.rng, []history.Work{{}, {Sleep: 100 * time.Millisecond}, {Stream: 4}})
	ctx, cancel := context.WithTimeout(context.Background(), v.upTo(150*time.Millisecond))
	defer cancel()
	v.sendUntil(ctx, op)
}

// jam queues requests behind a slow one: one whose client leaves, one that cannot wait, and two far enough apart to have an order.
func (v *visit) jam() {
	var all sync.WaitGroup
	defer all.Wait()
	slow := v.call()
	hasty := v.call()
	early := v.call()
	slow.Work.Sleep = 1800 * time.Millisecond
	hasty.Wait = 100 * time.Millisecond
	all.Go(func() { v.send(slow) })
	time.Sleep(50 * time.Millisecond)
	all.Go(func() { v.send(hasty) })
	all.Go(func() { v.send(early) })
	v.abandon()
	time.Sleep(1200 * time.Millisecond)
	v.send(v.call())
}

func (v *visit) pause() {
	op := v.op(history.Pause)
	op.Query = pick(v.rng, []string{"", "?drop=memory", "?drop=true"})
	op.Wait = pick(v.rng, []time.Duration{defaultWait, defaultWait, 200 * time.Millisecond})
	if v.rng.IntN(4) == 0 {
		op.Expect = v.expectation()
	}
	v.send(op)
	v.get()
}

func (v *visit) move() {
	op := v.op(history.Resume)
	if v.rng.IntN(4) > 0 {
		op.Query = "?node=" + pick(v.rng, v.nodes)
	}
	v.send(op)
}

func (v *visit) get() { v.send(v.op(history.Get)) }
