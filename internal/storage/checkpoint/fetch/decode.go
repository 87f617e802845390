package fetch

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// A lentBuffer holds a few frames, so that they are still in the processor's cache when they are hashed and
// installed. A new buffer for each frame cost a tenth of a stream's CPU time: see journal/streaming.md.
const lentBufferSize = 4 * (pack.FrameSize + pack.DecodeSlack)

var lentBuffers = buffer.NewPool(lentBufferSize, 8)

func decodeError(w Want, err error) error {
	return fmt.Errorf("read pack %v at %d: %w", w.Pack, w.Offset, err)
}

// partFrames is the most compressed frames that one goroutine decodes. One request brings up to 4 MiB of
// pages, so with a goroutine for each request, a working set of 16 MiB could use only four processors.
const partFrames = 16

// deliver passes the frames of flights that have landed to fn, and decodes those that
// are still encoded. damage is the error of any frame that does not decode, and err is fn's.
func (r *Reader) deliver(wants []Want, flights []*flight, class iopriority.Class, fn Deliver) (damage, err error) {
	var parts sync.WaitGroup
	var mu sync.Mutex
	deliverPart := func(start, end int) {
		partDamage, partErr := r.deliverPart(wants[start:end], flights[start:end], class, fn)
		mu.Lock()
		defer mu.Unlock()
		damage = worst(damage, partDamage)
		err = cmp.Or(err, partErr)
	}
	start, compressed := 0, 0
	for i, f := range flights {
		if f.body == nil || pack.Shares(f.body) {
			continue
		}
		if compressed == partFrames {
			first := start
			parts.Go(func() { deliverPart(first, i) })
			start, compressed = i, 0
		}
		compressed++
	}
	deliverPart(start, len(wants))
	parts.Wait()
	return damage, err
}

func (r *Reader) deliverPart(wants []Want, flights []*flight, class iopriority.Class, fn Deliver) (damage, err error) {
	var lent []byte
	got := make([]Want, 0, len(wants))
	data := make([][]byte, 0, len(wants))
	used := 0
	for i, w := range wants {
		frame := flights[i].data
		if frame == nil {
			var into []byte
			if w.Borrow && !pack.Shares(flights[i].body) {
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
			if frame, err = r.decode(into, flights[i].body, class); err != nil {
				damage = worst(damage, decodeError(w, err))
				continue
			}
			if into != nil {
				used += len(frame)
			}
		}
		got, data = append(got, w), append(data, frame)
	}
	if len(got) == 0 {
		return damage, nil
	}
	return damage, fn(got, data)
}

// decode makes a frame that no fault is reading wait for its turn, so that streams
// leave some processors to faults and guests. Wakes have turns of their own, so that none queues behind a fill.
func (r *Reader) decode(into, body []byte, class iopriority.Class) ([]byte, error) {
	if class != iopriority.Fault && !pack.Shares(body) {
		turns := r.wakeTurns
		if class != iopriority.Prefetch {
			turns = r.fillTurns
		}
		turns <- struct{}{}
		defer func() { <-turns }()
	}
	return pack.DecodeInto(into, body, pack.FrameSize)
}
