package gvisor

import (
	"encoding/binary"
	"io"
	"os"
	"sync"
	"sync/atomic"
)

// A guest is running, stopped or frozen. None of a stopped guest's code runs, but its sentry goes on: its clocks
// run, its timers fire, and its TCP takes what arrives. The other end is patch 0060-clocks,
// and journal/waiting-in-the-sentry.md has the reasons.
//
// Each change of state begins a new period, and so does a StopIfBlocked that fails. The sentry sends at most one piece of news
// about a period, which is just its number. For a running guest it means "blocked", and for a stopped one "runnable".

// firstPeriod is the period that a boot or a restore begins.
const firstPeriod = 1

type runState int

const (
	frozen runState = iota
	stopped
	running
)

// taskNews passes on what the sentry says about the current period, and drops what it says about earlier ones.
type taskNews struct {
	// pipe is nil if the sandbox's build is too old to stop a guest.
	pipe     *os.File
	blocked  chan struct{}
	runnable chan struct{}

	mu     sync.Mutex
	period uint64
	// to is the channel for this period's news. It is nil if the guest is frozen, or the call that begins the period has yet to return.
	to chan struct{}
	// heard is the latest period that the sentry has had news of.
	heard uint64
}

// nextPeriod begins a period, and takes back any news of the last one that nobody has read.
func (n *taskNews) nextPeriod() periodArgs {
	n.mu.Lock()
	defer n.mu.Unlock()
	select {
	case <-n.to:
	default:
	}
	n.to = nil
	n.period++
	return periodArgs{n.period}
}

// sendTo says where the news of the current period goes.
func (n *taskNews) sendTo(to chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.to = to
	n.deliverLocked()
}

// hear takes the news of a period. It returns false if an honest sentry would not have sent that.
func (n *taskNews) hear(period uint64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if period <= n.heard || period > n.period {
		return false
	}
	n.heard = period
	n.deliverLocked()
	return true
}

func (n *taskNews) deliverLocked() {
	if n.heard != n.period {
		return
	}
	select {
	case n.to <- struct{}{}:
	default:
	}
}

// read returns when the sentry has ended, or has lied. So a sentry cannot make the node read more often than the node calls it.
func (n *taskNews) read(pipe io.Reader) {
	var number [8]byte
	for {
		if _, err := io.ReadFull(pipe, number[:]); err != nil {
			return
		}
		if !n.hear(binary.LittleEndian.Uint64(number[:])) {
			return
		}
	}
}

// guestState is what a Sandbox knows of whether its guest runs. Only a holder of Sandbox.mu changes it.
type guestState struct {
	now runState
	// dirty is set while the guest runs, and afterwards if it has run since the last Save.
	dirty atomic.Bool
	// ranBefore is what dirty was when the guest last began to run.
	ranBefore bool
	// idle is set while the guest does not run, and resumed gets a value when it begins to. Both are for watchMemory.
	idle    atomic.Bool
	resumed chan struct{}
}

// periodArgs is the argument of the sentry's calls that begin a period.
type periodArgs struct{ Period uint64 }

// watchTasksLocked gives the sentry the pipe for its news.
//
// Preconditions: s.mu is held.
func (s *Sandbox) watchTasksLocked() error {
	ours, theirs, err := os.Pipe()
	if err != nil {
		return err
	}
	defer theirs.Close()
	if err := s.callLocked("WatchTasks", nil, theirs); err != nil {
		ours.Close()
		if _, refused := err.(refusal); refused { // An older build lacks the call.
			return nil
		}
		return err
	}
	s.news.pipe = ours
	go s.news.read(ours)
	return nil
}

// Blocked returns a channel that gets a value when every task of a running guest has become blocked. It is only a hint.
// It gets at most one after a start, a Thaw or a StopIfBlocked that returned false. In the last
// case, the tasks must first have stayed blocked for a millisecond.
func (s *Sandbox) Blocked() <-chan struct{} { return s.news.blocked }

// Runnable returns a channel that gets a value when a task of a stopped guest has a reason to run. It gets at most one for each stop.
func (s *Sandbox) Runnable() <-chan struct{} { return s.news.runnable }

// RanSinceSave reports whether any of the guest's code has run since the last Save that succeeded, or since
// the restore. It is always true while the guest runs. It does not wait for a call that is in progress.
func (s *Sandbox) RanSinceSave() bool { return s.state.dirty.Load() }

// StopIfBlocked stops a running guest if every task is blocked, and reports whether the guest is now stopped.
// A task that waits for a page or for the disk is not blocked.
func (s *Sandbox) StopIfBlocked() (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state.now == running && s.news.pipe != nil {
		if err := s.stopLocked("StopIfBlocked"); err != nil {
			return false, err
		}
	}
	return s.state.now == stopped, s.Err()
}

// Preempt stops a running guest, whatever its tasks are doing. A system call that is in progress carries on.
func (s *Sandbox) Preempt() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state.now != running {
		return s.Err()
	}
	if s.news.pipe != nil {
		return s.stopLocked("Preempt")
	}
	// An older build can only freeze its guest, and cannot tell when that has a reason to run.
	if err := s.freezeLocked(); err != nil {
		return err
	}
	s.news.sendTo(s.news.runnable)
	s.news.hear(s.news.period)
	return nil
}

// stopLocked makes a call to the sentry that may stop the guest.
//
// Preconditions: s.mu is held. The guest is running.
func (s *Sandbox) stopLocked(method string) error {
	defer s.limitSilence()()
	var reply struct{ Stopped, Ran bool }
	if _, err := s.sentry.call(method, s.news.nextPeriod(), &reply, nil, 0); err != nil {
		return s.explainCallError(err)
	}
	if !reply.Stopped {
		s.news.sendTo(s.news.blocked)
		return nil
	}
	s.state.now = stopped
	s.state.idle.Store(true)
	s.state.dirty.Store(s.state.ranBefore || reply.Ran)
	s.news.sendTo(s.news.runnable)
	return nil
}

// Freeze stops every task of a running or a stopped guest, and its monotonic clock, until Thaw. It does nothing to a frozen guest.
func (s *Sandbox) Freeze() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state.now == frozen {
		return s.Err()
	}
	return s.freezeLocked()
}

func (s *Sandbox) freezeLocked() error {
	if err := s.callLocked("Freeze", nil); err != nil {
		return err
	}
	s.news.nextPeriod()
	s.state.now = frozen
	s.state.idle.Store(true)
	return nil
}

// Thaw lets a frozen or a stopped guest run again, also one that has been lowered. It does nothing to a running one.
func (s *Sandbox) Thaw() error {
	defer s.excludeLowering()()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil || s.state.now == running {
		return err
	}
	method := "Continue"
	if s.state.now == frozen {
		method = "Thaw"
	}
	s.pager.Wake()
	period := s.news.nextPeriod()
	s.beginRunningLocked()
	return s.callLocked(method, period)
}

// beginRunningLocked records that the guest runs in the current period.
//
// Preconditions: s.mu is held.
func (s *Sandbox) beginRunningLocked() {
	s.state.now = running
	s.state.ranBefore = s.state.dirty.Swap(true)
	s.state.idle.Store(false)
	select {
	case s.state.resumed <- struct{}{}:
	default:
	}
	s.news.sendTo(s.news.blocked)
}
