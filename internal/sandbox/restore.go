package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A restore is watched, so that one that hangs is told from one that waits for the store or for a processor.
// Time is counted in looks, so that a node which was itself stopped blames nobody.
const (
	restoreLook = 100 * time.Millisecond
	// A restore has hung once the sentry has been asleep at so many looks, with nothing asked of the store. One that
	// works is hardly ever found so. Two tries of 3 s fit in the default Torpor-Wait, with room to spare.
	maxAsleepLooks = 30
	// It has also hung once it has gone on for so many, asleep or not. That is just within the node's 30 s for a start.
	maxLooks = 250
)

// errSentryFailed means that the sentry ended itself, as it does when it panics.
var errSentryFailed = errors.New("the sandbox failed")

// watchRestore kills the sandbox if its restore hangs before ended is called.
func (s *Sandbox) watchRestore(diskStalled func() bool) (ended func()) {
	done := make(chan struct{})
	go func() {
		for looks, asleep := 0, 0; looks < maxLooks && asleep < maxAsleepLooks; {
			select {
			case <-done:
				return
			case <-time.After(restoreLook):
			}
			if s.pager.Busy() || diskStalled != nil && diskStalled() {
				continue
			}
			looks++
			if !s.sentry.working() {
				asleep++
			}
		}
		s.fail(fmt.Errorf("%w: the restore hung", actor.ErrUnrestorable))
	}()
	return func() { close(done) }
}

// working reports whether a thread of the sentry runs, waits for a processor, or waits for a disk.
func (s *sentry) working() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", s.pid))
	for _, path := range threads {
		stat, _ := os.ReadFile(path) // the thread may have ended
		state := stat[bytes.LastIndexByte(stat, ')')+1:]
		if bytes.HasPrefix(state, []byte(" R")) || bytes.HasPrefix(state, []byte(" D")) {
			return true
		}
	}
	return false
}

// blameRestore wraps actor.ErrUnrestorable around the error of a restore, if the sentry itself gave up.
// If the node, the store or the machine ended it, another try may well work.
func (s *Sandbox) blameRestore(err error) error {
	_, refused := err.(refusal)
	if refused && s.Err() == nil || errors.Is(s.Err(), errSentryFailed) {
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
