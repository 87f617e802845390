package bench

import (
	"cmp"
	"maps"
	"slices"
)

// slowestShown is how many requests of each phase the table of the slowest has.
const slowestShown = 5

// onWorker returns when a request got its worker, and when it ended, on the scale of At.
func (s Sample) onWorker() (from, to float64) {
	return s.end() - (s.Timing["lease"] + s.Timing["restore"] + s.Timing["actor"] + s.Hold).seconds(), s.end()
}

// markWaitsBehindOthers sets Behind in each sample. It uses only what clients saw, so it treats every version of Torpor alike.
func markWaitsBehindOthers(samples []Sample, workersPerNode int) {
	for i := range samples {
		if samples[i].Latency != never {
			samples[i].Behind = waitBehindOthers(samples[i], samples, workersPerNode)
		}
	}
}

// waitBehindOthers returns for how much of its time in the queue a request's node had no worker that it could have used.
func waitBehindOthers(s Sample, all []Sample, workers int) Millis {
	granted, _ := s.onWorker()
	queued := granted - s.Timing["queue"].seconds()
	changes := map[float64]int{} // This has the changes in the number of busy workers, by time.
	for _, other := range all {
		if other.Latency == never || other.Node != s.Node {
			continue
		}
		from, to := other.onWorker()
		from = max(from, queued)
		to = min(to, granted)
		if from >= to {
			continue
		}
		takes := 1
		if other.Actor == s.Actor { // An actor serves one request at a time, however many workers are free.
			takes = workers
		}
		changes[from] += takes
		changes[to] -= takes
	}
	var waited, last float64
	busy := 0
	for _, at := range slices.Sorted(maps.Keys(changes)) {
		if busy >= workers {
			waited += at - last
		}
		busy += changes[at]
		last = at
	}
	return Millis(waited * 1000)
}

// behindRows splits the requests' times into their waits behind other requests, and the rest.
func behindRows(samples []Sample) []Row {
	var waits, rest []Sample
	for _, s := range samples {
		waits = append(waits, Sample{Latency: s.Behind, Timing: map[string]Millis{"queue": s.Behind}})
		if s.Behind > 0 {
			s.Latency -= s.Behind
			s.Timing = maps.Clone(s.Timing)
			s.Timing["queue"] -= s.Behind
		}
		s.Twin = 0 // The table of twins is of whole requests.
		s.Floor = nil
		rest = append(rest, s)
	}
	return []Row{newRow("waits behind others", waits), newRow("all but those waits", rest)}
}

// slowestTable shows where the time of a workspace's slowest requests went.
func (r *Report) slowestTable() Table {
	t := Table{Title: "The requests with the most added time (ms)"}
	t.Add("phase, tool", "woke from", "twin", "added", "behind others", "queue", "lease", "restore", "actor")
	if len(r.Tools) == 0 {
		return t
	}
	for _, p := range r.Phases {
		slowest := slices.SortedFunc(slices.Values(p.Samples), func(a, b Sample) int { return cmp.Compare(b.Latency, a.Latency) })
		for _, s := range slowest[:min(slowestShown, len(slowest))] {
			parts := s.Timing
			t.Add(p.Name+", "+s.Group, s.From, s.Hold, s.Latency, s.Behind, parts["queue"], parts["lease"], parts["restore"], parts["actor"])
		}
	}
	return t
}
