package bench

import (
	"math/rand/v2"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/workload"
)

const (
	// stormLength is the time within which a storm's actors wake. A shorter storm is another workload, with a far higher floor.
	stormLength = time.Minute
	// stormMargin is the least traffic that must come before a storm, and after it.
	stormMargin = 5 * time.Second
	// stormGroup is the group that workload.Storm gives its arrivals.
	stormGroup = "storm"
)

// stormTime is when a storm takes place in its run.
type stormTime struct {
	start, length time.Duration
}

// placeStorm puts a storm in the middle of a run. If it does not fit, it is squeezed into the middle half.
func placeStorm(run time.Duration) stormTime {
	length := stormLength
	if run < stormLength+2*stormMargin {
		length = run / 2
	}
	return stormTime{(run - length) / 2, length}
}

// addTo adds the cold actors' requests to those of the active ones.
// Only requests that are due during the storm count as its bystanders, since the others would thin out their tail.
func (t stormTime) addTo(arrivals []workload.Arrival, random *rand.Rand, active, cold int) []workload.Arrival {
	for i, a := range arrivals {
		arrivals[i].Group = "before and after"
		if t.start <= a.At && a.At < t.start+t.length {
			arrivals[i].Group = stormBystanders
		}
	}
	return workload.Sort(append(arrivals, workload.Storm(random, active, cold, t.start, t.length)...))
}

// describe adds the notes on a phase that had this storm.
func (t stormTime) describe(r *Report, p Phase) {
	var last float64
	for _, s := range p.Samples {
		if s.Group == stormGroup {
			last = max(last, s.end()-s.Hold.seconds())
		}
	}
	r.note("The storm lasted from %.0f s to %.0f s. Its last request was served at %.1f s.",
		t.start.Seconds(), (t.start + t.length).Seconds(), last)
	if t.length != stormLength {
		r.note("This storm was squeezed, so compare it only with its own floor. The true one needs a --duration of %v.",
			stormLength+2*stormMargin)
	}
}
