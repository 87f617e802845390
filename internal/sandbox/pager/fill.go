package pager

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
)

// A stream from Memory loads pages that the guest may want, in large batches. A fault never waits for such a stream: it
// loads its page itself, and whichever copy arrives second is left out. journal/streaming.md has the measurements.
const (
	// streamBatch is large enough for the pages of one frame, and the frames of one request, to be in the same batch.
	streamBatch = 16 << 20 / pageSize
	// streamDepth is how many batches are in flight, so that the processors are not idle while one is planned or ends.
	streamDepth = 3
)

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
	if !p.beginTask() {
		return p.ctx.Err()
	}
	defer p.tasks.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.ctx, cancel)()

	if recaller, ok := p.memory.(Recaller); ok && p.absent.Load() > 0 {
		// The pages of the last list share their frames with the rest of memory, so they come with it.
		lists := recaller.Recent()
		if err := p.streamFromMemory(ctx, lists[:len(lists)-1]...); err != nil {
			return err
		}
	}
	// A later round takes the pages that another load had in flight, and failed to get.
	for pages := p.absentPages(); len(pages) > 0; pages = p.absentPages() {
		if err := p.streamFromMemory(ctx, pages); err != nil {
			return err
		}
		if err := p.awaitLoads(ctx); err != nil {
			return err
		}
	}
	p.unwatchIfWhole()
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
		pages = appendPages(pages, n, b.absent&^b.inImage)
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
	isInImage := p.blocks.has(page, inImage)
	p.mu.Unlock()
	if !ok || isInImage { // The image has a predictor of its own.
		return
	}
	if pages := recaller.Miss(page, count); len(pages) > 0 {
		// An error is ignored, because a fault will meet it again.
		p.tasks.Go(func() { _ = p.streamFromMemory(iopriority.With(p.ctx, iopriority.Prefetch), pages) })
	}
}

// streamFromMemory loads those pages of some sorted lists that are absent, and that no other load has in flight.
func (p *Pager) streamFromMemory(ctx context.Context, lists ...[]uint32) error {
	batches, batchCtx := errgroup.WithContext(ctx)
	batches.SetLimit(streamDepth)
	for _, list := range lists {
		for batch := range slices.Chunk(list, streamBatch) {
			batches.Go(func() error {
				if err := batchCtx.Err(); err != nil {
					return err
				}
				pages := p.beginStreaming(batch)
				if len(pages) == 0 {
					return nil
				}
				defer p.endStreaming(pages)
				return p.loadFromMemory(batchCtx, pages, &p.prefetched)
			})
		}
	}
	return batches.Wait()
}

// beginStreaming returns those of the pages that a stream should load, and marks them as streaming.
func (p *Pager) beginStreaming(batch []uint32) (pages []uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, page := range batch {
		n := page / blockPages
		bit := uint64(1) << (page % blockPages)
		if b := p.blocks.find(n); b != nil && b.absent&^(b.inImage|b.loading|b.streaming)&bit != 0 {
			b.streaming |= bit
			p.shared.likely[n].Or(bit)
			pages = append(pages, page)
		}
	}
	return pages
}

func (p *Pager) endStreaming(pages []uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, page := range pages {
		if b := p.blocks.find(page / blockPages); b != nil {
			b.streaming &^= 1 << (page % blockPages)
		}
	}
	p.arrived.Broadcast()
}
