package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/internal/lab/workload"
)

// SaveTiers are the places where the actors of Saves can wait between requests. In "unsaved" they are not paused at all.
var SaveTiers = []string{"unsaved", "memory", "disk", "store"}

const (
	// savesScale makes the template so small that RAM holds all the actors.
	savesScale = 0.05
	// settleTime lets the cluster finish with the garbage of one phase before the next is measured.
	settleTime = 6 * time.Second
)

// Saves finds what a small save costs. It plays the traffic of `packed` once for each tier, and puts each actor back
// there after each request. Saves happen only at those pauses.
type Saves struct {
	Tiers     []string
	PerWorker int     // PerWorker is the number of actors for each worker.
	Rate      float64 // Rate is the requests a second for each worker.
	Length    time.Duration
}

func (s Saves) needs(cfg Config) (int64, []string) {
	actors := int64(s.PerWorker * cfg.Nodes * cfg.Workers)
	return actors*model.Small.Size() + model.Full.Scaled(savesScale).Size(), []string{"--node-memory=6GiB", "--checkpoint-every=10m"}
}

func (s Saves) check(cfg Config) error {
	for _, tier := range s.Tiers {
		if !slices.Contains(SaveTiers, tier) {
			return fmt.Errorf("%q is not a tier: choose from %s", tier, strings.Join(SaveTiers, ", "))
		}
	}
	switch {
	case len(cfg.Routers) > 0:
		return errors.New("this benchmark needs a cluster that it starts: give --nodes")
	case s.PerWorker < 1 || s.Rate <= 0 || s.Length <= 0:
		return errors.New("--per-worker, --rate and --duration must be above zero")
	}
	return nil
}

func (s Saves) run(ctx context.Context, r *run) error {
	r.report.describe("saves", model.Small)
	base := model.Full.Scaled(savesScale)
	r.report.LiveBytes = base.Size()
	if err := r.createTemplate(ctx, base, &model.New(base, r.rand).Layout); err != nil {
		return err
	}
	if err := r.createActors(ctx, s.PerWorker*r.workers, model.Small); err != nil {
		return err
	}
	idle, err := s.idleProcessors(ctx, r)
	if err != nil {
		return err
	}
	r.report.note("With no requests, the cluster kept %.2f processors busy. The next figures are without that.", idle)
	costs := map[string]Millis{}
	for _, tier := range s.Tiers {
		phase, err := s.playTier(ctx, r, tier)
		if err != nil {
			return err
		}
		r.report.Phases = append(r.report.Phases, phase)
		costs[tier] = Millis(1000 * (phase.Processors - idle) / phase.Goodput)
		r.report.note("A request in the tier %q cost %v ms of CPU time.", tier, costs[tier])
	}
	if slices.Contains(s.Tiers, "unsaved") && slices.Contains(s.Tiers, "memory") {
		r.report.note("So a save cost %v ms.", costs["memory"]-costs["unsaved"])
	}
	return r.checkAnswers(ctx)
}

// idleProcessors returns how many processors the cluster keeps busy when it gets no requests.
func (s Saves) idleProcessors(ctx context.Context, r *run) (float64, error) {
	r.progress.begin("idle", 0)
	_ = sleepUntil(ctx, time.Now().Add(settleTime)) // The next sleep then fails too.
	before := r.usage(ctx)
	err := sleepUntil(ctx, time.Now().Add(s.Length/2))
	return r.usage(ctx).processorsSince(before), err
}

// playTier puts every actor in a tier, and then measures the traffic.
func (s Saves) playTier(ctx context.Context, r *run, tier string) (Phase, error) {
	drop, pauses := map[string]client.Drop{"memory": client.DropNothing, "disk": client.DropMemory, "store": client.DropAll}[tier]
	send := func(ctx context.Context, a *benchActor, due time.Time, _ workload.Arrival) Sample {
		sample := r.work(ctx, a, due, 0)
		if pauses {
			began := time.Now()
			if err := r.pause(ctx, a, drop); err != nil {
				r.report.noteCheck(a.id, err)
			}
			sample.Pause = millis(time.Since(began))
		}
		return sample
	}
	err := each(ctx, r.actors, len(r.nodes), func(ctx context.Context, a *benchActor) error {
		send(ctx, a, time.Now(), workload.Arrival{})
		return nil
	})
	if err != nil {
		return Phase{}, err
	}
	arrivals := workload.Agents(r.rand, len(r.actors), s.Rate*float64(r.workers), s.Length)
	phases, err := r.playWith(ctx, send, arrivals, Stretch{tier, s.Length})
	if err != nil {
		return Phase{}, err
	}
	return phases[0], nil
}

func (Saves) audit(ctx context.Context, r *run) error { return r.compareEveryByte(ctx) }
