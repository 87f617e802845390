package pager

import (
	"context"
	"testing"
	"time"
)

// ownPages makes a Memory an OwnSweeper, whose own pages are its first.
type ownPages struct {
	Memory
	count, faults int
}

func (m ownPages) OwnSweepAfter() int { return m.faults }

func (m ownPages) Own(context.Context) (pages []uint32, _ error) {
	for page := range uint32(m.count) {
		pages = append(pages, page)
	}
	return pages, nil
}

func TestOwnPagesAreSweptWithoutTheTemplates(t *testing.T) {
	const stored, own = 250, 100
	for _, faults := range []int{0, 5} {
		memory, pageMap := unpredicted(t, stored)
		s := newSentry(t, ownPages{memory, own, faults}, pageMap)
		if faults > 0 {
			s.faultTimes(0, uint64(faults-1))
			if stats := s.Stats(); stats.Prefetched > 0 {
				t.Fatalf("too few faults began a sweep: %+v", stats)
			}
			s.faultTimes(uint64(faults-1), 1)
		}
		for deadline := time.Now().Add(time.Minute); s.absent.Load() > stored-own; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d faults have left %d pages absent", faults, s.absent.Load())
			}
		}
		s.mustSave()
		if absent := s.absent.Load(); absent != stored-own {
			t.Errorf("%d pages are absent, and the template has %d", absent, stored-own)
		}
	}
}
