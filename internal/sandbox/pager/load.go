package pager

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
)

const (
	// prefetchBatch bounds the pages in flight, and so how long a fault can wait behind them.
	prefetchBatch = 64 << 20 / pageSize

	// A fault that takes longer than slowFault is slow. On a busy host some are. When the bytes come from far away,
	// nearly all are. The pager takes the bytes to be near while the share of slow faults is below maxSlowShare.
	slowFault    = time.Millisecond
	maxSlowShare = 0.4

	// One fault costs as much time as loading pagesPerFaultTime pages in bulk. The pager loads all of memory once a burst
	// of at least minBurst faults has cost as much as that would. A pause of burstGap ends a burst.
	pagesPerFaultTime = 32
	minBurst          = 2500
	burstGap          = 50 * time.Millisecond
)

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

// prefetch loads the working set, one batch at a time.
func (p *Pager) prefetch() {
	set, _ := p.memory.WorkingSet(p.ctx) // Without one, the guest only waits longer.
	for batch := range slices.Chunk(set, prefetchBatch) {
		var pages []uint32
		p.mu.Lock()
		for _, page := range batch {
			n := page / blockPages
			bit := uint64(1) << (page % blockPages)
			if b := p.blocks.find(n); b != nil && b.absent&^b.loading&bit != 0 {
				b.loading |= bit
				p.shared.likely[n].Or(bit)
				pages = append(pages, page)
			}
		}
		p.mu.Unlock()
		if !p.prefetchPages(pages) {
			return
		}
	}
}

// prefetchPages loads pages that are marked as loading. If that fails, a page that the guest does need is asked for
// again by its fault.
func (p *Pager) prefetchPages(pages []uint32) (ok bool) {
	if p.load(p.prefetchCtx, pages, &p.prefetched) != nil {
		p.endLoading(pages)
		return false
	}
	return true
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
		asked := time.Now()
		if err := p.load(p.ctx, pages, &p.faulted); err != nil {
			p.endLoading(pages)
			return fmt.Errorf("load memory at page %d: %w", pages[0], err)
		}
		p.noteFaultTime(time.Since(asked))
		p.fillIfMispredicted(asked)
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
	if s.end-s.start == 1 {
		s = p.pattern.window(p.blocks, s.start, within)
	}
	for n, b := range p.blocks.within(s.start, s.end) {
		set := b.absent &^ b.loading & mask(n, s.start, s.end)
		b.loading |= set
		b.faulted |= set
		pages = appendPages(pages, n, set)
	}
	return pages, nil
}

// noteFaultTime keeps a moving average of the share of slow faults, over about the last 16. That share can only prevent
// a fill, so counts alone bound what a wake loads.
func (p *Pager) noteFaultTime(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.slowShare -= p.slowShare / 16
	if took > slowFault {
		p.slowShare += 1.0 / 16
	}
}

// fillIfMispredicted fetches all of memory in the background once prediction has plainly
// failed, as when a collector walks the heap. It does so only while faults are
// quick, which says that the bytes are near, and that nobody else is queueing for them.
func (p *Pager) fillIfMispredicted(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.lastFault) > burstGap {
		p.burst = 0
	}
	p.lastFault = now
	p.burst++
	bytesAreNear := p.slowShare < maxSlowShare
	worthFilling := p.burst >= max(minBurst, p.absent.Load()/pagesPerFaultTime)
	if !p.filling && bytesAreNear && worthFilling {
		p.filling = true
		// An error is ignored, because a fault will meet it again.
		p.tasks.Go(func() { _ = p.Fill(iopriority.With(p.ctx, iopriority.Prefetch)) })
	}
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
	err := p.memory.Load(ctx, pages, func(first uint32, data []byte) error {
		count.Add(int64(len(data)))
		for len(data) > 0 {
			size := min(len(data), int(blockPages-first%blockPages)*pageSize)
			if err := p.install(first, data[:size]); err != nil {
				return err
			}
			first += uint32(size / pageSize)
			data = data[size:]
		}
		return nil
	})
	if err != nil {
		return err
	}
	// Pages of zeros are never stored, so one that Load left out has been lost.
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, page := range pages {
		if p.blocks.find(page/blockPages).absent>>(page%blockPages)&1 != 0 {
			return fmt.Errorf("%w: the checkpoint lacks page %d", actor.ErrDamaged, page)
		}
	}
	return nil
}
