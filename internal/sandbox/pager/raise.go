package pager

import (
	"cmp"
	"context"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/sandbox/pager/pieces"
)

// A guest that has been lowered runs at once, and each fault loads one piece of the image. Meanwhile the pager loads the
// pieces that recent stays have used. It goes on to stream all the rest if that prediction has often failed for this guest,
// or as soon as it fails in this stay. A stay lasts from one lowering to the next. journal/parking.md has the measurements.
const (
	// streamThreads keep a disk busy, and fill the memory file about as fast as the host's kernel allows.
	streamThreads = 8
	// A piece is predicted, and a guest is streamed from the start, if that would have been right for two of the last four stays.
	recentStays, enoughStays = 0b1111, 2
	// A prediction has failed if it missed one piece in missShare, and at least minMisses. A fault takes about as
	// long as streaming 24 pieces does, so by then the faults have cost as much time as a stream would have.
	missShare, minMisses = 24, 32
)

// stays is a guest's own record. Each byte has a bit for each of the last eight stays, with the latest as bit 0.
// It is guarded by Pager.mu.
type stays struct {
	used      map[uint32]uint8 // by piece: the stay used it
	predicted uint8            // the prediction held. This begins as zero, so a guest with no record is streamed

	asleep  bool // the guest has not run since it was lowered
	misses  int  // pieces that this stay's faults have loaded
	allowed int  // how many of those it takes to start a stream
	stream  *stream
}

func often(history uint8) bool { return bits.OnesCount8(history&recentStays) >= enoughStays }

// recordStayLocked adds the stay that has just ended to the record.
//
// Preconditions: p.mu is held.
func (p *Pager) recordStayLocked() {
	s := &p.stays
	if s.asleep {
		return
	}
	used := make(map[uint32]uint8, len(s.used))
	total, misses := 0, 0
	for n, b := range p.blocks.all() {
		if b.stored == 0 {
			continue
		}
		touched := b.stored &^ b.absent & (b.used | ^p.shared.cold[n].Load())
		for number := range piecesOf(n, b.stored) {
			total++
			history := s.used[number] << 1
			if touched&pieceMask(number) != 0 {
				history |= 1
				if !often(s.used[number]) {
					misses++
				}
			}
			if history != 0 {
				used[number] = history
			}
		}
	}
	*s = stays{used: used, predicted: s.predicted << 1, asleep: true, allowed: max(minMisses, total/missShare), stream: s.stream}
	if misses < s.allowed {
		s.predicted |= 1
	}
	p.pattern = pattern{}
	p.looks = 0
}

// Wake comes before a frozen guest runs. If the guest has been lowered, it starts to bring pages back. It does not wait for them.
func (p *Pager) Wake() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.stays.asleep {
		return
	}
	p.stays.asleep = false
	p.streamLocked(often(^p.stays.predicted))
}

// noteMissesLocked counts pieces that a fault is about to load.
//
// Preconditions: p.mu is held.
func (p *Pager) noteMissesLocked(count int) {
	s := &p.stays
	if s.asleep {
		return
	}
	if s.misses < s.allowed && s.misses+count >= s.allowed {
		p.streamLocked(true)
	}
	s.misses += count
}

// Raise starts to load all that the image has. await returns when that has ended, or a Lower has stopped it.
// If await's context ends first, the loading goes on.
func (p *Pager) Raise() (await func(context.Context) error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.streamLocked(true)
	return func(ctx context.Context) error {
		select {
		case <-s.done:
			return s.ctx.Err()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// A stream loads pieces in the background.
type stream struct {
	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{}
	whole  bool // it is for all of the image, and not only for the pieces that are predicted
}

// streamLocked returns a stream that will load at least what is asked for.
//
// Preconditions: p.mu is held.
func (p *Pager) streamLocked(whole bool) *stream {
	last := p.stays.stream
	if last != nil && last.whole && last.ctx.Err() == nil {
		return last
	}
	s := &stream{done: make(chan struct{}), whole: whole}
	s.ctx, s.cancel = context.WithCancel(p.ctx)
	if p.ctx.Err() != nil { // Close may be waiting for the tasks already
		close(s.done)
		return s
	}
	p.stays.stream = s
	p.tasks.Go(func() {
		defer close(s.done)
		if last != nil {
			last.cancel() // the new order begins with what it had left
			<-last.done
		}
		p.runStream(s)
	})
	return s
}

// stopStream returns when no stream is running.
func (p *Pager) stopStream() {
	p.mu.Lock()
	s := p.stays.stream
	p.stays.stream = nil
	p.stays.misses = 0 // so that faults can start another
	p.mu.Unlock()
	if s != nil {
		s.cancel()
		<-s.done
	}
}

// streamOrder returns the pieces to load. Those that more stays have used come first.
func (p *Pager) streamOrder(whole bool) []uint32 {
	var byStays [9][]uint32
	p.mu.Lock()
	defer p.mu.Unlock()
	for n, b := range p.blocks.all() {
		for number := range piecesOf(n, b.imaged) {
			if history := p.stays.used[number]; whole || often(history) {
				rank := 8 - bits.OnesCount8(history)
				byStays[rank] = append(byStays[rank], number)
			}
		}
	}
	return slices.Concat(byStays[:]...)
}

func (p *Pager) runStream(s *stream) {
	order := p.streamOrder(s.whole)
	var next atomic.Int64
	var wg sync.WaitGroup
	for range min(streamThreads, cmp.Or(runtime.GOMAXPROCS(0)-1, 1)) {
		wg.Go(func() {
			loads := make([]pieceLoad, 0, pieces.MaxBatch)
			for s.ctx.Err() == nil {
				start := int(next.Add(pieces.MaxBatch) - pieces.MaxBatch)
				if start >= len(order) {
					return
				}
				loads = loads[:0]
				p.mu.Lock()
				for _, number := range order[start:min(start+pieces.MaxBatch, len(order))] {
					if l, ok := p.beginPieceLocked(number, 0); ok {
						loads = append(loads, l)
					}
				}
				p.mu.Unlock()
				if p.loadPieces(loads, &p.prefetched) != nil {
					s.cancel() // the sandbox has been failed
				}
			}
		})
	}
	wg.Wait()
	p.tidy()
	if s.whole && s.ctx.Err() == nil {
		p.dropImageInRAM()
	}
}

// dropImageInRAM follows a whole stream. Faults may still be loading a few pieces, so it waits for them.
func (p *Pager) dropImageInRAM() {
	p.mu.Lock()
	for _, b := range p.blocks.all() {
		for b.imaged&b.coming != 0 && p.ctx.Err() == nil {
			p.arrived.Wait()
		}
	}
	p.mu.Unlock()
	p.image.ram.Swap(nil).Close()
}
