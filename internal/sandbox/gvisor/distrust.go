package gvisor

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A sentry may leave a call unanswered for an hour of its own time, which is as long as a request may hold its worker.
// The hour is counted in ticks, so that time in which the node itself was stopped does not count.
const (
	silenceTick = time.Minute
	silentTicks = 60
)

var errSilent = errors.New("the sandbox has stopped answering")

// limitSilence kills the sandbox unless answered is called in time. Waiting for the store does not count, however long it takes.
//
// Preconditions: s.mu is held.
func (s *Sandbox) limitSilence() (answered func()) { return s.limitSilenceTo(s.tick) }

// limitSilenceTo is limitSilence with another tick.
//
// Preconditions: s.mu is held.
func (s *Sandbox) limitSilenceTo(tick time.Duration) (answered func()) {
	mayYield := s.yielder.Excuse() // The node now waits for the sentry.
	done := make(chan struct{})
	diskStalled := s.diskStalled
	first := time.AfterFunc(tick, func() {
		for left := silentTicks; left > 0; {
			select {
			case <-done:
				return
			case <-time.After(tick):
			}
			waiting := s.pager.Busy() || diskStalled != nil && diskStalled()
			if !waiting {
				left--
			}
		}
		s.fail(errSilent)
	})
	return func() {
		mayYield()
		first.Stop()
		close(done)
	}
}

// sharedFiles are all that a pool's sandboxes have in common.
type sharedFiles struct {
	netns *os.File // netns is an empty network namespace, since a sandbox's only network is its link.
	null  *os.File // null is a read-only /dev/null.
}

// openReadOnlyNull opens /dev/null through a read-only mount of its own. A sentry may
// chmod and chown whatever it has open, and does so as the host's root.
func openReadOnlyNull() (*os.File, error) {
	tree, err := unix.OpenTree(unix.AT_FDCWD, os.DevNull, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("copy the mount of %s: %w", os.DevNull, err)
	}
	if err := unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
		unix.Close(tree)
		return nil, fmt.Errorf("make a mount of %s read-only: %w", os.DevNull, err)
	}
	return os.NewFile(uintptr(tree), os.DevNull), nil
}
