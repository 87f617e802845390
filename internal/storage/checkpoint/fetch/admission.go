package fetch

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// All the sweeps of a node share a few buffers, and three rules keep them out of each other's way and of the faults'.
//
//   - A free buffer goes to the sweep that is due first, which is the one that would end first if it had the node to itself.
//     So sweeps run one after another, and a small one passes a large one. Two that shared the node would both be late.
//   - The reads pass an iopriority.Link, so the disk's queue stays short however slow the disk is. Faults do not pass it.
//     Large sweeps keep that queue shorter still (sweep_disk.go).
//   - A stretch is decoded only in a turn, and the turns leave a processor to the faults.
const (
	// maxSweepTurns is more processors than it takes to keep up with a disk. More would only be taken from the guests.
	maxSweepTurns = 16
	// maxSweepBuffers keeps usualDepth reads in flight while those decode.
	maxSweepBuffers = 32
	// usualPageTime is what a page adds to a sweep on eight processors.
	usualPageTime = 1500 * time.Nanosecond
)

// SweepMemory returns the RAM that sweeps take of a budget. The share is a judgement.
func SweepMemory(budget int64) int64 {
	buffers := min(budget/8/sweepBuffer, int64(2*runtime.GOMAXPROCS(0)), maxSweepBuffers)
	return buffers / 2 * 2 * sweepBuffer // Two share a huge page.
}

// dueTime returns when a sweep of so many pages is due, if it begins now.
func dueTime(class iopriority.Class, pages int64) time.Time {
	due := time.Now().Add(time.Duration(pages) * usualPageTime)
	if class > iopriority.Prefetch {
		return due.Add(time.Hour)
	}
	return due
}

// sweepRoom admits the sweeps of a node.
type sweepRoom struct {
	buffers int
	unmap   func()
	disk    iopriority.Link
	large   sweepDisk
	turns   chan struct{} // turns is a semaphore for the stretches that are being decoded.
	given   atomic.Int64  // given counts the buffers that have come back.

	mu      sync.Mutex
	free    [][]byte
	waiting []*bufferWait // waiting is sorted by due. It is empty while a buffer is free.
	overdue int           // overdue counts the reads that have been with the disk for longer than sweepTimeout.
	closed  bool
}

// A bufferWait is one worker's wait for a buffer.
type bufferWait struct {
	due time.Time
	got chan []byte // got has room for one value, which is nil if the worker is sent away.
}

// AllowSweeps gives sweeps their RAM, which is a result of SweepMemory. It comes before any read.
func (r *Reader) AllowSweeps(bytes int64) error {
	all, unmap, err := buffer.Huge(int(bytes))
	if err != nil {
		return err
	}
	free := slices.Collect(slices.Chunk(all, sweepBuffer))
	turns := make(chan struct{}, min(max(runtime.GOMAXPROCS(0)-1, 1), maxSweepTurns))
	r.sweeps = &sweepRoom{buffers: len(free), unmap: unmap, turns: turns, free: free}
	return nil
}

// SweepsAreSlow reports whether this machine's disk has lately kept a sweep waiting for long.
func (r *Reader) SweepsAreSlow() bool {
	return r.sweeps != nil && r.sweeps.disk.Delay() > iopriority.Slow
}

// workersFor returns how many stretches one sweep may have in progress.
func (s *sweepRoom) workersFor(class iopriority.Class) int {
	if class > iopriority.Prefetch {
		return max(s.buffers/4, 1)
	}
	// A worker gives its buffer back before it asks for the next. With one more worker, the sweep is always in the queue.
	return s.buffers + 1
}

// take returns a buffer. It returns nil if ctx ends first, or the disk hangs, or other sweeps are stuck.
func (s *sweepRoom) take(ctx context.Context, due time.Time) []byte {
	w := &bufferWait{due, make(chan []byte, 1)}
	s.mu.Lock()
	after, _ := slices.BinarySearchFunc(s.waiting, due.Add(1), func(w *bufferWait, due time.Time) int { return w.due.Compare(due) })
	s.waiting = slices.Insert(s.waiting, after, w)
	s.serveLocked()
	s.mu.Unlock()
	for stuck := false; !stuck && ctx.Err() == nil; {
		given := s.given.Load()
		select {
		case buf := <-w.got:
			return buf
		case <-time.After(sweepTimeout):
			stuck = s.given.Load() == given
		case <-ctx.Done():
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(s.waiting, w); i >= 0 {
		s.waiting = slices.Delete(s.waiting, i, i+1)
		return nil
	}
	return <-w.got
}

// give takes a buffer back.
func (s *sweepRoom) give(buf []byte) {
	s.given.Add(1)
	s.change(func() { s.free = append(s.free, buf) })
}

// change calls fn with the lock held, and then serves those that wait.
func (s *sweepRoom) change(fn func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fn()
	s.serveLocked()
}

func (s *sweepRoom) serveLocked() {
	refuse := s.overdue > 0 || s.closed
	for len(s.waiting) > 0 && (refuse || len(s.free) > 0) {
		var buf []byte
		if !refuse {
			buf = s.free[len(s.free)-1]
			s.free = s.free[:len(s.free)-1]
		}
		s.waiting[0].got <- buf
		s.waiting = slices.Delete(s.waiting, 0, 1)
	}
	if s.closed && len(s.free) == s.buffers {
		s.free = nil
		s.unmap()
	}
}

// read calls fn, which reads n bytes, when the disk has room for them.
func (s *sweepRoom) read(ctx context.Context, n int, fn func() error) error {
	if iopriority.Of(ctx) == iopriority.Fault {
		ctx = iopriority.With(ctx, iopriority.Prefetch) // A fault would never be held back.
	}
	return s.disk.Do(ctx, n, func() error {
		alarm := time.AfterFunc(sweepTimeout, func() { s.change(func() { s.overdue++ }) })
		err := s.large.do(ctx, n, fn)
		if !alarm.Stop() {
			s.change(func() { s.overdue-- })
		}
		return err
	})
}

// close frees the buffers, once the last has come back.
func (s *sweepRoom) close() {
	if s != nil {
		s.change(func() { s.closed = true })
	}
}
