package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/workload"
)

// ThrashLoads are the steps that thrash has unless others are chosen.
var ThrashLoads = []float64{0.25, 0.5, 0.75, 0.9, 1, 1.5, 2}

const (
	// lapLoad is the load of the first lap. It is the highest that Torpor aims to serve with no queue.
	lapLoad = 0.75
	// shortestStep lets a queue show that grows slowly, however many workers there are.
	shortestStep = 20 * time.Second
	// highestLoad is the limit of a step, far beyond any that says something new.
	highestLoad = 100
)

// thrash goes round the actors once, and lets that lap's requests end. Those are first wakes, which know little of what they will touch.
// Then it plays the steps, one straight after another.
func (c Crowd) thrash(ctx context.Context, r *run) error {
	lap := workload.Step{Load: lapLoad, Length: time.Duration(len(r.actors)) * workload.Gap(r.workers, lapLoad)}
	first, err := r.play(ctx, workload.Rounds(len(r.actors), r.workers, lap), nil, Stretch{"first lap, " + loadName(lapLoad), lap.Length})
	if err != nil {
		return err
	}
	steps := c.thrashSteps(r.workers)
	var stretches []Stretch
	for _, step := range steps {
		stretches = append(stretches, Stretch{loadName(step.Load), step.Length})
	}
	phases, err := r.play(ctx, workload.Rounds(len(r.actors), r.workers, steps...), nil, stretches...)
	if err != nil {
		return err
	}
	r.report.Phases = append(first, phases...)
	for i, p := range phases {
		if steps[i].Load > 1 && p.FloorGoodput > 0 {
			r.report.note("At %s, goodput was %.0f%% of the floor's.", p.Name, 100*p.Goodput/p.FloorGoodput)
		}
	}
	return nil
}

// thrashSteps shares Length among the loads. If that is zero, each that can be served gets the requests that a p99 needs.
func (c Crowd) thrashSteps(workers int) (steps []workload.Step) {
	for _, load := range c.Loads {
		length := c.Length / time.Duration(len(c.Loads))
		switch {
		case c.Length == 0 && load > 1: // Its queue grows without end, so its goodput counts, and its p99 only says how long it lasted.
			length = shortestStep
		case c.Length == 0:
			length = max(shortestStep, MinForP99*workload.Gap(workers, load))
		}
		steps = append(steps, workload.Step{Load: load, Length: length})
	}
	return steps
}

func loadName(load float64) string { return fmt.Sprintf("load %.0f%%", 100*load) }
