package fetch

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// lentBufferSize is the size of the buffers that borrowed frames are decoded into. Each holds only a few frames, so that
// they are still in the processor's cache when they are hashed and installed. A new buffer for each frame cost a tenth
// of a stream's CPU time: see journal/streaming.md.
const lentBufferSize = 4 * (pack.FrameSize + pack.DecodeSlack)

var lentBuffers = buffer.NewPool(lentBufferSize, 8)

func decodeError(w Want, err error) error {
	return fmt.Errorf("read pack %v at %d: %w", w.Pack, w.Offset, err)
}

// partFrames is the most compressed frames that one goroutine decodes. One request brings up to 4 MiB of
// pages, so with a goroutine for each request, a working set of 16 MiB could use only four processors.
const partFrames = 16

// deliver passes frames that have been fetched to fn, and first decodes those that are still encoded. damage is the
// error of any frame that does not decode, and err is the error of fn.
func (r *Reader) deliver(wants []Want, pending []*inFlight, class iopriority.Class, fn Deliver) (damage, err error) {
	var parts sync.WaitGroup
	var mu sync.Mutex
	deliverPart := func(start, end int) {
		partDamage, partErr := r.deliverPart(wants[start:end], pending[start:end], class, fn)
		mu.Lock()
		defer mu.Unlock()
		damage = worst(damage, partDamage)
		err = cmp.Or(err, partErr)
	}
	start, compressed := 0, 0
	for i, f := range pending {
		if f.body == nil || pack.Shares(f.body) {
			continue
		}
		if compressed == partFrames {
			first := start
			parts.Go(func() { deliverPart(first, i) })
			start = i
			compressed = 0
		}
		compressed++
	}
	deliverPart(start, len(wants))
	parts.Wait()
	return damage, err
}

// deliverPart does one goroutine's part of deliver. It calls fn again each time that its buffer is full.
func (r *Reader) deliverPart(wants []Want, pending []*inFlight, class iopriority.Class, fn Deliver) (damage, err error) {
	var lent []byte
	got := make([]Want, 0, len(wants))
	data := make([][]byte, 0, len(wants))
	used := 0
	for i, w := range wants {
		frame := pending[i].data
		if frame == nil {
			var into []byte
			if w.Borrow && !pack.Shares(pending[i].body) {
				if lent == nil {
					var free func()
					lent, free = lentBuffers.Get()
					defer free()
				}
				if len(lent)-used < pack.FrameSize+pack.DecodeSlack {
					if err := fn(got, data); err != nil {
						return damage, err
					}
					got = got[:0]
					data = data[:0]
					used = 0
				}
				into = lent[used:used:len(lent)]
			}
			var err error
			if frame, err = r.decode(into, pending[i].body, class); err != nil {
				damage = worst(damage, decodeError(w, err))
				continue
			}
			if into != nil {
				used += len(frame)
			}
		}
		got = append(got, w)
		data = append(data, frame)
	}
	if len(got) == 0 {
		return damage, nil
	}
	return damage, fn(got, data)
}

// decode decodes a frame. Unless a fault is reading the frame, it first waits for a turn, so that streams leave some
// processors to faults and guests. Wakes have turns of their own, so that no wake queues behind work in the background.
func (r *Reader) decode(into, body []byte, class iopriority.Class) ([]byte, error) {
	if class != iopriority.Fault && !pack.Shares(body) {
		turns := r.wakeTurns
		if class != iopriority.Prefetch {
			turns = r.backgroundTurns
		}
		turns <- struct{}{}
		defer func() { <-turns }()
	}
	return pack.DecodeInto(into, body, pack.FrameSize)
}
