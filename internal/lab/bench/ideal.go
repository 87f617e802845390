package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench/model"
)

// warmRequests is how many requests find a crowd's warm times. Each tool of a varied crowd gets about a third of them.
const warmRequests = 21

// findWarmTimes sets warmTimes from one more actor, which never sleeps, and is deleted before the load begins.
// To time one of the crowd would change what has been learnt of its working set.
func (r *run) findWarmTimes(ctx context.Context, shape model.Shape) (err error) {
	r.progress.begin("timing a warm guest", 0)
	s := r.addActor(shape)
	defer func() {
		r.actors = r.actors[:len(r.actors)-1]
		err = errors.Join(err, ignoreNotFound(r.routers[0].DeleteActor(context.WithoutCancel(ctx), s.id)))
	}()
	if err := r.start(ctx, s); err != nil {
		return err
	}
	var samples []Sample
	for range warmRequests {
		sample := r.work(ctx, s, time.Now(), 0)
		if sample.Error != "" {
			return errors.New(sample.Error)
		}
		samples = append(samples, sample)
	}
	r.checkAnswersOf(s)
	r.warmTimes = workTimes(samples, func(s []Millis) Millis { return spread(s).P50 })
	return nil
}

// workTimes picks, for each kind of request, one of the guests' times before their holds.
func workTimes(samples []Sample, pick func([]Millis) Millis) map[string]Millis {
	times := map[string][]Millis{}
	for _, s := range samples {
		times[s.kind()] = append(times[s.kind()], s.Timing["actor"]-s.Stalled)
	}
	picked := map[string]Millis{}
	for kind, took := range times {
		picked[kind] = pick(took)
	}
	return picked
}

// idealJob is a request on a worker whose wakes are free.
type idealJob struct {
	*Sample
	left float64 // left is the seconds of work that remain.
}

// rank puts a storm's requests after all others.
func (j *idealJob) rank() int {
	if j.Group == stormGroup {
		return 1
	}
	return 0
}

// setFloors plays the samples' arrivals on ideal workers, and sets each one's Floor to the latency that it has there.
//
// A request takes its hold and its warm time. Any worker can serve any actor, a wake or a stop is free, and an actor serves one
// request at a time. Requests go in the order in which they came, but a storm's give way to the others at once.
// So this is the floor of a fair order: a scheduler that favours short requests can beat it at some percentiles.
//
// Preconditions: the samples are in the order of At.
func setFloors(samples []Sample, workers int, warmTimes map[string]Millis) {
	var line []*idealJob // line has the unfinished requests, in the order in which they get workers.
	var now float64
	for next := 0; next < len(samples) || len(line) > 0; {
		arrival := math.Inf(1)
		if next < len(samples) {
			arrival = samples[next].At
		}
		running := firstOfEachActor(line, workers)
		step := arrival - now
		for _, j := range running {
			step = min(step, j.left)
		}
		arrives := step == arrival-now
		now += step
		for _, j := range running {
			j.left -= step
			if j.left <= 0 {
				j.Floor = new(max(0, Millis(1000*(now-j.At))-j.Hold))
			}
		}
		line = slices.DeleteFunc(line, func(j *idealJob) bool { return j.Floor != nil })
		if arrives {
			s := &samples[next]
			next++
			line = append(line, &idealJob{s, (s.Hold + warmTimes[s.kind()]).seconds()})
			slices.SortStableFunc(line, func(a, b *idealJob) int { return cmp.Compare(a.rank(), b.rank()) })
		}
	}
}

// firstOfEachActor returns up to limit jobs from the head of the line, no two of which are for one actor.
func firstOfEachActor(line []*idealJob, limit int) (picked []*idealJob) {
	busy := map[string]bool{}
	for _, j := range line {
		if len(picked) == limit {
			break
		}
		if !busy[j.Actor] {
			busy[j.Actor] = true
			picked = append(picked, j)
		}
	}
	return picked
}

// floorOf returns the distribution of the samples' floors, or nil if they have none.
func floorOf(samples []Sample) *Spread {
	var floors []Millis
	for _, s := range samples {
		if s.Floor != nil {
			floors = append(floors, *s.Floor)
		}
	}
	if len(floors) == 0 {
		return nil
	}
	return new(spread(floors))
}

// floorGoodput returns the answers a second that ideal workers give between two moments.
//
// Preconditions: setFloors has run.
func floorGoodput(samples []Sample, from, to float64) float64 {
	var answers float64
	for _, s := range samples {
		if end := s.At + (*s.Floor + s.Hold).seconds(); from <= end && end <= to {
			answers++
		}
	}
	return answers / (to - from)
}
