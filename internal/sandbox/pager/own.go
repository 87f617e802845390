package pager

import (
	"context"
	"math/bits"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
)

// An OwnSweeper is a Memory that knows when the pages that are not its template's are worth loading. For a small actor
// that is far sooner than for all of memory. *checkpoint.Space is one.
type OwnSweeper interface {
	// OwnSweepAfter returns how many faults an awake period should have before that.
	OwnSweepAfter() int
	// Own returns those pages, sorted.
	Own(ctx context.Context) ([]uint32, error)
}

// assuredPages is how much a guest may gain by such a sweep on a node with no RAM to spare. A node leaves more slack than
// that for guests that grow.
const assuredPages = 16 << 20 / pageSize

// considerOwnSweep adds to the count of faults, and sweeps those pages if that has become worth it.
// The guest's memory stays watched, so its history stays exact.
func (p *Pager) considerOwnSweep(faults int) {
	sweeper, ok := p.memory.(OwnSweeper)
	s := &p.ownSweep
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faults += faults
	if !ok || p.isResting.Load() || s.stop != nil || !s.isDue(sweeper.OwnSweepAfter) {
		return
	}
	ctx, cancel := context.WithCancel(iopriority.With(p.ctx, iopriority.Prefetch))
	s.stop = cancel
	p.tasks.Go(func() {
		pages, err := sweeper.Own(ctx)
		if err != nil {
			return // A fault will meet the error again.
		}
		lacking := p.countAbsent(pages)
		if beyond := lacking - assuredPages; beyond > 0 {
			release, ok := p.reserve(int64(beyond) * pageSize)
			if !ok {
				return
			}
			defer release()
		}
		if p.streamUnlent(ctx, pages) == nil {
			p.ownSwept.Add(int64(lacking) * pageSize)
		}
	})
}

// countAbsent counts those of the sorted pages that only Memory has.
func (p *Pager) countAbsent(pages []uint32) (count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n, set := range setsOf(pages) {
		if b := p.blocks.find(n); b != nil {
			count += bits.OnesCount64(set & b.absent &^ (b.inImage | b.lent))
		}
	}
	return count
}
