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

// A guest that has been lowered runs at once, and each fault loads a piece of the image. Meanwhile the pager loads the
// pieces that recent stays have used. A stay lasts from one lowering to the next. If a stay needs many pieces that were
// not predicted, the pager streams all that any remembered stay has used. If it needs many others, the pager streams the whole image.
// The guest's own record says how many that takes. journal/parking.md has the measurements.
const (
	// streamThreads keep a disk busy, and fill the memory file about as fast as the host's kernel allows.
	streamThreads = 8
	// recentStays picks the last four from a history.
	recentStays = 0b1111

	// A fault takes about as long as streaming faultPieces does, or as reading faultBytes from a disk.
	// A stay is heavy if faults for the pieces that were not predicted would take longer than a stream of the whole image.
	faultPieces, faultBytes = 24, 300 << 10
	// A guest that had a heavy stay lately is streamed after so many faults. Light commands in a real workspace need fewer.
	fewFaults = 64
)

// stays is a guest's own record. Each history has a bit for each of the last eight stays, with the latest as bit 0.
// It is guarded by Pager.mu.
type stays struct {
	used       map[uint32]uint8 // by piece: the stay used it
	heavy      uint8            // the stay was heavy. The first does not count, since nothing could predict it
	lastWasBig bool             // the last stay was heavy, or would have been if it counted

	asleep bool              // the guest has not run since it was lowered
	faults [reachAll + 1]int // the pieces that this stay's faults have loaded, by the least reach that covers them
	limit  int               // so many faults start a stream of their reach
	stream *stream
}

// A reach is how much of the image a stream loads. Each includes the one before.
type reach int

const (
	reachPredicted  reach = iota
	reachRemembered       // the pieces that any of the last eight stays used
	reachAll
)

// reachOf returns the least reach that covers a piece.
func (s *stays) reachOf(number uint32) reach {
	switch history := s.used[number]; {
	case s.predicts(history):
		return reachPredicted
	case history != 0:
		return reachRemembered
	}
	return reachAll
}

func recently(history uint8) int { return bits.OnesCount8(history & recentStays) }

// predicts reports whether the next stay is likely to use a piece that has this history.
func (s *stays) predicts(history uint8) bool {
	return recently(history) >= 2 || history&1 != 0 && !s.lastWasBig
}

// recordStayLocked adds the stay that has just ended to the record.
//
// Preconditions: p.mu is held.
func (p *Pager) recordStayLocked(imageBytes int64) {
	s := &p.stays
	if s.asleep {
		return
	}
	used := make(map[uint32]uint8, len(s.used))
	total, unpredicted := 0, 0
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
				if !s.predicts(s.used[number]) {
					unpredicted++
				}
			}
			if history != 0 {
				used[number] = history
			}
		}
	}
	s.limit = max(fewFaults, total/faultPieces, int(imageBytes/faultBytes))
	s.lastWasBig = unpredicted >= s.limit
	s.heavy <<= 1
	if s.lastWasBig && s.used != nil {
		s.heavy |= 1
	}
	if s.heavy != 0 {
		s.limit = fewFaults
	}
	s.used = used
	s.asleep = true
	clear(s.faults[:])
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
	if recently(p.stays.heavy) >= 3 { // nearly every stay is heavy
		p.streamLocked(reachAll)
	} else {
		p.streamLocked(reachPredicted)
	}
}

// noteFaultLocked is told of the pieces that a fault is about to load, in order.
//
// Preconditions: p.mu is held.
func (p *Pager) noteFaultLocked(loads []pieceLoad) {
	s := &p.stays
	if s.asleep || len(loads) == 0 {
		return
	}
	for _, l := range loads {
		needed := s.reachOf(l.number)
		s.faults[needed]++
		if s.faults[needed] == s.limit {
			p.streamLocked(needed)
		}
	}
	// What a guest uses together seldom ends where a piece does, so the next one is loaded alongside.
	if next, ok := p.beginPieceLocked(loads[len(loads)-1].number+1, 0); ok {
		p.tasks.Go(func() { _ = p.loadPieces([]pieceLoad{next}, &p.prefetched) }) // an error has failed the sandbox
	}
}

// Raise starts to load all that the image has. await returns when that has ended, or a Lower has stopped it.
// If await's context ends first, the loading goes on.
func (p *Pager) Raise() (await func(context.Context) error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.streamLocked(reachAll)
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
	reach  reach
}

// streamLocked returns a stream that will load at least what is asked for.
//
// Preconditions: p.mu is held.
func (p *Pager) streamLocked(to reach) *stream {
	last := p.stays.stream
	if last != nil && last.reach >= to && last.ctx.Err() == nil {
		return last
	}
	s := &stream{done: make(chan struct{}), reach: to}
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
	clear(p.stays.faults[:]) // so that faults can start another
	p.mu.Unlock()
	if s != nil {
		s.cancel()
		<-s.done
	}
}

// streamOrder returns the pieces to load. Those that more stays have used come first.
func (p *Pager) streamOrder(to reach) []uint32 {
	var byStays [9][]uint32
	p.mu.Lock()
	defer p.mu.Unlock()
	for n, b := range p.blocks.all() {
		for number := range piecesOf(n, b.imaged) {
			if p.stays.reachOf(number) <= to {
				rank := 8 - bits.OnesCount8(p.stays.used[number])
				byStays[rank] = append(byStays[rank], number)
			}
		}
	}
	return slices.Concat(byStays[:]...)
}

func (p *Pager) runStream(s *stream) {
	order := p.streamOrder(s.reach)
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
	if s.reach == reachAll && s.ctx.Err() == nil {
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
