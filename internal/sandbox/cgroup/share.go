package cgroup

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	// shareWeight is the weight of a group that is owed processor time. Beside a cluster's servers it yields a quarter.
	shareWeight = serversWeight / 3
	// sharePeriod is how often the account is settled. A group can outweigh ordinary programs for that long beyond its due.
	sharePeriod = 100 * time.Millisecond
	// idlePeriod takes its place while the group uses under a hundredth of a processor.
	idlePeriod = time.Second
)

// LeastShare returns how many processors each of so many nodes on one machine keeps for its guests.
// The nodes divide a fifth of the machine between them, and none keeps more than half of a processor.
func LeastShare(processors, nodes int) float64 {
	return min(float64(processors)/5/float64(max(nodes, 1)), 0.5)
}

// KeepShare gives g a least share of so many processors, until done is closed.
// While g has had less than that, it weighs enough to get it beside busy servers. Otherwise it has its usual weight,
// so that a busy g does not starve ordinary programs, such as a client or an operator's shell.
func (g Group) KeepShare(done <-chan struct{}, processors float64, usualWeight int) error {
	if usualWeight >= shareWeight {
		return nil
	}
	g = g.Watched()
	defer g.counters.close()
	used, err := g.CPUTime()
	if err != nil {
		return err
	}
	account := shareAccount{processors: processors}
	tick := time.NewTicker(sharePeriod)
	defer tick.Stop()
	for weight, at := usualWeight, time.Now(); ; {
		select {
		case <-done:
			return nil
		case <-tick.C:
		}
		usedBefore, atBefore := used, at
		weightBefore := weight
		at, weight = time.Now(), usualWeight
		if used, err = g.CPUTime(); err != nil {
			return errors.Join(err, g.SetWeight(usualWeight))
		}
		if account.settle(at.Sub(atBefore), used-usedBefore) {
			weight = shareWeight
		}
		period := sharePeriod
		if used-usedBefore < at.Sub(atBefore)/100 {
			period = idlePeriod
		}
		tick.Reset(period)
		if weight != weightBefore {
			if err := g.SetWeight(weight); err != nil {
				return err
			}
		}
	}
}

// shareAccount counts the processor time that a group is owed.
type shareAccount struct {
	processors float64
	owed       time.Duration
}

// settle notes that the group used so much processor time while so much time passed, and reports whether it is now owed any.
// An idle group saves up one period's share at most, and a busy one repays one second's at most.
func (a *shareAccount) settle(passed, used time.Duration) bool {
	share := func(of time.Duration) time.Duration { return time.Duration(a.processors * float64(of)) }
	a.owed = max(min(a.owed+share(passed)-used, share(sharePeriod)), -share(time.Second))
	return a.owed > 0
}

// CPUTime returns the processor time that g and the groups under it have ever used.
func (g Group) CPUTime() (time.Duration, error) {
	dir := cmp.Or(g.Meter, g.CPU)
	text, unit := g.counters.read(dir, "cpuacct.usage"), time.Nanosecond
	if g.V2 {
		_, text, _ = strings.Cut(g.counters.read(dir, "cpu.stat"), "usage_usec ")
		unit = time.Microsecond
	}
	text, _, _ = strings.Cut(text, "\n")
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("cgroup %s does not count processor time", dir)
	}
	return time.Duration(n) * unit, nil
}
