package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/workload"
)

// Stretch is a part of a load that gets a phase of its own in the report. Each begins where the last one ends.
type Stretch struct {
	Name   string        `json:"name"`
	Length time.Duration `json:"length"`
}

// play sends each request when it is due, whatever became of those before it.
// It returns a phase for each stretch. Requests that are due before 0 are in none.
func (r *run) play(ctx context.Context, arrivals []workload.Arrival, f *fault, stretches ...Stretch) ([]Phase, error) {
	return r.playWith(ctx, r.workSender(f), arrivals, stretches...)
}

// sender makes the request of one arrival, which is due now.
type sender func(ctx context.Context, s *benchActor, due time.Time, a workload.Arrival) Sample

// workSender returns a sender of the model's requests. f, unless it is nil, names each request's group.
func (r *run) workSender(f *fault) sender {
	return func(ctx context.Context, s *benchActor, due time.Time, a workload.Arrival) Sample {
		s.mu.Lock()
		lastNode := s.node
		s.mu.Unlock()
		sample := r.work(ctx, s, due, a.Hold)
		sample.Group = a.Group
		if f != nil {
			sample.Group = f.group(due, lastNode, "")
		}
		return sample
	}
}

// playWith is play for any kind of request.
func (r *run) playWith(ctx context.Context, send sender, arrivals []workload.Arrival, stretches ...Stretch) ([]Phase, error) {
	what := r.report.Workload
	if len(stretches) == 1 {
		what = stretches[0].Name
	}
	r.progress.begin(what, len(arrivals))
	first := r.usage(ctx)
	start := time.Now()
	if len(arrivals) > 0 && arrivals[0].At < 0 {
		start = start.Add(-arrivals[0].At)
	}
	samples, marks := r.sendAll(ctx, send, arrivals, start, stretches, first)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if r.warmTimes != nil {
		setFloors(samples, r.workers, r.warmTimes)
	}
	return r.sumUp(start, stretches, samples, marks), nil
}

// sendAll sends each arrival at its time from start, and returns when all have ended. Each sample's At counts from start too.
// marks has the usage at the start and at the end of each stretch. If start has come, the first of them is before.
func (r *run) sendAll(
	ctx context.Context, send sender, arrivals []workload.Arrival, start time.Time, stretches []Stretch, before usage,
) (samples []Sample, marks []usage) {
	samples = make([]Sample, len(arrivals))
	marks = []usage{before}
	var wg sync.WaitGroup
	wg.Go(func() {
		if time.Now().Before(start) {
			sleepUntil(ctx, start)
			marks[0] = r.usage(ctx)
		}
		end := start
		for _, stretch := range stretches {
			end = end.Add(stretch.Length)
			sleepUntil(ctx, end)
			marks = append(marks, r.usage(ctx))
		}
	})
	for i, a := range arrivals {
		due := start.Add(a.At)
		s := r.actors[a.Actor]
		if sleepUntil(ctx, due) != nil {
			break
		}
		wg.Go(func() {
			samples[i] = send(ctx, s, due, a)
			samples[i].At = a.At.Seconds()
			r.progress.addSample(samples[i])
		})
	}
	wg.Wait()
	return samples, marks
}

// sumUp returns a phase for each stretch. The samples are in the order of At.
func (r *run) sumUp(start time.Time, stretches []Stretch, samples []Sample, marks []usage) (phases []Phase) {
	index := func(t time.Duration) int {
		at, _ := slices.BinarySearchFunc(samples, t.Seconds(), func(s Sample, t float64) int { return cmp.Compare(s.At, t) })
		return at
	}
	var from time.Duration
	for i, stretch := range stretches {
		to := from + stretch.Length
		own := slices.Clone(samples[index(from):index(to)])
		for j := range own {
			own[j].due = start.Add(seconds(own[j].At))
		}
		p := r.newPhase(stretch.Name, start.Add(from), stretch.Length, own, marks[i], marks[i+1])
		// Under overload, much of what is answered in a phase was due in an earlier one.
		p.Goodput, p.Serving = throughput(samples, from.Seconds(), to.Seconds(), r.workers)
		p.Cost = newCost(int(p.Goodput*p.Seconds+0.5), marks[i], marks[i+1])
		if r.warmTimes != nil {
			p.FloorGoodput = floorGoodput(samples, from.Seconds(), to.Seconds())
			p.WorkerTime = newWorkerTime(p, samples, from.Seconds(), r.workers, r.warmTimes)
		}
		phases = append(phases, p)
		from = to
	}
	return phases
}
