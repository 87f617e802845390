package faults

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify"
	"github.com/torpor-dev/torpor/internal/lab/verify/faults"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// starvedProcessors is how many processors a starved cluster shares with its neighbour.
const starvedProcessors = 4

// These scenarios have found bugs on overloaded machines, where each cluster had two cores or less, and other clusters'
// servers went ahead of its guests. Here a neighbour that weighs as much as such servers spins on all of the cluster's
// processors while the faults are played. journal/starved-scenarios.md compares the two.
//
// A wrong result fails the test. So does any failure of the last audit, which comes after the neighbour has gone.
// The subtests confine this whole process, so they cannot be parallel.
func TestStarvedScenarios(t *testing.T) {
	for _, name := range []string{"ladder", "crash-in-move", "all-leases"} {
		s := faults.Scenarios[slices.IndexFunc(faults.Scenarios, func(s faults.Scenario) bool { return s.Name == name })]
		t.Run(name, func(t *testing.T) {
			processors := confineSelf(t)
			var timedOut error
			cfg := newConfig(t)
			cfg.AroundFaults = func(play func() error) error {
				err := besideNeighbour(t, processors, play)
				if !faults.IsTimeout(err) {
					return err
				}
				timedOut = err
				if errors.Is(err, faults.ErrNotBegun) {
					// A run without a fault does not count. So the faults strike what the neighbour has left, and have no excuse.
					return play()
				}
				return nil
			}
			if err := verify.Play(t.Context(), cfg, s); err != nil {
				t.Error(err)
			}
			knownbug.Expect(t, "NEW-690", errors.Join(timedOut, checkAllButLateness(t, cfg, s)))
		})
	}
}

// checkAllButLateness fails the test if its history has a wrong result, and returns what was only late.
func checkAllButLateness(t *testing.T, cfg verify.Config, s faults.Scenario) error {
	h := loadHistory(t, cfg)
	t.Log(checker.Summarize(h))
	var late, wrong []error
	for _, violation := range checker.Check(h) {
		if checker.IsLateness(violation) {
			late = append(late, violation)
		} else {
			wrong = append(wrong, violation)
		}
	}
	if err := checker.Verdict(wrong); err != nil {
		t.Errorf("%s:\n%v", s.About, err)
	}
	return checker.Verdict(late)
}

// confineSelf keeps this process and its children to a few processors until the test ends, and returns their number.
// A lock keeps other starved scenarios on this machine from the same ones.
func confineSelf(t *testing.T) int {
	allowed := rig.AllowedProcessors(t)
	size := min(starvedProcessors, len(allowed))
	sets := len(allowed) / size
	// Other tests confine themselves to the first processor and to the last, so this begins with the second set.
	for try := 1; ; try++ {
		set := allowed[try%sets*size:][:size]
		lock, err := os.Create(fmt.Sprintf("/run/torpor-starved-%d.lock", set[0])) // Each job of `make test` has its own TMPDIR.
		rig.Check(t, err)
		if unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
			lock.Close()
			time.Sleep(100 * time.Millisecond)
			continue
		}
		rig.Confine(t, os.Getpid(), set)
		t.Cleanup(func() {
			rig.Confine(t, os.Getpid(), allowed)
			lock.Close()
		})
		return size
	}
}

// besideNeighbour calls play while a neighbour spins. The clients in this process get as much weight as it has,
// so that they keep up their load, and record what happens when it happens.
func besideNeighbour(t *testing.T, processors int, play func() error) error {
	own, err := cgroup.Own()
	if err != nil {
		return err
	}
	name := fmt.Sprint("neighbour-", os.Getpid())
	leave, err := cgroup.Prioritize(name)
	if err != nil {
		return err
	}
	defer leave()
	neighbour := own.Child(name)
	defer neighbour.Remove() // This ends its processes.
	spinning := rig.StartNeighbour(t, neighbour, processors)

	began := time.Now()
	err = play()
	taken := 0.0
	for _, process := range spinning {
		stat, _ := process.Stat() // This is only for the log.
		taken += stat.CPUTime() / time.Since(began).Seconds()
	}
	t.Logf("for %v, the neighbour took %.1f of the %d processors", time.Since(began).Round(time.Second), taken, processors)
	return err
}
