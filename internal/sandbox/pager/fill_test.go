package pager

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// unpredicted returns a Memory with some pages of ones and no working set, and its page map.
func unpredicted(t *testing.T, pages uint32) (*ram, []byte) {
	memory := &ram{pages: map[uint32][]byte{}, unknown: true}
	stored := table{}
	for page := range pages {
		stored.at(page / blockPages).stored |= 1 << (page % blockPages)
	}
	check(t, memory.WriteAt(bytes.Repeat([]byte{1}, int(pages)*pageSize), 0))
	return memory, stored.encode()
}

func TestFilledPagesAreNeitherUsedNorChanged(t *testing.T) {
	const pages = 200
	memory, pageMap := unpredicted(t, pages)
	s := newSentry(t, memory, pageMap)
	check(t, s.Fill(t.Context()))
	if resident, absent := s.Size(); resident != pages*pageSize || absent != 0 || s.Charged() != resident {
		t.Errorf("%d bytes are resident, %d are absent, and %d are counted", resident, absent, s.Charged())
	}
	s.mustSave()
	s.mu.Lock()
	defer s.mu.Unlock()
	if used := s.usedLocked(); len(used) > 0 || s.Stats().Written > 0 {
		t.Errorf("%d pages count as used, and %d bytes were written", len(used), s.Stats().Written)
	}
}

// The fill has fetched the old contents when the guest faults, changes the page, and is lowered.
func TestAFaultPassesAFillAndItsChangeSurvives(t *testing.T) {
	memory, pageMap := onePage(t)
	memory.unknown = true
	held := &firstLoadHeld{ram: memory, entered: make(chan struct{}), release: make(chan struct{})}
	s := newSentry(t, held, pageMap)
	filled := make(chan error)
	go func() { filled <- s.Fill(t.Context()) }()
	<-held.entered
	s.call(opLoad, 5, 6)
	s.write(5, 2)
	s.mustSave()
	s.lower("")
	close(held.release)
	check(t, <-filled)
	s.call(opLoad, 5, 6)
	if got := s.read(5); got != 2 {
		t.Fatalf("the page holds %d", got)
	}
}

// firstLoadHeld keeps the first page that is loaded back until release is closed.
type firstLoadHeld struct {
	*ram
	entered, release chan struct{}
}

func (m *firstLoadHeld) LoadRuns(ctx context.Context, pages []uint32, fn func([]actor.PageRun) error) error {
	return m.ram.LoadRuns(ctx, pages, func(runs []actor.PageRun) error {
		select {
		case <-m.entered:
		default:
			close(m.entered)
			<-m.release
		}
		return fn(runs)
	})
}

func TestACancelledFillLeavesThePagesToFaults(t *testing.T) {
	memory, pageMap := unpredicted(t, 100)
	s := newSentry(t, memory, pageMap)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := s.Fill(ctx); !errors.Is(err, context.Canceled) || s.Stats().Prefetched > 0 {
		t.Errorf("Fill returned %v, and loaded %d bytes", err, s.Stats().Prefetched)
	}
	s.call(opLoad, 50, 51)
	if got := s.read(50); got != 1 {
		t.Errorf("the page holds %d", got)
	}
}
