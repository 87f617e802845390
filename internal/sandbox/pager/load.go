package pager

import (
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// prefetchBatch bounds the pages in flight, and so how long a fault can wait behind them.
	prefetchBatch = 64 << 20 / pageSize
	// denseAfter faults in one block say that the rest of it will be wanted too.
	denseAfter = 4
)

// Restore makes the pages of a page map absent. It comes after Start, and before the sentry's restore.
func (p *Pager) Restore(pageMap []byte) error {
	blocks, err := decode(pageMap)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.blocks = blocks
	for n, b := range blocks.all() {
		if b.absent != 0 {
			p.shared.absent[n].Store(b.absent)
			p.shared.cold[n].Store(b.absent)
			p.absent.Add(int64(bits.OnesCount64(b.absent)))
		}
	}
	p.tasks.Go(p.prefetch)
	return nil
}

// prefetch ignores errors: a page that the guest does need is asked for again by its fault.
func (p *Pager) prefetch() {
	set, _ := p.memory.WorkingSet(p.ctx)
	for batch := range slices.Chunk(set, prefetchBatch) {
		var pages []uint32
		p.mu.Lock()
		for _, page := range batch {
			n, bit := page/blockPages, uint64(1)<<(page%blockPages)
			if b := p.blocks.find(n); b != nil && b.absent&^b.coming&bit != 0 {
				b.coming |= bit
				p.shared.likely[n].Or(bit)
				pages = append(pages, page)
			}
		}
		p.mu.Unlock()
		if p.load(pages, &p.prefetched) != nil {
			p.mu.Lock()
			for _, b := range p.blocks.all() {
				b.coming = 0
			}
			p.arrived.Broadcast()
			p.mu.Unlock()
			return
		}
	}
}

// fault returns when no page of s is absent.
func (p *Pager) fault(s span) error {
	began := time.Now()
	defer func() {
		p.faults.Add(1)
		p.faultTime.Add(int64(time.Since(began)))
	}()
	for {
		pages := p.missing(s)
		if len(pages) == 0 {
			return nil
		}
		if err := p.load(pages, &p.faulted); err != nil {
			return fmt.Errorf("load memory at page %d: %w", pages[0], err)
		}
	}
}

// missing returns the pages to load for s, after waiting for any that are being prefetched.
func (p *Pager) missing(s span) (pages []uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		wait := false
		for n, b := range p.blocks.within(s.start, s.end) {
			want := b.absent & mask(n, s.start, s.end)
			wait = wait || want&b.coming != 0
			if want &^= b.coming; want == 0 {
				continue
			}
			if b.faults++; b.faults >= denseAfter {
				want = b.absent &^ b.coming
			}
			pages = appendPages(pages, n, want)
		}
		if len(pages) > 0 || !wait {
			return pages
		}
		p.arrived.Wait()
	}
}

// load makes sorted pages present, and adds the bytes to count.
func (p *Pager) load(pages []uint32, count *atomic.Int64) error {
	if len(pages) == 0 {
		return nil
	}
	err := p.memory.Load(p.ctx, pages, func(first uint32, data []byte) error {
		count.Add(int64(len(data)))
		for len(data) > 0 {
			size := min(len(data), int(blockPages-first%blockPages)*pageSize)
			if err := p.install(first, data[:size]); err != nil {
				return err
			}
			first, data = first+uint32(size/pageSize), data[size:]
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

// install writes those of a run of pages, all in one block, that are still absent.
func (p *Pager) install(first uint32, data []byte) error {
	var sums [blockPages]digest
	n, base, count := first/blockPages, int(first%blockPages), len(data)/pageSize
	for i := range count {
		sums[base+i] = sum(data[i*pageSize:][:pageSize])
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	b := p.blocks.find(n)
	if b == nil {
		return nil
	}
	for lo, hi := range runs(b.absent & mask(n, first, first+uint32(count))) {
		start := n*blockPages + uint32(lo)
		if _, err := p.file.WriteAt(data[(lo-base)*pageSize:(hi-base)*pageSize], int64(start)*pageSize); err != nil {
			return err
		}
		for i := lo; i < hi; i++ {
			b.setSum(i, sums[i])
		}
		p.settleLocked(n, b, mask(n, start, start+uint32(hi-lo)))
	}
	return nil
}
