package gvisor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A restore is watched, so that one that hangs is told from one that waits for the store or for a processor. Time is
// counted in checks, so that time in which the node itself was stopped does not count.
const (
	restoreCheckEvery = 100 * time.Millisecond
	// A restore has hung once the sentry has been asleep at maxAsleepChecks checks, with nothing asked of the store, if the
	// sandbox has meanwhile neither grown nor used workTime of processor time. The sentry of one that works sleeps while
	// it starts each host process. Two tries of 3 s fit in the default Torpor-Wait, with room to spare.
	maxAsleepChecks = 30
	workTime        = 300 * time.Millisecond
	// It has also hung if the sandbox has not grown for spinChecks checks, in which the sentry has used spinTime of
	// processor time. The node gives up on any start after 30 s with no growth.
	spinChecks = 250
	spinTime   = 20 * time.Second
	// A sandbox has grown if it has more processes than ever, or minGrowth more memory. Both have limits, so no restore
	// grows for ever. That is measured at one check in growthCheckEvery.
	minGrowth        = 1 << 20
	growthCheckEvery = 10
)

// errSentryFailed means that the sentry ended itself, as it does when it panics.
var errSentryFailed = errors.New("the sandbox failed")

// watchRestore kills the sandbox if its restore hangs before ended is called. It tells ctx of each sign of progress.
//
// Preconditions: the volume is mounted, since the sentry sleeps until then.
func (s *Sandbox) watchRestore(ctx context.Context, diskStalled func() bool) (ended func()) {
	done := make(chan struct{})
	go func() {
		w := restoreWatch{
			size:    func() (int, int64) { return len(s.group.Processes()), s.group.MemoryUsed() },
			cpuTime: s.CPUTime,
		}
		for {
			select {
			case <-done:
				return
			case <-time.After(restoreCheckEvery):
			}
			waiting := s.pager.Busy() || diskStalled != nil && diskStalled()
			awake, used := s.sentry.activity()
			grew, hung := w.check(!waiting && !awake, used)
			if grew {
				wait.Progress(ctx)
			}
			if hung {
				s.fail(fmt.Errorf("%w: the restore hung", actor.ErrUnrestorable))
				return
			}
		}
	}()
	return func() { close(done) }
}

// A restoreWatch tells a restore that has hung from one that is slow.
type restoreWatch struct {
	// These measure the whole sandbox, which is slow if it has many processes.
	size    func() (processes int, memory int64)
	cpuTime func() time.Duration

	checks int
	// processes and memory are the sandbox's size when it last grew, which was at the check grewAt.
	// The sentry had then used usedAtGrowth of processor time.
	processes    int
	memory       int64
	grewAt       int
	usedAtGrowth time.Duration
	// asleep counts the checks that have found the sentry asleep since the last progress.
	// At the first of them the sandbox had used cpuAtSleep.
	asleep     int
	cpuAtSleep time.Duration
}

// check is told whether the sentry is asleep with nothing to wait for, and how much processor time it has used.
func (w *restoreWatch) check(asleep bool, used time.Duration) (grew, hung bool) {
	if w.checks%growthCheckEvery == 0 {
		processes, memory := w.size()
		if grew = processes > w.processes || memory >= w.memory+minGrowth; grew {
			w.processes, w.memory = max(w.processes, processes), max(w.memory, memory)
			w.grewAt, w.usedAtGrowth = w.checks, used
			w.asleep = 0
		}
	}
	w.checks++
	if asleep {
		w.asleep++
		if w.asleep == 1 {
			w.cpuAtSleep = w.cpuTime()
		}
	}
	if w.asleep == maxAsleepChecks {
		w.asleep = 0
		if w.cpuTime()-w.cpuAtSleep < workTime {
			return grew, true
		}
	}
	return grew, w.checks-w.grewAt >= spinChecks && used-w.usedAtGrowth >= spinTime
}

// activity reports whether a thread of the sentry runs, or waits for a processor or a disk. It also adds up the threads' processor time.
func (s *sentry) activity() (awake bool, used time.Duration) {
	// These count from the field after the thread's name. See proc_pid_stat(5).
	const (
		state      = 0
		userTime   = 11
		systemTime = 12
	)
	const clockTick = 10 * time.Millisecond
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", s.pid))
	for _, path := range threads {
		stat, _ := os.ReadFile(path) // The thread may have ended.
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		if len(fields) <= systemTime {
			continue
		}
		awake = awake || fields[state] == "R" || fields[state] == "D"
		for _, field := range []string{fields[userTime], fields[systemTime]} {
			ticks, _ := strconv.Atoi(field)
			used += time.Duration(ticks) * clockTick
		}
	}
	return awake, used
}

// classifyRestoreError wraps actor.ErrUnrestorable around the error of a restore, if the sentry itself gave up, or pid 1 is over
// the guest's limit. If the node, the store or the machine ended it, another try may well work.
func (s *Sandbox) classifyRestoreError(err error) error {
	_, refused := err.(refusal)
	overLimit := errors.Is(s.Err(), ErrOutOfMemory) && !errors.Is(s.Err(), errMachineFull)
	gaveUp := refused && s.Err() == nil || errors.Is(s.Err(), errSentryFailed)
	if gaveUp || overLimit {
		return fmt.Errorf("%w: %w", actor.ErrUnrestorable, err)
	}
	if errors.Is(err, actor.ErrUnrestorable) {
		return err
	}
	return fmt.Errorf("restore the sandbox: %w", err)
}

// NewestBuild returns the build that guests boot on.
func (p *Pool) NewestBuild() string { return p.current }

// HasBuild reports whether a build is installed now.
func (p *Pool) HasBuild(build string) bool {
	_, err := p.launcher(build)
	return err == nil
}
