package pager

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/sandbox/pager/memimage"
)

// Raising brings the pages of a lowered guest back. The guest runs at once, and each fault loads a piece of the image.
// Meanwhile a stream loads the pieces that recent awake periods have used. If the guest needs many pieces that were not
// predicted, the stream widens to the earlier periods that are most like this one, and in the end to the whole image.
// predictor.go has the rules.
const (
	// streamThreads keep a disk busy, and fill the memory file about as fast as the host's kernel allows.
	streamThreads = 8
)

// threadsFor returns how many threads, up to most, may do the work of ctx. Background work gets a quarter of the
// processors. With all of them, it added 300 ms to the requests of other guests on a machine of eight.
func threadsFor(ctx context.Context, most int) int {
	processors := runtime.GOMAXPROCS(0)
	if iopriority.Of(ctx) == iopriority.Background {
		return min(most, max(processors/4, 1))
	}
	return min(most, max(processors-1, 1))
}

// Wake comes before a frozen guest runs. If the guest has been lowered, it starts to bring pages back. It does not wait for them.
func (p *Pager) Wake() {
	p.isResting.Store(false)
	p.mu.Lock()
	wasLowered := p.predictor.asleep
	p.predictor.asleep = false
	p.loan.copies = 0
	if wasLowered {
		p.streamImageLocked(p.predictor.firstScope(), threadsFor(p.ctx, streamThreads))
	}
	p.mu.Unlock()
	if wasLowered && p.absent.Load() > p.lowered.Load() {
		p.considerSweep(0)
	}
}

// noteFaultLocked tells the predictor of the pieces that a fault is about to load, in order, and widens the stream if
// the predictor says so.
//
// Preconditions: p.mu is held.
func (p *Pager) noteFaultLocked(loads []pieceLoad) {
	s := &p.predictor
	if s.asleep || len(loads) == 0 {
		return
	}
	for _, l := range loads {
		if to, more := s.fault(l.number); more {
			p.streamImageLocked(to, threadsFor(p.ctx, streamThreads))
		}
	}
	// What a guest uses together seldom ends where a piece does, so the next one is loaded alongside.
	if next, ok := p.beginPieceLocked(loads[len(loads)-1].number+1, 0); ok {
		// An error has already failed the sandbox.
		p.tasks.Go(func() { _ = p.loadPieces([]pieceLoad{next}, &p.prefetched) })
	}
}

// Raise starts to load all that the image has, at the priority of ctx. await returns when that has ended, or a Lower has stopped it.
// If ctx ends first, await returns and the loading goes on.
func (p *Pager) Raise(ctx context.Context) (await func() error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.streamImageLocked(streamScope{all: true}, threadsFor(ctx, streamThreads))
	return func() error {
		select {
		case <-s.done:
			return s.ctx.Err()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// An imageStream loads pieces of the image in the background. A pager runs one at a time.
type imageStream struct {
	ctx     context.Context
	cancel  context.CancelFunc
	done    chan struct{}
	scope   streamScope
	threads int
}

// streamImageLocked returns a stream whose scope includes to. If the current stream is too narrow, a wider one replaces
// it.
//
// Preconditions: p.mu is held.
func (p *Pager) streamImageLocked(to streamScope, threads int) *imageStream {
	last := p.predictor.stream
	if last != nil && last.ctx.Err() == nil {
		to = to.with(last.scope)
		if last.scope.all || last.scope == to {
			return last
		}
	}
	s := &imageStream{done: make(chan struct{}), scope: to, threads: threads}
	s.ctx, s.cancel = context.WithCancel(p.ctx)
	if p.ctx.Err() != nil { // Close may be waiting for the tasks already.
		close(s.done)
		return s
	}
	p.predictor.stream = s
	p.tasks.Go(func() {
		defer close(s.done)
		if last != nil {
			last.cancel() // The new stream includes what the old one had left.
			<-last.done
		}
		p.runStream(s)
	})
	return s
}

// stopStream returns when no stream is running.
func (p *Pager) stopStream() {
	p.mu.Lock()
	s := p.predictor.stream
	p.predictor.stream = nil
	p.predictor.match = nil // Later faults can then start another stream.
	p.mu.Unlock()
	if s != nil {
		s.cancel()
		<-s.done
	}
}

// streamOrder returns the pieces to load, with the likeliest first.
func (p *Pager) streamOrder(to streamScope) []uint32 {
	type piece struct {
		number  uint32
		history history
	}
	var wanted []piece
	p.mu.Lock()
	record := predictor{odds: p.predictor.odds} // With a copy, faults need not wait for the sorting.
	for n, b := range p.blocks.all() {
		for number := range piecesOf(n, b.inImage) {
			if h := p.predictor.used[number]; record.covers(to, h) {
				wanted = append(wanted, piece{number, h})
			}
		}
	}
	p.mu.Unlock()
	slices.SortFunc(wanted, func(a, b piece) int {
		return cmp.Or(record.likelierFirst(a.history, b.history), cmp.Compare(a.number, b.number))
	})
	order := make([]uint32, len(wanted))
	for i, w := range wanted {
		order[i] = w.number
	}
	return order
}

// runStream loads the stream's pieces on several threads, each of which takes the next batch in turn.
func (p *Pager) runStream(s *imageStream) {
	order := p.streamOrder(s.scope)
	var next atomic.Int64
	var wg sync.WaitGroup
	for range s.threads {
		wg.Go(func() {
			loads := make([]pieceLoad, 0, memimage.MaxBatch)
			for s.ctx.Err() == nil {
				start := int(next.Add(memimage.MaxBatch) - memimage.MaxBatch)
				if start >= len(order) {
					return
				}
				loads = loads[:0]
				p.mu.Lock()
				for _, number := range order[start:min(start+memimage.MaxBatch, len(order))] {
					if l, ok := p.beginPieceLocked(number, 0); ok {
						loads = append(loads, l)
					}
				}
				p.mu.Unlock()
				if p.loadPieces(loads, &p.prefetched) != nil {
					s.cancel() // The sandbox has been killed.
				}
			}
		})
	}
	wg.Wait()
	if s.scope.all && s.ctx.Err() == nil {
		p.dropImageInRAM()
	}
}

// dropImageInRAM frees the image in RAM after a stream has loaded all of it. Faults may still be loading a few pieces,
// so it waits for them.
func (p *Pager) dropImageInRAM() {
	p.mu.Lock()
	for _, b := range p.blocks.all() {
		for b.inImage&b.loading != 0 && p.ctx.Err() == nil {
			p.arrived.Wait()
		}
	}
	p.mu.Unlock()
	p.image.ram.Swap(nil).Close()
}
