package gvisor

import (
	"cmp"
	"fmt"
	"time"
)

// A guest's memory has two bounds.
//
// The sentry enforces the limit, by killing the guest's largest process (patch 0050-limits in third_party/gvisor). It counts
// the pages that are in RAM and those that are still in the store, and not the host's cache of the guest's files.
// It also kills when its own heap, which has the buffers of pipes and sockets, is about to be too large to save (patch 0050-limits).
//
// The node does not trust the sentry to. It ends the whole sandbox at the ceiling, which is somewhat higher: here,
// in the pager at a save, and through the cgroup.

const (
	// watchEvery is how often a running guest's memory is measured.
	watchEvery = 50 * time.Millisecond
	// The cgroup is asked about kills at one measurement in askCgroupEvery. That costs far more, and a save asks too.
	askCgroupEvery = 5
	// A guest is ended once it has been over the ceiling at maxTimesOver measurements in a row, which takes 5 s. A killed
	// process takes a while to free its memory.
	maxTimesOver = 100

	// unlimitedMemory is the limit of a guest that has none.
	unlimitedMemory = 1 << 40

	// initOutOfMemory is the crash output of a sentry whose largest process was pid 1.
	initOutOfMemory = "out of memory"
)

// ceilingFor returns the ceiling for a limit. It leaves room for what a guest can touch before its sentry has stopped
// it. journal/out-of-memory.md has the measurements.
func ceilingFor(limit int64) int64 { return limit + limit/8 + 128<<20 }

// hostMemoryLocked returns what the whole sandbox may hold, which includes what the sentry needs for each task.
//
// Preconditions: s.mu is held.
func (s *Sandbox) hostMemoryLocked() int64 {
	const perTask = 256 << 10
	return s.ceiling.Load() + int64(s.maxTasks)*perTask
}

// limitCgroupLocked sets the cgroup's limit on memory. It leaves room for a burst, because the host's kernel kills at
// once. A guest that fills pages which it mapped earlier is found out only by a timer. On a machine with a load of
// three to each processor, a guest with eight processors got 190 MiB that way.
//
// Preconditions: s.mu is held.
func (s *Sandbox) limitCgroupLocked() error {
	const perCore = 64 << 20
	return s.group.LimitMemory(s.hostMemoryLocked() + int64(s.cores)*perCore)
}

// memoryArgs is the argument of the sentry's SetMemory.
type memoryArgs struct{ Memory, HostMemory int64 }

// SetMemory changes the guest's limit. Zero is no limit. A guest that is over the new
// one loses its largest process when it next runs. The ceiling falls only at the next wake.
func (s *Sandbox) SetMemory(bytes int64) error {
	bytes = cmp.Or(bytes, unlimitedMemory)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	if ceiling := ceilingFor(bytes); ceiling > s.ceiling.Load() {
		s.ceiling.Store(ceiling)
		s.pager.SetLimit(ceiling)
		if err := s.limitCgroupLocked(); err != nil {
			return fmt.Errorf("raise the sandbox's memory: %w", err)
		}
	}
	s.limit.Store(bytes)
	return s.callLocked("SetMemory", memoryArgs{bytes, s.hostMemoryLocked()})
}

// LastingMemory returns how many bytes of the guest's memory no kill would free: files in a tmpfs, and System V segments.
// The sentry lets them have half of the limit.
func (s *Sandbox) LastingMemory() (bytes int64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return 0, err
	}
	defer s.limitSilence()()
	_, err = s.sentry.call("Lasting", nil, &bytes, nil, 0)
	return bytes, s.explainCallError(err)
}

// killLargestProcess returns when the process's memory is free. It fails if that is pid 1, or if the guest is frozen.
func (s *Sandbox) killLargestProcess(reason string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	return s.callLocked("KillLargest", reason)
}

// watchMemory enforces the ceiling until the guest ends. The cgroup cannot: it sees neither the absent pages nor those
// that the pager wrote. It rests while the guest does not run. Each run leads to a measurement, however short it is.
func (s *Sandbox) watchMemory() {
	least, absent := s.pager.Size() // least is the guest's smallest size since onGrowth was last called.
	leastInAll := least + absent    // leastInAll includes its absent pages, and goes back to the last call of noteGrowth.
	timesOver := 0
	for ticks := 1; s.awaitMeasurement(); ticks++ {
		if used, err := s.group.CPUTime(); err == nil {
			s.yielder.Settle(used, !s.state.idle.Load(), time.Now())
		}
		resident, absent := s.pager.Size()
		s.setOOMScore(resident)
		leastInAll = min(leastInAll, resident+absent)
		if grown := resident + absent - leastInAll; grown >= checkPoolEvery {
			leastInAll += grown
			s.noteGrowth(grown)
		}
		least = min(least, resident)
		if resident-least >= checkPoolEvery {
			least = resident
			s.onGrowth()
		}
		if resident+absent <= s.ceiling.Load() {
			timesOver = 0
		} else {
			timesOver++
		}
		askCgroup := ticks%askCgroupEvery == 0
		if timesOver == maxTimesOver || askCgroup && s.group.OOMKilled() {
			s.fail(s.outOfMemory())
		}
	}
}

// awaitMeasurement waits until the guest's memory is next to be measured. It returns false if the guest has ended.
func (s *Sandbox) awaitMeasurement() bool {
	if s.state.idle.Load() {
		select {
		case <-s.state.resumed:
		case <-s.done:
			return false
		}
	}
	select {
	case <-time.After(watchEvery):
		return true
	case <-s.done:
		return false
	}
}

// outOfMemory returns the error for a guest that ran out of memory. It says whether that was its own limit or the
// machine's.
func (s *Sandbox) outOfMemory() error {
	if s.group.OOMKilled() && !s.group.HitMemoryLimit() {
		return errMachineFull
	}
	return fmt.Errorf("%w: its limit is %d MiB; raise its memory", ErrOutOfMemory, s.limit.Load()>>20)
}
