package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/workload"
)

// RequestParts are the parts of Requests, in the order in which they run.
var RequestParts = []string{"idle", "one", "wake", "faults", "climb"}

const (
	// climbP99 is the p99 under which a rate counts as served.
	climbP99 Millis = 100
	// fewActors is how many actors the parts "wake" and "faults" use.
	fewActors = 64
	// wakeGap is the time between two wakes, which is long enough that they seldom overlap.
	wakeGap = time.Second / 16
)

// Requests measures what Torpor adds to a request that has next to nothing to do, for actors that are awake or in RAM.
type Requests struct {
	Parts  []string
	Actors int
	// Rate is the requests a second under faults, and at the climb's first step.
	Rate float64
	// Step is the length of each phase.
	Step time.Duration
}

func (w Requests) needs(Config) (int64, []string) {
	return 1<<30 + int64(w.Actors)<<20, []string{"--node-memory=12GiB"}
}

func (w Requests) check(cfg Config) error {
	for _, part := range w.Parts {
		if !slices.Contains(RequestParts, part) {
			return fmt.Errorf("--parts has %q: use any of %s", part, strings.Join(RequestParts, ", "))
		}
	}
	if w.Actors < 1 || !(w.Rate > 0) || w.Step <= 0 {
		return errors.New("--actors, --rate and --step must be above zero")
	}
	if len(cfg.Routers) > 0 && slices.Contains(w.Parts, "idle") {
		return errors.New("the part idle needs a cluster that the benchmark starts: give --nodes, or other --parts")
	}
	if (len(cfg.Routers) > 0 || cfg.Nodes < 3) && slices.Contains(w.Parts, "faults") {
		return errors.New("the part faults needs --nodes 3 or more: give that, or other --parts")
	}
	return nil
}

func (w Requests) run(ctx context.Context, r *run) error {
	r.report.Workload = "requests"
	r.report.Shape = "Each is Python, and only counts its requests."
	if slices.Contains(w.Parts, "idle") {
		w.idle(ctx, r)
	}
	c, err := createCounters(ctx, r, w.Actors)
	if err != nil {
		return err
	}
	parts := map[string]func(context.Context, *counters) error{"one": w.one, "wake": w.wake, "faults": w.faults, "climb": w.climb}
	for _, name := range RequestParts {
		if part := parts[name]; part != nil && slices.Contains(w.Parts, name) {
			if err := part(ctx, c); err != nil {
				return err
			}
		}
	}
	return nil
}

// audit has nothing left to do, since each answer shows all that its actor holds.
func (Requests) audit(context.Context, *run) error { return nil }

// idle measures a cluster that has no actors.
func (w Requests) idle(ctx context.Context, r *run) {
	r.progress.begin("idling", 0)
	sleepUntil(ctx, time.Now().Add(w.Step)) // The nodes are still starting their spare sandboxes.
	before := usage{cpu: r.cpu(), at: time.Now()}
	sleepUntil(ctx, time.Now().Add(w.Step))
	after := usage{cpu: r.cpu(), at: time.Now()}
	r.report.note("The idle cluster kept %.3f processors busy.", after.processorsSince(before))
}

// one sends one actor a request whenever it has answered the last.
func (w Requests) one(ctx context.Context, c *counters) error {
	if err := c.wake(ctx, 1); err != nil {
		return err
	}
	c.progress.begin("one at a time", 0)
	var samples []Sample
	before := c.usage(ctx)
	start := time.Now()
	for time.Since(start) < w.Step && ctx.Err() == nil {
		samples = append(samples, c.send(ctx, c.actors[0], time.Now(), workload.Arrival{}))
	}
	c.report.Phases = append(c.report.Phases, c.newPhase("one at a time", start, w.Step, samples, before, c.usage(ctx)))
	return ctx.Err()
}

// wake calls actors that have gone to sleep by themselves, and have been saved.
func (w Requests) wake(ctx context.Context, c *counters) error {
	n := min(w.Actors, fewActors)
	if err := c.wake(ctx, n); err != nil {
		return err
	}
	c.progress.begin("waiting for actors to sleep", n)
	var arrivals []workload.Arrival
	for i, s := range c.actors[:n] {
		err := poll(ctx, func() bool {
			a, err := c.routerOf(s, 0).Actor(ctx, s.id)
			return err == nil && a.State == "asleep"
		})
		if err != nil {
			return fmt.Errorf("wait for %s to sleep: %w", s.id, err)
		}
		c.progress.step()
		arrivals = append(arrivals, workload.Arrival{At: time.Duration(i) * wakeGap, Actor: i})
	}
	sleepUntil(ctx, time.Now().Add(w.Step)) // A save may come some time after the freeze.
	_, err := c.playPhase(ctx, "wake", arrivals, time.Duration(n)*wakeGap)
	return err
}

// climb doubles the rate until the p99 is too high, and then halves the ratio that is left three times.
func (w Requests) climb(ctx context.Context, c *counters) error {
	var served, missed float64
	for rate, narrowed := w.Rate, 0; narrowed <= 3; {
		if err := c.wake(ctx, w.Actors); err != nil {
			return err
		}
		p, err := c.playPhase(ctx, fmt.Sprintf("%.0f a second", rate), workload.Uneven(c.rand, w.Actors, rate, w.Step), w.Step)
		if err != nil {
			return err
		}
		if p.Rows[0].Latency.P99 < climbP99 {
			served = rate
		} else {
			missed = rate
		}
		if served == 0 {
			break
		}
		rate *= 2
		if missed > 0 {
			rate = math.Sqrt(served * missed)
			narrowed++
		}
	}
	c.report.note("The p99 was under %.0f ms at %.0f requests a second, and not at %.0f.", float64(climbP99), served, missed)
	return nil
}

// playPhase plays a load, and adds it to the report.
func (c *counters) playPhase(ctx context.Context, name string, arrivals []workload.Arrival, length time.Duration) (Phase, error) {
	phases, err := c.playWith(ctx, c.send, arrivals, Stretch{name, length})
	if err != nil {
		return Phase{}, err
	}
	c.report.Phases = append(c.report.Phases, phases...)
	return phases[0], nil
}
