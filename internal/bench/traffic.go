package bench

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// arrival is a request that is due. A workload's arrivals are all drawn before it starts.
type arrival struct {
	at, hold time.Duration
	actor    int
	group    string
}

// These follow recorded runs of coding agents: see docs/benchmarks.md.
const (
	meanHold     = 500 * time.Millisecond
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
func drawThought(r *rand.Rand) time.Duration { return seconds(logNormal(r, 5.7, 22)) }

// drawHold has the mean meanHold.
func drawHold(r *rand.Rand) time.Duration { return seconds(min(logNormal(r, 0.245, 1.14), 30)) }

// agentTraffic draws requests at about rate a second. Prompts arrive at random, each
// for an idle actor picked by Zipf's law, and start a burst of tool calls with thought between them.
//
// Bursts have a heavy tail, so the load of one draw can be far from rate. It takes the nearest of several.
func agentTraffic(r *rand.Rand, actors int, rate float64, length time.Duration) []arrival {
	want := rate * length.Seconds()
	var best []arrival
	for range 50 {
		if a := drawPrompts(r, actors, rate, length); math.Abs(float64(len(a))-want) < math.Abs(float64(len(best))-want) {
			best = a
		}
	}
	return sortArrivals(best)
}

func drawPrompts(r *rand.Rand, actors int, rate float64, length time.Duration) (arrivals []arrival) {
	const (
		meanBurst = 11.5
		runUp     = 30 * time.Minute // so that the run starts among bursts of every age
	)
	popularity := make([]float64, actors) // cumulative
	var total float64
	for i := range popularity {
		total += 1 / float64(i+1)
		popularity[i] = total
	}
	idleFrom := slices.Repeat([]time.Duration{-runUp}, actors)
	for now := -runUp; now < length; now += seconds(r.ExpFloat64() * meanBurst / rate) {
		actor := sort.SearchFloat64s(popularity, r.Float64()*total)
		for tries := 0; idleFrom[actor] > now && tries < 100; tries++ {
			actor = sort.SearchFloat64s(popularity, r.Float64()*total)
		}
		at := max(now, idleFrom[actor])
		for range drawBurst(r) {
			hold := drawHold(r)
			if 0 <= at && at < length {
				arrivals = append(arrivals, arrival{at: at, hold: hold, actor: actor})
			}
			at += hold + drawThought(r)
		}
		idleFrom[actor] = at
	}
	return arrivals
}

// stormTraffic wakes n actors from first on, once each within length, and a third of them in its first sixth.
func stormTraffic(r *rand.Rand, first, n int, start, length time.Duration) (arrivals []arrival) {
	for i := range n {
		from, span := start, length/6
		if i >= n/3 {
			from, span = start+span, length-span
		}
		at := from + time.Duration(r.Float64()*float64(span))
		arrivals = append(arrivals, arrival{at: at, hold: drawHold(r), actor: first + i, group: "storm"})
	}
	return arrivals
}

// thrashLoads are the steps of thrash, as shares of what the workers could serve if waking took no time.
var thrashLoads = []float64{0.25, 0.5, 0.75, 1, 1.5, 2}

// thrashTraffic goes round the actors, so that the next is always the one that LRU would evict first.
func thrashTraffic(actors, workers int, step time.Duration) (arrivals []arrival) {
	for i, load := range thrashLoads {
		gap := time.Duration(float64(meanHold) / float64(workers) / load)
		for at := time.Duration(0); at < step; at += gap {
			arrivals = append(arrivals, arrival{at: time.Duration(i)*step + at, hold: meanHold, actor: len(arrivals) % actors})
		}
	}
	return arrivals
}

func sortArrivals(a []arrival) []arrival {
	slices.SortFunc(a, func(x, y arrival) int { return cmp.Compare(x.at, y.at) })
	return a
}
