package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/workload"
)

// TargetP99 is the p99 that Torpor aims to keep.
const TargetP99 Millis = 500

// leadIn is the load before each step that is checked, but not timed. A step's traffic is a new draw, so it
// begins with none of its busy actors in RAM, and without this a short step would seem worse than a long one.
const leadIn = 10 * time.Second

// climb plays each of c.Climb's rates as a phase, and lets its requests end before the next.
// It stops once two in a row have missed the target, since one may do so by chance.
func (c Crowd) climb(ctx context.Context, r *run, active int) error {
	if len(c.Climb) == 0 {
		return nil
	}
	var steps []Phase
	for _, rate := range slices.Sorted(slices.Values(c.Climb)) {
		phase, err := c.playStep(ctx, r, fmt.Sprint("rate ", rate), active, rate, c.Step)
		if err != nil {
			return err
		}
		steps = append(steps, phase)
		n := len(steps)
		if n >= 2 && !steps[n-1].metTarget() && !steps[n-2].metTarget() {
			break
		}
	}
	r.report.Phases = append(r.report.Phases, steps...)
	r.report.Notes = append(r.report.Notes, describeHighestStep(steps))
	return nil
}

// playStep plays a lead-in, and then one phase at a rate for each worker.
func (c Crowd) playStep(ctx context.Context, r *run, name string, active int, rate float64, length time.Duration) (Phase, error) {
	arrivals := c.withHolds(workload.Agents(r.rand, active, rate*float64(r.workers), leadIn+length))
	for i := range arrivals {
		arrivals[i].At -= leadIn
	}
	phases, err := r.play(ctx, arrivals, nil, Stretch{name, length})
	if err != nil {
		return Phase{}, err
	}
	return phases[0], nil
}

func (p Phase) metTarget() bool { return p.Rows[0].Latency.P99 < TargetP99 }

// Wakes returns how many requests a second were answered by an actor that was not running.
func (p Phase) Wakes() (perSecond float64) {
	for _, row := range p.Rows {
		if slices.Contains(wokeFrom[1:], row.Name) {
			perSecond += float64(row.Requests) / p.Seconds
		}
	}
	return perSecond
}

// describeHighestStep describes the highest step that met the target.
func describeHighestStep(steps []Phase) string {
	for _, p := range slices.Backward(steps) {
		if p.metTarget() {
			return fmt.Sprintf("The highest step with a p99 under %v ms had %.1f requests a second, of which %.1f were wakes.",
				TargetP99, p.Offered, p.Wakes())
		}
	}
	return fmt.Sprintf("No step had a p99 under %v ms.", TargetP99)
}
