package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// tally compares the two runs of each job, and prints what differs.
type tally struct {
	mu          sync.Mutex
	jobs        int
	sleeps      int
	passedAwake int // passedAwake counts the tests that passed with no sleeps.
	broken      int // broken counts those of them that did not pass with sleeps.
	lostAwake   int // lostAwake counts the actors that were lost with no sleeps.
	lostAsleep  int // lostAsleep counts the actors that were lost with sleeps.
}

// add compares the two results of one job.
func (t *tally) add(job string, awake, asleep result) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.jobs++
	t.sleeps += asleep.Sleeps
	if awake.Lost != "" {
		t.lostAwake++
		fmt.Printf("%s: LOST with no sleeps: %s\n", job, awake.Lost)
	}
	if asleep.Lost != "" {
		t.lostAsleep++
		fmt.Printf("%s: LOST with sleeps: %s\n", job, asleep.Lost)
		return
	}
	// A job that died or timed out reports none of its tests. One line for the job says as much as one for each.
	reported := len(asleep.Tests) > 1
	for _, test := range slices.Sorted(maps.Keys(awake.Tests)) {
		if awake.Tests[test] != "passed" {
			continue
		}
		t.passedAwake++
		if asleep.Tests[test] == "passed" {
			continue
		}
		t.broken++
		if reported || test == job {
			fmt.Printf("%s: with %d sleeps, %s %s\n", job, asleep.Sleeps, test, cmp.Or(asleep.Tests[test], "did not run"))
		}
	}
	if !reported && len(awake.Tests) > 1 && awake.Tests[job] != "passed" {
		fmt.Printf("%s: with %d sleeps, it %s and reported no tests\n", job, asleep.Sleeps, asleep.Tests[job])
	}
}

// finish prints the totals. It returns an error if an actor was lost, or if sleeps broke a test.
func (t *tally) finish() error {
	fmt.Printf("%d jobs slept %d times. Of %d tests that passed with no sleeps, %d did not pass with them.\n",
		t.jobs, t.sleeps, t.passedAwake, t.broken)
	fmt.Printf("%d actors were lost with no sleeps, and %d with them.\n", t.lostAwake, t.lostAsleep)
	if t.broken+t.lostAwake+t.lostAsleep > 0 {
		return fmt.Errorf("there are differences: the output of each job is in %s", *results)
	}
	return nil
}
