package pager

import (
	"context"
	"sync"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
)

// A sweep loads all of a guest's absent pages, because its faults would take longer. It is a Fill that the pager
// decides on itself, at the wake or once there have been enough faults. journal/sweeps.md has the measurements.
//
// A sweep is a bet on the request in progress. So a save or a lowering ends it, and the count of faults begins again.

// A Sweeper is a Memory that knows when all of it is worth loading. *checkpoint.Space is one.
type Sweeper interface {
	// SweepAfter returns how many faults an awake period should have before that. The answer may change.
	SweepAfter() int
}

const (
	// reconsiderEvery is how many faults pass before the pager asks Memory again, or looks for room again.
	reconsiderEvery = 16
	// A fault that loads several pages is part of a scan, which windows serve well. The first freeScans of those do not count.
	// That lets a guest read 30 MiB in runs of 64 KiB.
	freeScans = 480
	// None is free for a guest that has more than lightBytes in RAM already. Its scans are likely a collector's.
	lightBytes = 48 << 20
)

// sweepState has a lock of its own, which is taken before Pager.mu, since a save holds that throughout.
type sweepState struct {
	mu     sync.Mutex
	faults int    // faults counts the loads from Memory that the guest has waited for, but for the free scans.
	scans  int    // scans counts those of several pages, up to freeScans.
	next   int    // next is the count at which a sweep is next considered.
	stop   func() // stop is set once a sweep has begun. It does not wait for the sweep to end.

	loading  chan struct{} // loading is closed once the latest sweep has stopped loading.
	overtake func()        // overtake calls off the latest Fill's streams.
}

// isDue reports whether there have been enough faults for a sweep. It calls sweepAfter only now and then.
//
// Preconditions: s.mu is held.
func (s *sweepState) isDue(sweepAfter func() int) bool {
	if s.faults < s.next {
		return false
	}
	after := sweepAfter()
	s.next = s.faults + reconsiderEvery
	if s.faults < after {
		s.next = min(s.next, after)
	}
	return s.faults >= after
}

// considerSweep counts a fault that loads so many pages, unless that is none, and begins a sweep if one has become
// worth it. It reports whether one has begun.
func (p *Pager) considerSweep(pages int) bool {
	sweeper, ok := p.memory.(Sweeper)
	s := &p.sweep
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.isResting.Load() {
		return false
	}
	if pages > 1 && s.scans < freeScans && p.isLight() {
		s.scans++
	} else if pages > 0 {
		s.faults++
	}
	if !ok || s.stop != nil || !s.isDue(sweeper.SweepAfter) {
		return s.stop != nil
	}
	bytes := (p.absent.Load()-p.lowered.Load())*pageSize - p.Lent()
	if bytes <= 0 {
		return false
	}
	release, ok := p.reserve(bytes)
	if !ok {
		return false
	}
	p.sweeps.Add(1)
	ctx, cancel := context.WithCancel(iopriority.With(p.ctx, iopriority.Prefetch))
	s.stop = cancel
	loading := make(chan struct{})
	s.loading = loading
	if s.overtake != nil {
		s.overtake()
	}
	go func() {
		err := p.fill(ctx, nil) // A fault will meet the error again.
		close(loading)
		release()
		if err == nil {
			p.unwatchAfterSweep(ctx)
		}
	}()
	return true
}

// giveWay waits for any sweep in progress, or for the end of ctx. The next sweep calls overtake as it begins.
func (s *sweepState) giveWay(ctx context.Context, overtake func()) {
	s.mu.Lock()
	loading := s.loading
	s.overtake = overtake
	s.mu.Unlock()
	if loading != nil {
		select {
		case <-loading:
		case <-ctx.Done():
		}
	}
}

func (p *Pager) isLight() bool {
	resident, _ := p.Size()
	return resident <= lightBytes
}

// reserve asks for RAM for a sweep.
func (p *Pager) reserve(bytes int64) (release func(), ok bool) {
	if p.Reserve == nil {
		return func() {}, true
	}
	return p.Reserve(bytes)
}

// endSweep calls off any sweep, and forgets the faults so far.
func (p *Pager) endSweep() {
	p.sweep.end()
	p.ownSweep.end()
}

func (s *sweepState) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stop != nil {
		s.stop()
	}
	s.stop = nil
	s.faults = 0
	s.scans = 0
	s.next = 0
}
