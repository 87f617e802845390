package pager

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
)

// sweepAfter makes a Memory a Sweeper.
type sweepAfter struct {
	Memory
	faults int
}

func (m sweepAfter) SweepAfter() int { return m.faults }

func (s *sentry) awaitWhole() {
	for deadline := time.Now().Add(time.Minute); s.absent.Load() > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("%d pages never came", s.absent.Load())
		}
	}
}

// faultTimes has so many faults, on pages that lie apart, from the ith on.
func (s *sentry) faultTimes(i, count uint64) {
	for end := i + count; i < end; i++ {
		s.call(opLoad, 3*i, 3*i+1)
	}
}

func TestEnoughFaultsBeginASweep(t *testing.T) {
	memory, pageMap := unpredicted(t, 250)
	s := newSentry(t, sweepAfter{memory, 20}, pageMap)
	s.faultTimes(0, 19)
	s.mustSave()
	s.faultTimes(19, 19)
	if stats := s.Stats(); stats.Sweeps > 0 || stats.Prefetched > 0 {
		t.Fatalf("too few faults between two saves began a sweep: %+v", stats)
	}
	s.faultTimes(38, 1)
	s.awaitWhole()
}

func TestAShortScanBeginsNoSweep(t *testing.T) {
	memory, pageMap := unpredicted(t, 3*(freeScans+10))
	s := newSentry(t, sweepAfter{memory, 2}, pageMap)
	for i := range uint64(freeScans + 2) {
		if s.Stats().Sweeps > 0 {
			t.Fatalf("a sweep began after %d faults of two pages", i)
		}
		s.call(opLoad, 3*i, 3*i+2)
	}
	s.awaitWhole()
}

func TestNoScanIsFreeForAGuestThatHasMuchInRAM(t *testing.T) {
	memory, pageMap := unpredicted(t, 250)
	s := newSentry(t, sweepAfter{memory, 1}, pageMap)
	check(t, unix.Fallocate(int(s.file.Fd()), 0, 1<<30, lightBytes+pageSize))
	s.call(opLoad, 0, 2)
	s.awaitWhole()
}

func TestAHeavyGuestIsSweptAtEachWake(t *testing.T) {
	memory, pageMap := unpredicted(t, 250)
	s := newSentry(t, sweepAfter{memory, 0}, pageMap)
	s.awaitWhole()
	s.mustSave()
	for s.absent.Load() == 0 { // The pages stay until the sweep has ended.
		check(t, s.Unload(t.Context(), func() error { s.call(opLower, 0, 0); return nil }))
	}
	s.Wake()
	s.awaitWhole()
	if stats := s.Stats(); stats.Sweeps != 2 || stats.Faults > 0 {
		t.Errorf("two wakes gave %+v", stats)
	}
}

func TestASweepWaitsForRAM(t *testing.T) {
	memory, pageMap := unpredicted(t, 250)
	s := newSentry(t, sweepAfter{memory, 1}, pageMap)
	asked := 0
	released := make(chan struct{})
	s.sweep.mu.Lock()
	s.Reserve = func(int64) (func(), bool) {
		asked++
		return func() { close(released) }, asked > 1
	}
	s.sweep.mu.Unlock()
	s.faultTimes(0, reconsiderEvery)
	if s.Stats().Sweeps > 0 {
		t.Fatal("a sweep began with no room")
	}
	s.faultTimes(reconsiderEvery, 1)
	<-released
	s.awaitWhole()
}

func TestKeptPagesOutliveTheSandboxUntilTheyAreFreed(t *testing.T) {
	memory, pageMap := onePage(t)
	s := newSentry(t, memory, pageMap)
	s.awaitWhole()
	info, err := s.file.Stat()
	check(t, err)
	isOpen := func() bool {
		open, _ := filepath.Glob("/proc/self/fd/*")
		return slices.ContainsFunc(open, func(path string) bool {
			other, err := os.Stat(path)
			return err == nil && os.SameFile(info, other)
		})
	}
	free := s.KeepPages()
	s.file.Close()
	if !isOpen() {
		t.Error("the pages went with the sandbox's file")
	}
	free()
	if isOpen() {
		t.Error("the pages were never freed")
	}
}

// endlessSweep holds each load of many pages until it is called off.
type endlessSweep struct {
	*ram
	entered, left chan struct{}
}

func (m endlessSweep) LoadRuns(ctx context.Context, pages []uint32, fn func([]actor.PageRun) error) error {
	if len(pages) < 100 {
		return m.ram.LoadRuns(ctx, pages, fn)
	}
	close(m.entered)
	<-ctx.Done()
	close(m.left)
	return ctx.Err()
}

func TestFaultsPassASweepAndASaveEndsIt(t *testing.T) {
	memory, pageMap := unpredicted(t, 250)
	endless := endlessSweep{memory, make(chan struct{}), make(chan struct{})}
	s := newSentry(t, sweepAfter{endless, 0}, pageMap)
	<-endless.entered
	s.faultTimes(0, 10)
	s.mustSave()
	<-endless.left
}

// starvedFill holds each load of background priority until it is called off.
type starvedFill struct {
	*ram
	entered chan struct{}
}

func (m starvedFill) LoadRuns(ctx context.Context, pages []uint32, fn func([]actor.PageRun) error) error {
	if iopriority.Of(ctx) != iopriority.Background {
		return m.ram.LoadRuns(ctx, pages, fn)
	}
	close(m.entered)
	<-ctx.Done()
	return ctx.Err()
}

func TestASweepDoesNotWaitBehindABackgroundFill(t *testing.T) {
	memory, pageMap := unpredicted(t, 250)
	starved := starvedFill{memory, make(chan struct{})}
	s := newSentry(t, sweepAfter{starved, 2}, pageMap)
	filled := make(chan error, 1)
	go func() { filled <- s.Fill(iopriority.With(t.Context(), iopriority.Background)) }()
	<-starved.entered
	s.faultTimes(0, 2)
	s.awaitWhole()
	check(t, <-filled)
}

// The sentry needs a page or two to finish a lowering.
func TestAFaultOfALoweredGuestBeginsNoSweep(t *testing.T) {
	memory, pageMap := unpredicted(t, 250)
	s := newSentry(t, sweepAfter{memory, 0}, pageMap)
	s.awaitWhole()
	s.mustSave()
	for s.absent.Load() == 0 { // The pages stay until the sweep has ended.
		check(t, s.Unload(t.Context(), func() error { s.call(opLower, 0, 0); return nil }))
	}
	s.faultTimes(0, 2)
	if sweeps := s.Stats().Sweeps; sweeps != 1 {
		t.Fatalf("there have been %d sweeps, and one wake", sweeps)
	}
	s.Wake()
	s.awaitWhole()
}
