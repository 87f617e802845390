package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A load stops early once this many seconds' worth of it is unanswered, or the driver would run out of sockets.
const maxBacklog, leastBacklog = 4, 2000

// tally is what came of one load.
type tally struct {
	waits  map[string][]time.Duration // by Torpor-Woke-From
	events map[string]int
	errs   []error
	// gaveWay is set if the load stopped early.
	gaveWay bool
}

func newTally() *tally { return &tally{waits: map[string][]time.Duration{}, events: map[string]int{}} }

// offer is an open loop: work is due at random, whatever has become of the earlier work. It returns
// once all is done, with the time from the start to when the last was due, and the fault's error.
func (t *tally) offer(ctx context.Context, f *fleet, rate int, length time.Duration, fault fault, seed uint64, work func(due time.Time)) (_ time.Duration, err error) {
	var wg sync.WaitGroup
	var undoing time.Duration
	wg.Go(func() {
		sleep(ctx, length/4)
		undo := fault(f)
		sleep(ctx, min(faultFor, length/4))
		began := time.Now()
		err, undoing = undo(ctx), time.Since(began)
	})
	gaps := rand.New(rand.NewPCG(seed, 0))
	began := time.Now()
	var last time.Duration
	var backlog atomic.Int64
	for range int(float64(rate) * length.Seconds()) {
		last += time.Duration(gaps.ExpFloat64() / float64(rate) * float64(time.Second))
		due := began.Add(last)
		if time.Until(due) > 0 && !sleep(ctx, time.Until(due)) {
			break
		}
		t.gaveWay = backlog.Add(1) > int64(max(maxBacklog*rate, leastBacklog))
		if t.gaveWay {
			break
		}
		wg.Go(func() {
			defer backlog.Add(-1)
			work(due)
		})
	}
	wg.Wait()
	if t.gaveWay {
		t.events["s until it GAVE WAY"] = int(last.Seconds())
	}
	if undoing > 100*time.Millisecond {
		t.events["ms to undo the fault"] = int(undoing.Milliseconds())
	}
	return last, err
}

func (t *tally) verdict() error { return errors.Join(t.errs[:min(len(t.errs), 5)]...) }

func (t *tally) wakes() (all []time.Duration) {
	for from, waits := range t.waits {
		if from != "running" {
			all = append(all, waits...)
		}
	}
	return all
}

// held reports whether the load met the target.
func (t *tally) held() bool { return !t.gaveWay && quantile(t.wakes(), 0.99) < 500 }

// describe gives times from when a request was due to its answer's end, less the sleep that it asked for.
func (t *tally) describe(length time.Duration) string {
	wakes := t.wakes()
	var tiers []string
	for _, from := range slices.Sorted(maps.Keys(t.waits)) {
		tiers = append(tiers, fmt.Sprintf("%s %d (%d)", from, len(t.waits[from]), quantile(t.waits[from], 0.99)))
	}
	return fmt.Sprintf("%.0f wakes/s, p50 %d p99 %d max %d ms; %d wrong or unserved%s\n  from (p99): %s",
		float64(len(wakes))/length.Seconds(), quantile(wakes, 0.5), quantile(wakes, 0.99), quantile(wakes, 1),
		len(t.errs), counts(t.events), strings.Join(tiers, ", "))
}

// quantile is in milliseconds.
func quantile(waits []time.Duration, q float64) int64 {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[int(q*float64(len(waits)-1))].Milliseconds()
}

func counts(events map[string]int) (text string) {
	for _, event := range slices.Sorted(maps.Keys(events)) {
		text += fmt.Sprintf("; %d %s", events[event], event)
	}
	return text
}
