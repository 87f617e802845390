// Package workload draws the requests of the workloads, for the benchmark and the simulator alike.
package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// Arrival is a request that is due. A workload's arrivals are all drawn before it starts.
type Arrival struct {
	At, Hold time.Duration
	Actor    int
	Group    string
}

// These follow recorded runs of coding agents: see docs/benchmarks.md.
const (
	MeanHold     = 500 * time.Millisecond
	longestBurst = 113
)

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// logNormal draws from the heavy-tailed distribution with that median and 90th percentile.
func logNormal(r *rand.Rand, p50, p90 float64) float64 {
	return p50 * math.Pow(p90/p50, r.NormFloat64()/1.2816)
}

func drawBurst(r *rand.Rand) int {
	return int(min(max(math.Round(logNormal(r, 2, 30)), 1), longestBurst))
}

// ThinkTime draws the model's time between two tool calls.
func ThinkTime(r *rand.Rand) time.Duration { return seconds(logNormal(r, 5.7, 22)) }

// Hold draws how long a request keeps its worker. The mean is MeanHold.
func Hold(r *rand.Rand) time.Duration { return seconds(min(logNormal(r, 0.245, 1.14), 30)) }

// Agents draws requests at about rate a second. Prompts arrive at random, each
// for an idle actor picked by Zipf's law, and start a burst of tool calls with think time between them.
//
// Bursts have a heavy tail, so the load of one draw can be far from rate. It takes the nearest of several.
func Agents(r *rand.Rand, actors int, rate float64, length time.Duration) []Arrival {
	want := rate * length.Seconds()
	var best []Arrival
	for range 50 {
		if a := drawPrompts(r, actors, rate, length); math.Abs(float64(len(a))-want) < math.Abs(float64(len(best))-want) {
			best = a
		}
		if math.Abs(float64(len(best))-want) < want/100 {
			break
		}
	}
	return Sort(best)
}

// AgentsAtOnce is Agents for a large crowd, whose many draws would take too long. It makes one draw,
// of twice the length, and stretches or squeezes its start to give the rate. In a large crowd that changes the times by a few percent.
func AgentsAtOnce(r *rand.Rand, actors int, rate float64, length time.Duration) []Arrival {
	drawn := 2 * length
	arrivals := Sort(drawPrompts(r, actors, rate, drawn))
	if want := int(math.Round(rate * length.Seconds())); want < len(arrivals) {
		drawn = arrivals[want].At
		arrivals = arrivals[:want]
	}
	for i := range arrivals {
		arrivals[i].At = time.Duration(float64(arrivals[i].At) / float64(drawn) * float64(length))
	}
	return arrivals
}

func drawPrompts(r *rand.Rand, actors int, rate float64, length time.Duration) (arrivals []Arrival) {
	const (
		meanBurst = 11.5
		warmUp    = 30 * time.Minute // so that the run starts among bursts of every age
	)
	popularity := make([]float64, actors) // cumulative
	var total float64
	for i := range popularity {
		total += 1 / float64(i+1)
		popularity[i] = total
	}
	idleFrom := slices.Repeat([]time.Duration{-warmUp}, actors)
	for now := -warmUp; now < length; now += seconds(r.ExpFloat64() * meanBurst / rate) {
		actor := sort.SearchFloat64s(popularity, r.Float64()*total)
		for tries := 0; idleFrom[actor] > now && tries < 100; tries++ {
			actor = sort.SearchFloat64s(popularity, r.Float64()*total)
		}
		at := max(now, idleFrom[actor])
		for range drawBurst(r) {
			hold := Hold(r)
			if 0 <= at && at < length {
				arrivals = append(arrivals, Arrival{At: at, Hold: hold, Actor: actor})
			}
			at += hold + ThinkTime(r)
		}
		idleFrom[actor] = at
	}
	return arrivals
}

// Storm wakes n actors from first on, once each within length, and a third of them in its first sixth.
func Storm(r *rand.Rand, first, n int, start, length time.Duration) (arrivals []Arrival) {
	for i := range n {
		from, span := start, length/6
		if i >= n/3 {
			from, span = start+span, length-span
		}
		at := from + time.Duration(r.Float64()*float64(span))
		arrivals = append(arrivals, Arrival{At: at, Hold: Hold(r), Actor: first + i, Group: "storm"})
	}
	return arrivals
}

// ThrashLoads are the steps of thrash, as shares of what the workers could serve if waking took no time.
var ThrashLoads = []float64{0.25, 0.5, 0.75, 1, 1.5, 2}

// Thrash plays each of ThrashLoads for the same time.
func Thrash(actors, workers int, length time.Duration) []Arrival {
	var steps []Step
	for _, load := range ThrashLoads {
		steps = append(steps, Step{load, length})
	}
	return Rounds(actors, workers, steps...)
}

// Step is a time of even load.
type Step struct {
	Load   float64 // Load is a share of what the workers could serve if waking took no time.
	Length time.Duration
}

// Gap returns the time between two requests at a load.
func Gap(workers int, load float64) time.Duration {
	return time.Duration(float64(MeanHold) / float64(workers) / load)
}

// Rounds goes round the actors, so that the next is always the one that LRU would evict first.
func Rounds(actors, workers int, steps ...Step) (arrivals []Arrival) {
	var start time.Duration
	for _, step := range steps {
		for at := time.Duration(0); at < step.Length; at += Gap(workers, step.Load) {
			arrivals = append(arrivals, Arrival{At: start + at, Hold: MeanHold, Actor: len(arrivals) % actors})
		}
		start += step.Length
	}
	return arrivals
}

// Sort puts arrivals in the order in which they are due.
func Sort(a []Arrival) []Arrival {
	slices.SortFunc(a, func(x, y Arrival) int { return cmp.Compare(x.At, y.At) })
	return a
}
