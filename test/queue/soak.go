package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A soak draws the failures that a whole run meets only now and then. It repeats tests in random order, beside processes that
// only spin. Those usually leave the tests about half of the processors, and for short stalls take nearly all.

const (
	// soakDir has a folder for each soak, with the logs of its failures. No later run empties it.
	soakDir = "build/soak"
	// Stalls of 50 ms have drawn failures that whole runs had met. A stall lasts up to longestStall, and so does a gap up to longestGap.
	longestStall, longestGap = 200 * time.Millisecond, 4 * time.Second
	// stallWeight is the most that a cgroup can weigh.
	stallWeight = 256
)

var errSoakOver = errors.New("the soak is over")

// A soak is one such run.
type soak struct {
	queue queue
	out   io.Writer
	// over reports whether no more tests should begin.
	over func() bool

	passed   int
	failures []string
}

func runSoak(ctx context.Context, m *machine, jobs []*job, length time.Duration) error {
	m.logs = filepath.Join(soakDir, time.Now().Format("2006-01-02-150405"))
	if err := os.MkdirAll(m.logs, 0o755); err != nil {
		return err
	}
	defer os.Remove(m.logs) // That fails, as it should, if the folder has the logs of a failure.
	s := soak{out: os.Stdout}
	s.queue = queue{capacity: m.capacity, shortages: func(float64) load { return load{} }}
	s.queue.execute = func(j *job) result { return m.execute(ctx, j) }
	if s.build(jobs) {
		soaking, stop := context.WithTimeout(ctx, length)
		defer stop()
		crowding, disperse := context.WithCancel(ctx)
		defer disperse()
		if err := m.crowd(crowding); err != nil {
			return err
		}
		s.over = func() bool { return soaking.Err() != nil }
		s.repeat(jobs)
	}
	return s.conclude()
}

// build runs the jobs that are no tests, and reports whether all have passed.
func (s *soak) build(jobs []*job) bool {
	s.queue.finished = s.add
	s.queue.run(slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.tests != nil }))
	return len(s.failures) == 0
}

// repeat runs rounds of the tests until the soak is over.
func (s *soak) repeat(jobs []*job) {
	execute := s.queue.execute
	s.queue.execute = func(j *job) result {
		if s.over() {
			return result{job: j, err: errSoakOver}
		}
		return execute(j)
	}
	for round := s.newRound(jobs); len(round) > 0 && !s.over(); round = s.newRound(jobs) {
		s.queue.run(round)
	}
}

// newRound returns each test's job as often as fills the machine, in random order. It leaves out those that can wedge it.
func (s *soak) newRound(jobs []*job) (round []*job) {
	tests := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.tests == nil || j.last })
	for claimed := 0.0; len(tests) > 0 && claimed < s.queue.capacity.cores; {
		for _, j := range tests {
			again := *j
			again.after = nil
			round = append(round, &again)
			claimed += j.needs.cores
		}
	}
	rand.Shuffle(len(round), func(a, b int) { round[a], round[b] = round[b], round[a] })
	return round
}

// add prints a failure, and keeps its log. It removes any other.
func (s *soak) add(r result) {
	if r.failed() && !errors.Is(r.err, errSoakOver) && !errors.Is(r.err, errInterrupted) {
		lines := r.failureLines()
		s.failures = append(s.failures, lines...)
		fmt.Fprintf(s.out, "%sThe job %q failed: %v\n", r.failureOutput(), r.job.name, r.err)
		return
	}
	if !r.failed() {
		s.passed += len(r.job.tests)
	}
	_ = os.Remove(r.log) // A job that did not start has none.
}

func (s *soak) conclude() error {
	for _, line := range s.failures {
		fmt.Fprint(s.out, line)
	}
	fmt.Fprintf(s.out, "%d passed, %d failed\n", s.passed, len(s.failures))
	if len(s.failures) > 0 {
		return errFailed
	}
	return nil
}

// crowd starts a spinning process for each core. They spin until ctx ends.
func (m *machine) crowd(ctx context.Context) error {
	cores := int(math.Ceil(m.capacity.cores))
	usualWeight := 2 * cores // That is the weight of jobs whose claims fill the machine.
	group := m.group.Child("crowd")
	if err := errors.Join(group.Make(), group.SetWeight(usualWeight)); err != nil {
		return err
	}
	argv := slices.Concat([]string{"-ec", joinScript, "sh"}, group.JoinFiles(), []string{"--", "sh", "-c", "while :; do :; done"})
	for range cores {
		if err := exec.CommandContext(ctx, "sh", argv...).Start(); err != nil {
			return err
		}
	}
	go func() {
		for wait.Sleep(ctx, rand.N(longestGap)) == nil {
			_ = group.SetWeight(stallWeight) // This and the next fail only once the machine has been closed.
			time.Sleep(rand.N(longestStall))
			_ = group.SetWeight(usualWeight)
		}
	}()
	return nil
}
