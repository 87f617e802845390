package pager

import (
	"context"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
)

// A stream from Memory loads pages that the guest may want, with one call, so that Memory can read them in its own order.
// A fault never waits for a stream: it loads its page itself, and whichever copy arrives second is left out.

// A Recaller is a Memory that remembers which pages earlier awake periods used. *checkpoint.Space is one.
type Recaller interface {
	// Miss says that the guest waits for a page, and that count pages are being
	// loaded for it. It returns the sorted pages that have become worth loading, if any.
	Miss(page uint32, count int) []uint32
	// Recent returns the pages that recent awake periods have used, as sorted lists with the likeliest first.
	Recent() [][]uint32
}

// Fill loads all the absent pages that only Memory has, the likeliest first, at the priority of ctx. They do not count as used.
// The guest may be running. An error does it no harm, since a fault asks again for any page that it needs.
func (p *Pager) Fill(ctx context.Context) error {
	var first [][]uint32
	if recaller, ok := p.memory.(Recaller); ok && p.absent.Load() > 0 {
		// The pages of the last list share their frames with the rest of memory, so they come with it.
		lists := recaller.Recent()
		first = lists[:len(lists)-1]
	}
	// A guest waits for a sweep, so that takes over the pages which this has yet to load.
	for {
		round, overtake := context.WithCancel(ctx)
		p.sweep.giveWay(round, overtake)
		err := p.fill(round, first)
		wasOvertaken := round.Err() != nil && ctx.Err() == nil
		overtake()
		if err == nil {
			p.unwatchIfWhole()
		}
		if err == nil || !wasOvertaken {
			return err
		}
	}
}

// fill loads some sorted lists of pages, and then all the others that only Memory has.
func (p *Pager) fill(ctx context.Context, first [][]uint32) error {
	if !p.beginTask() {
		return p.ctx.Err()
	}
	defer p.tasks.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.ctx, cancel)()

	for _, pages := range first {
		if err := p.stream(ctx, pages); err != nil {
			return err
		}
	}
	// A later round takes the pages that another load had in flight, and failed to get.
	for pages := p.absentPages(); len(pages) > 0; pages = p.absentPages() {
		if err := p.stream(ctx, pages); err != nil {
			return err
		}
		if err := p.awaitLoads(ctx); err != nil {
			return err
		}
	}
	return nil
}

// beginTask adds to p.tasks for a caller from outside, unless the pager is closing.
func (p *Pager) beginTask() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		return false
	}
	p.tasks.Add(1)
	return true
}

// absentPages returns the absent pages that only Memory has.
func (p *Pager) absentPages() (pages []uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n, b := range p.blocks.all() {
		pages = appendPages(pages, n, b.absent&^(b.inImage|b.lent))
	}
	return pages
}

// awaitLoads waits until no absent page that only Memory has is being fetched.
func (p *Pager) awaitLoads(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.arrived.Broadcast()
	})()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range p.blocks.all() {
		for b.absent&^b.inImage&(b.loading|b.streaming) != 0 && ctx.Err() == nil {
			p.arrived.Wait()
		}
	}
	return ctx.Err()
}

// noteMiss tells Memory of a fault. Once the faults show that this awake period is like an earlier one, it streams the
// rest of that one's pages.
func (p *Pager) noteMiss(page uint32, count int) {
	recaller, ok := p.memory.(Recaller)
	p.mu.Lock()
	isNear := p.blocks.has(page, inImage) || p.blocks.has(page, lent)
	p.mu.Unlock()
	if isNear || p.considerSweep(count) { // The image has a predictor of its own, and a loan needs none.
		return
	}
	p.considerOwnSweep(1)
	if !ok {
		return
	}
	if pages := recaller.Miss(page, count); len(pages) > 0 {
		// An error is ignored, because a fault will meet it again.
		p.tasks.Go(func() { _ = p.stream(iopriority.With(p.ctx, iopriority.Prefetch), pages) })
	}
}

// stream is streamUnlent, after a loan has been considered if the pages are many.
func (p *Pager) stream(ctx context.Context, pages []uint32) error {
	if len(pages) >= askPages {
		p.considerLoan(ctx, pages)
	}
	return p.streamUnlent(ctx, pages)
}

// streamUnlent loads those of the sorted pages that are absent and not lent, and that no other load has in flight.
func (p *Pager) streamUnlent(ctx context.Context, pages []uint32) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	_, pages = p.lentOf(pages)
	pages = p.mark(pages, func(b *block) *uint64 { return &b.streaming })
	if len(pages) == 0 {
		return nil
	}
	defer p.endStreaming(pages)
	return p.loadFromMemory(ctx, pages, &p.prefetched)
}

// mark returns those of the sorted pages that only Memory has, and that no load has in flight. It adds them to one of
// their blocks' sets, and tells the sentry to expect them.
func (p *Pager) mark(pages []uint32, as func(*block) *uint64) (marked []uint32) {
	marked = make([]uint32, 0, len(pages))
	p.mu.Lock()
	defer p.mu.Unlock()
	for n, set := range setsOf(pages) {
		b := p.blocks.find(n)
		if b == nil {
			continue
		}
		set &= b.absent &^ (b.inImage | b.loading | b.streaming)
		*as(b) |= set
		p.shared.likely[n].Or(set)
		b.sums.reserve(set)
		marked = appendPages(marked, n, set)
	}
	return marked
}

func (p *Pager) endStreaming(pages []uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n, set := range setsOf(pages) {
		if b := p.blocks.find(n); b != nil {
			b.streaming &^= set
		}
	}
	p.arrived.Broadcast()
}
