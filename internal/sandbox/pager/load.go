package pager

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
)

// maxAwaited is the largest working set whose faults wait for its prefetch. They would wait too long behind a larger one.
const maxAwaited = 64 << 20 / pageSize

// Restore makes the pages of a page map absent, and starts to prefetch. It
// comes after Start, and before the sentry's restore.
func (p *Pager) Restore(pageMap []byte) error {
	blocks, err := decode(pageMap)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.blocks = blocks
	p.prefetchCtx = iopriority.With(p.ctx, iopriority.Prefetch)
	var size int64
	for n, b := range blocks.all() {
		if b.absent == 0 {
			continue
		}
		size = (int64(n)*blockPages + int64(bits.Len64(b.absent))) * pageSize
		p.shared.absent[n].Store(b.absent)
		p.shared.cold[n].Store(b.absent)
		p.absent.Add(int64(bits.OnesCount64(b.absent)))
	}
	p.restored = p.absent.Load() * pageSize
	if p.filler != nil && p.filler.Grow(size) != nil {
		p.filler = nil // Faults then go through the sentry.
	}
	p.tasks.Go(p.prefetch)
	return nil
}

// prefetch loads the working set, or else all of memory. If that fails, a page that the guest does need is asked for
// again by its fault.
func (p *Pager) prefetch() {
	p.considerLoan(p.prefetchCtx, nil)
	if p.considerSweep(0) {
		return
	}
	defer p.considerOwnSweep(0)
	set, _ := p.memory.WorkingSet(p.ctx) // Without one, the guest only waits longer.
	if borrowed, own := p.lentOf(set); len(borrowed) > copiedAhead {
		set = own
	}
	if len(set) > maxAwaited {
		_ = p.stream(p.prefetchCtx, set)
		return
	}
	pages := p.mark(set, func(b *block) *uint64 { return &b.loading })
	if p.load(p.prefetchCtx, pages, &p.prefetched) != nil {
		p.endLoading(pages)
	}
}

// endLoading clears the loading mark of pages, whether or not they arrived, and wakes the faults that wait for them.
func (p *Pager) endLoading(pages []uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, page := range pages {
		p.blocks.find(page / blockPages).loading &^= 1 << (page % blockPages)
	}
	p.arrived.Broadcast()
}

var errStillLoading = errors.New("another load has yet to bring the pages")

// fault returns when no page of s is absent. It may also load other pages of the wider span within.
// Unless patience is zero, it returns errStillLoading once it has waited that long for other loads.
func (p *Pager) fault(s, within span, patience time.Duration) error {
	began := time.Now()
	defer func() {
		p.faults.Add(1)
		p.faultTime.Add(int64(time.Since(began)))
	}()
	for {
		pages, err := p.beginLoading(s, within, patience)
		if len(pages) == 0 {
			return err
		}
		p.noteMiss(s.start, len(pages))
		if err := p.load(p.ctx, pages, &p.faulted); err != nil {
			p.endLoading(pages)
			return fmt.Errorf("load memory at page %d: %w", pages[0], err)
		}
	}
}

// beginLoading returns the pages to load for a fault on s, and marks them as loading. If other loads are already
// fetching all that s lacks, it waits for them as fault says. It returns nothing once no page of s is absent.
func (p *Pager) beginLoading(s, within span, patience time.Duration) (pages []uint32, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var deadline time.Time
	for {
		var anyAbsent, anyUnclaimed bool
		for n, b := range p.blocks.within(s.start, s.end) {
			wanted := b.absent & mask(n, s.start, s.end)
			anyAbsent = anyAbsent || wanted != 0
			anyUnclaimed = anyUnclaimed || wanted&^b.loading != 0
		}
		if !anyAbsent {
			return nil, nil
		}
		if anyUnclaimed {
			break
		}
		switch {
		case patience == 0:
		case deadline.IsZero():
			deadline = time.Now().Add(patience)
			defer time.AfterFunc(patience, func() { p.endLoading(nil) }).Stop() // This only ends the wait below.
		case !time.Now().Before(deadline):
			return nil, errStillLoading
		}
		p.arrived.Wait()
	}
	// A window around a lent page has only lent pages, and one around any other has none.
	alike := absent
	switch {
	case s.end-s.start > 1:
	case p.blocks.has(s.start, lent):
		s, alike = p.copyWindowLocked(s.start, within), lent
	default:
		s, alike = p.pattern.window(p.blocks, s.start, within), notLent
	}
	for n, b := range p.blocks.within(s.start, s.end) {
		set := alike(b) &^ b.loading & mask(n, s.start, s.end)
		b.loading |= set
		b.faulted |= set
		pages = appendPages(pages, n, set)
	}
	p.noteMissedLocked(pages)
	return pages, nil
}

// load makes sorted pages present, and adds the bytes to count. The caller has marked them as loading. load clears the
// marks if it succeeds, and otherwise the caller must.
func (p *Pager) load(ctx context.Context, pages []uint32, count *atomic.Int64) error {
	if len(pages) == 0 {
		return nil
	}
	p.busy.Add(1)
	defer p.busy.Add(-1)
	rest, err := p.loadFromImage(pages, count)
	if err == nil {
		rest, err = p.copyLent(rest, count)
	}
	if err == nil && len(rest) > 0 {
		err = p.loadFromMemory(ctx, rest, count)
	}
	if err != nil {
		return err
	}
	p.endLoading(pages)
	return nil
}

// loadFromMemory fetches sorted pages from Memory and installs them. It adds the bytes to count.
func (p *Pager) loadFromMemory(ctx context.Context, pages []uint32, count *atomic.Int64) error {
	err := p.memory.LoadRuns(ctx, pages, func(runs []actor.PageRun) error {
		size := 0
		for _, run := range runs {
			size += len(run.Data)
		}
		count.Add(int64(size))
		return p.install(runs...)
	})
	if err != nil {
		return err
	}
	// Pages of zeros are never stored, so one that Memory left out has been lost.
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, page := range pages {
		if p.blocks.find(page/blockPages).absent>>(page%blockPages)&1 != 0 {
			return fmt.Errorf("%w: the checkpoint lacks page %d", actor.ErrDamaged, page)
		}
	}
	return nil
}
