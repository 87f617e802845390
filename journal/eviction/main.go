//go:build ignore

// Replays made-up traffic against the product's scheduler under each eviction
// policy, and prints the share of requests that found their actor in RAM.
//
//	go run journal/eviction/main.go
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

const (
	actors = 108 // one node of 4 workers, at 27 to a worker
	span   = 4 * time.Hour
)

type request struct {
	at    time.Duration
	actor int
}

// logNormal draws from a distribution with the given median and 90th percentile.
func logNormal(r *rand.Rand, p50, p90 float64) float64 {
	return p50 * math.Exp(r.NormFloat64()*math.Log(p90/p50)/1.2816)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// Each returns actor a's next gap. left counts the tool calls that remain of a prompt.
var traffic = []struct {
	name string
	gap  func(r *rand.Rand, a int, left *int) float64
}{
	{"agents", func(r *rand.Rand, _ int, left *int) float64 {
		if *left--; *left > 0 {
			return logNormal(r, 5.7, 22) + min(logNormal(r, 0.3, 14), 600)
		}
		*left = int(min(logNormal(r, 2, 30), 300)) + 1
		return min(logNormal(r, 84, 1260), 3600)
	}},
	{"zipf", func(r *rand.Rand, a int, _ *int) float64 { return r.ExpFloat64() * 3.3 * float64(a+1) }},
	{"cycle", func(r *rand.Rand, _ int, _ *int) float64 { return 60 + r.NormFloat64() }},
}

type policy interface {
	schedule.Policy[int]
	Observe(int, time.Time)
}

type lru map[int]time.Time

func (p lru) Observe(a int, now time.Time)            { p[a] = now }
func (p lru) Next(a int, now time.Time) time.Duration { return now.Sub(p[a]) }

// oracle is Belady's rule, the best that is possible.
type oracle map[int][]time.Time

func (p oracle) Observe(a int, _ time.Time) { p[a] = p[a][1:] }
func (p oracle) Next(a int, now time.Time) time.Duration {
	if len(p[a]) == 0 {
		return 2 * span
	}
	return p[a][0].Sub(now)
}

var start = time.Unix(0, 0)

// replay also drops an actor that has been idle for timeout.
func replay(trace []request, p policy, room int, timeout time.Duration) float64 {
	const size = 7 << 20 // the scheduler evicts at seven eighths of its bound
	table, inRAM, hits := schedule.New[int](1, int64(room)*8<<20, p), map[int]time.Duration{}, 0
	for _, q := range trace {
		for a, last := range inRAM {
			if q.at-last > timeout {
				table.Remove(a)
				delete(inRAM, a)
			}
		}
		if _, ok := inRAM[q.actor]; ok {
			hits++
		}
		now := start.Add(q.at)
		p.Observe(q.actor, now)
		inRAM[q.actor] = q.at
		table.Update(q.actor, schedule.State{Bytes: size})
		for _, a := range table.Plan(now) {
			if table.Order(a) == schedule.Evict {
				table.Remove(a)
				delete(inRAM, a)
			}
		}
	}
	return 100 * float64(hits) / float64(len(trace))
}

func main() {
	fmt.Println("| traffic | RAM for | 30 s timeout | LRU | predicted | optimum |\n|---|---|---|---|---|---|")
	for _, t := range traffic {
		for _, share := range []int{10, 5, 2} {
			results := make([][]float64, 4)
			for seed := range uint64(3) {
				r, future := rand.New(rand.NewPCG(seed, 1)), oracle{}
				var trace []request
				for a := range actors {
					left := 0
					for at := seconds(60 * r.Float64()); at < span; at += seconds(t.gap(r, a, &left)) {
						trace, future[a] = append(trace, request{at, a}), append(future[a], start.Add(at))
					}
				}
				slices.SortFunc(trace, func(a, b request) int { return int(a.at - b.at) })
				for i, p := range []policy{lru{}, lru{}, new(schedule.Predictor[int]), future} {
					timeout := span
					if i == 0 {
						timeout = 30 * time.Second
					}
					results[i] = append(results[i], replay(trace, p, actors/share, timeout))
				}
			}
			fmt.Printf("| %s | 1/%d |", t.name, share)
			for _, rs := range results {
				slices.Sort(rs)
				fmt.Printf(" %.1f (%.1f) |", rs[1], rs[0])
			}
			fmt.Println()
		}
	}
}
