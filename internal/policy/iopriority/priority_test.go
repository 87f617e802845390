package iopriority

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const mib = 1 << 20

// fakeLink carries bytes in the order in which they were sent for.
type fakeLink struct {
	rate float64 // bytes a second
	trip time.Duration

	mu   sync.Mutex
	free time.Time
}

func (w *fakeLink) carry(n int) error {
	w.mu.Lock()
	if now := time.Now(); w.free.Before(now) {
		w.free = now
	}
	w.free = w.free.Add(time.Duration(float64(n) / w.rate * float64(time.Second)))
	end := w.free
	w.mu.Unlock()
	time.Sleep(time.Until(end) + w.trip)
	return nil
}

type doer func(context.Context, int, func() error) error

func unordered(_ context.Context, _ int, transfer func() error) error { return transfer() }

// storm has wakes begin a millisecond apart, each to fetch 24 MiB with 8 requests open, while a bystander faults.
func storm(t *testing.T, w *fakeLink, do doer, wakes int) (took []time.Duration, worstFault time.Duration) {
	took = make([]time.Duration, wakes)
	synctest.Test(t, func(t *testing.T) {
		w.free = time.Time{}
		var all sync.WaitGroup
		for i := range wakes {
			ctx := With(t.Context(), Prefetch)
			began := time.Now()
			all.Go(func() {
				var reads sync.WaitGroup
				for range 8 {
					reads.Go(func() {
						for range 3 {
							do(ctx, mib, func() error { return w.carry(mib) })
						}
					})
				}
				reads.Wait()
				took[i] = time.Since(began)
			})
			time.Sleep(time.Millisecond)
		}
		for range 20 {
			began := time.Now()
			do(t.Context(), 4096, func() error { return w.carry(4096) })
			worstFault = max(worstFault, time.Since(began))
		}
		all.Wait()
	})
	return took, worstFault
}

func TestASaturatedLinkServesFaultsAndTheOldestWakeFirst(t *testing.T) {
	w := &fakeLink{rate: 75e6, trip: 3 * time.Millisecond}
	plain, plainFault := storm(t, w, unordered, 10)
	took, fault := storm(t, w, new(Link).Do, 10)
	t.Logf("unordered: wakes %v, fault %v\nordered: wakes %v, fault %v", plain, plainFault, took, fault)
	if fault > 60*time.Millisecond || !slices.IsSorted(took) || took[0] > 500*time.Millisecond {
		t.Error("faults or the first wakes waited behind later wakes")
	}
	if took[9] > plain[9]*102/100 {
		t.Error("the link was left idle")
	}
}

func TestAFastLinkIsNotHeldBack(t *testing.T) {
	for _, w := range []*fakeLink{
		{rate: 3e9, trip: 200 * time.Microsecond},
		{rate: 1e9, trip: 3 * time.Millisecond},
		{rate: 1e9, trip: 40 * time.Millisecond},
	} {
		for _, wakes := range []int{1, 40} {
			plain, _ := storm(t, w, unordered, wakes)
			took, _ := storm(t, w, new(Link).Do, wakes)
			t.Logf("%.0e B/s, %v, %d wakes: unordered %v, ordered %v", w.rate, w.trip, wakes, slices.Max(plain), slices.Max(took))
			if slices.Max(took) > slices.Max(plain)*105/100+8*w.trip {
				t.Error("that is more than the few round trips in which the window opens")
			}
		}
	}
}

func TestWhoGoesWhileWakesWait(t *testing.T) {
	var q Queue
	now := time.Unix(1000, 0)
	var started [classes]int
	add := func(c Class, n int) (last *Request) {
		for range n {
			last = &Request{Class: c, Bytes: 4 * mib, Start: func() { started[c]++ }}
			q.Add(last, now)
		}
		return last
	}
	want := func(what string, counts [classes]int) {
		t.Helper()
		if started != counts {
			t.Errorf("%s: started %v, want %v", what, started, counts)
		}
	}
	add(Prefetch, 2)
	awaited := add(Prefetch, 1)
	add(Upload, 5)
	add(Background, 5)
	add(Fault, 5)
	want("all faults, and the floor of each other class", [classes]int{5, 1, 2, 0, 1})
	q.Hurry(awaited, now)
	want("a prefetch that a fault waits for", [classes]int{5, 2, 2, 0, 1})
	q.Step(now.Add(2 * stuckAfter))
	want("once those are stuck, and no wake waits", [classes]int{5, 3, 5, 0, 2})
}

func TestRepairGoesBeforeOlderBackgroundWorkAndStarvesNone(t *testing.T) {
	var q Queue
	now := time.Unix(1000, 0)
	var started [classes]int
	for _, c := range []Class{Background, Repair, Prefetch} {
		now = now.Add(time.Millisecond)
		for range 5 {
			q.Add(&Request{Class: c, Since: now, Bytes: 4 * mib, Start: func() { started[c]++ }}, now)
		}
	}
	if want := ([classes]int{Prefetch: 1, Repair: 1, Background: 1}); started != want {
		t.Errorf("started %v, want %v", started, want)
	}
}

func TestAWaiterCanGiveUpOrBeHurried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Link
		ctx := With(t.Context(), Prefetch)
		began := time.Now()
		go l.Do(ctx, normalFloor, func() error { <-ctx.Done(); return nil })
		synctest.Wait()
		brief, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		if l.Do(brief, mib, func() error { return nil }) == nil {
			t.Error("a transfer went past a full window")
		}
		hurried, hurry := WithHurry(ctx)
		time.AfterFunc(time.Millisecond, hurry)
		l.Do(hurried, mib, func() error { return nil })
		if time.Since(began) != 2*time.Millisecond {
			t.Errorf("the hurried transfer went after %v", time.Since(began))
		}
	})
}

func TestDelayIsWhatTheLatestWakesWaited(t *testing.T) {
	var q Queue
	now := time.Unix(1000, 0)
	carry := func(class Class, took time.Duration) {
		r := &Request{Class: class, Bytes: mib, Start: func() {}}
		q.Add(r, now)
		now = now.Add(took)
		q.Done(r, true, now)
	}
	carry(Prefetch, 3*time.Second)
	carry(Upload, forgetAfter/2)
	if d := q.Delay(now); d != 3*time.Second {
		t.Errorf("after a slow wake and a long quiet, the delay is %v", d)
	}
	for range 4 {
		carry(Prefetch, time.Millisecond)
		now = now.Add(recentPeriod)
	}
	if d := q.Delay(now); d != time.Millisecond {
		t.Errorf("after quick wakes, the delay is %v", d)
	}
}

func TestAVerySlowLinkTakesPrefetchInParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &fakeLink{rate: 2.5e6, trip: time.Millisecond}
		link := new(Link)
		fault := func() time.Duration {
			began := time.Now()
			link.Do(t.Context(), 4096, func() error { return w.carry(4096) })
			return time.Since(began)
		}
		wake := func() time.Duration {
			ctx := With(t.Context(), Prefetch)
			began := time.Now()
			var reads sync.WaitGroup
			for range 20 {
				reads.Go(func() {
					next := 0
					link.DoParts(ctx, mib, func(off, n int) error {
						if off != next || n < 1 {
							t.Errorf("%d bytes at %d follow %d", n, off, next)
						}
						next += n
						return w.carry(n)
					})
					if next != mib {
						t.Errorf("the parts came to %d", next)
					}
				})
			}
			reads.Wait()
			return time.Since(began)
		}
		fault()
		wake() // from which it learns

		took := make(chan time.Duration)
		go func() { took <- wake() }()
		for range 20 {
			time.Sleep(100 * time.Millisecond)
			if d := fault(); d > 4*targetDelay {
				t.Errorf("a fault took %v", d)
			}
		}
		if d := <-took; d.Seconds() > 1.02*20*mib/w.rate || link.Delay() < d*9/10 {
			t.Errorf("the wake took %v, and the link's delay is %v", d, link.Delay())
		}

		w.rate = 1e9
		if d := wake(); d > 50*time.Millisecond {
			t.Errorf("once the link was quick again, a wake took %v", d)
		}
	})
}

func TestOneLateReadDoesNotMakeALinkSlowForGood(t *testing.T) {
	for _, c := range []struct {
		rate    float64
		hasRoom bool
	}{{400e6, true}, {120e6, true}, {70e6, true}, {20e6, false}, {2.5e6, false}} {
		synctest.Test(t, func(t *testing.T) {
			w := &fakeLink{rate: c.rate, trip: 2 * time.Millisecond}
			link := new(Link)
			if got := link.BytesPerFault(); got != 0 {
				t.Errorf("an unused link carries %d bytes for each fault", got)
			}
			began := time.Now()
			link.Do(t.Context(), 4096, func() error { return w.carry(4096) })
			want := c.rate * time.Since(began).Seconds()

			ctx := With(t.Context(), Prefetch)
			link.Do(ctx, mib, func() error { time.Sleep(Slow); return nil })
			var reads sync.WaitGroup
			for range 48 {
				reads.Go(func() { link.DoParts(ctx, mib/2, func(_, n int) error { return w.carry(n) }) })
			}
			reads.Wait()
			got := float64(link.BytesPerFault())
			if link.HasRoom() != c.hasRoom || got < want*2/3 || got > want*1.1 {
				t.Errorf("at %.0f MB/s, HasRoom is %v, and a fault is worth %.0f bytes, want %.0f", c.rate/1e6, link.HasRoom(), got, want)
			}
		})
	}
}
