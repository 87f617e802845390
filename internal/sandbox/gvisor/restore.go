package gvisor

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A restore is watched, so that one that hangs is told from one that waits for the store or for a processor. Time is
// counted in checks, so that time in which the node itself was stopped does not count.
const (
	restoreCheckEvery = 100 * time.Millisecond
	// A restore has hung once the sentry has been asleep at maxAsleepChecks checks, with nothing asked of the store. One
	// that works is hardly ever found so. Two tries of 3 s fit in the default Torpor-Wait, with room to spare.
	maxAsleepChecks = 30
	// It has also hung if it has used spinTime of processor time after spinChecks checks. The node gives up on any start after 30 s.
	spinChecks = 250
	spinTime   = 20 * time.Second
)

// errSentryFailed means that the sentry ended itself, as it does when it panics.
var errSentryFailed = errors.New("the sandbox failed")

// watchRestore kills the sandbox if its restore hangs before ended is called.
//
// Preconditions: the volume is mounted, since the sentry sleeps until then.
func (s *Sandbox) watchRestore(diskStalled func() bool) (ended func()) {
	done := make(chan struct{})
	go func() {
		asleep := 0
		for checks := 1; ; checks++ {
			select {
			case <-done:
				return
			case <-time.After(restoreCheckEvery):
			}
			waiting := s.pager.Busy() || diskStalled != nil && diskStalled()
			awake, used := s.sentry.activity()
			if !waiting && !awake {
				asleep++
			}
			spinning := checks >= spinChecks && used >= spinTime
			if asleep == maxAsleepChecks || spinning {
				s.fail(fmt.Errorf("%w: the restore hung", actor.ErrUnrestorable))
				return
			}
		}
	}()
	return func() { close(done) }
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
	_, err := launcher(p.cfg.Builds, build)
	return err == nil
}
