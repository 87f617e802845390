package fullcount

import (
	"cmp"
	"slices"

	"github.com/torpor-dev/torpor/internal/lab/bench"
)

// trial is what one steady phase shows of a cluster's capacity.
type trial struct {
	rate float64 // rate is in wakes a second for each core.
	p99  float64 // p99 is the higher of the overall one and that of remote wakes, in ms.
}

// capacity returns the rate at which the p99 reaches its target, by a line from the highest
// rate that met it to the next that was tried. It is unknown unless there are both.
func capacity(trials []trial) (rate float64, known bool) {
	target := float64(bench.TargetP99)
	fastestFirst := slices.SortedFunc(slices.Values(trials), func(a, b trial) int { return cmp.Compare(b.rate, a.rate) })
	i := slices.IndexFunc(fastestFirst, func(t trial) bool { return t.p99 < target })
	if i <= 0 {
		return 0, false
	}
	met, missed := fastestFirst[i], fastestFirst[i-1]
	return met.rate + (missed.rate-met.rate)*(target-met.p99)/(missed.p99-met.p99), true
}

// CompareWith adds to the report how the capacity of each core has changed since a smaller run.
func (res *Result) CompareWith(smaller *Result) {
	now, nowKnown := capacity(res.trials)
	then, thenKnown := capacity(smaller.trials)
	if !nowKnown || !thenKnown {
		res.note("Growth is unknown. Each run needs a steady phase with a p99 under %v ms, and a faster one that misses it.", bench.TargetP99)
		return
	}
	res.note("From %d cores to %d, the wakes a second for each core at which either p99 reaches %v ms went from %.3f to %.3f, "+
		"by a line between the nearest rates. So growth was %s of linear. The target is %s.",
		smaller.Report.Cores, res.Report.Cores, bench.TargetP99, then, now, percent(now/then), percent(growth))
}
