package fetch

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// A sweep reads long stretches of packs straight into buffers that the node keeps. It uses no cache, and keeps no record
// of the frames in flight, so a page costs little more than to decrypt it. It tries one copy, once, and leaves what it
// could not get to Read. admission.go says which sweep goes first, and journal/sweeps.md has the measurements.
const (
	sweepBuffer = 1 << 20
	// MaxStretch is the most bytes that a Stretch may cover.
	MaxStretch = sweepBuffer - store.DirectSlack
	// RunPages is the most pages of a Run.
	RunPages = 64
	// sweepTimeout is how long a sweep waits for the disk and a turn, before it leaves a stretch to Read. It is a judgement.
	sweepTimeout = 500 * time.Millisecond
)

// A Run is consecutive pages, in one frame or in consecutive frames of one page.
type Run struct {
	First, Count uint32
	index.Loc    // Loc locates the first page.
}

// End returns the offset just past the run's last frame.
func (r Run) End() uint32 {
	if r.Pages == 1 {
		return r.Offset + r.Count*r.Length
	}
	return r.Offset + r.Length
}

// A Stretch is some runs of one pack, sorted by offset, that are read at once.
type Stretch struct {
	Pack actor.PackID
	Salt uint64
	Runs []Run
}

// Bounds returns the range of the pack that the stretch covers.
func (s Stretch) Bounds() (off, n int) {
	var end uint32
	for _, r := range s.Runs {
		end = max(end, r.End())
	}
	return int(s.Runs[0].Offset), int(end - s.Runs[0].Offset)
}

// Sweep begins the stretches in order, and calls fn, concurrently, with runs whose frames have all been checked.
// One call has up to RunPages pages, which are valid only until it ends. Sweep returns the other runs.
// It fails only if fn does, or ctx ends. fn should not wait for long, since other sweeps wait for it.
//
// Preconditions: r.Sweeps accepts each stretch.
func (r *Reader) Sweep(ctx context.Context, stretches []Stretch, fn func([]actor.PageRun) error) (missed []Run, err error) {
	var pages int64
	for _, s := range stretches {
		for _, run := range s.Runs {
			pages += int64(run.Count)
		}
	}
	class := iopriority.Of(ctx)
	due := dueTime(class, pages)
	if pages >= LargeSweep {
		var end func()
		ctx, end = r.sweeps.large.begin(ctx, stretches)
		defer end()
	}
	var mu sync.Mutex // mu guards missed.
	var next atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	for range min(len(stretches), r.sweeps.workersFor(class)) {
		workers.Go(func() error {
			for i := next.Add(1) - 1; i < int64(len(stretches)); i = next.Add(1) - 1 {
				left, err := r.sweepStretch(ctx, stretches[i], due, fn)
				if err := cmp.Or(err, context.Cause(ctx)); err != nil {
					return err
				}
				mu.Lock()
				missed = append(missed, left...)
				mu.Unlock()
			}
			return nil
		})
	}
	err = workers.Wait()
	return missed, err
}

// sweepStretch does Sweep's work for one stretch.
func (r *Reader) sweepStretch(ctx context.Context, s Stretch, due time.Time, fn func([]actor.PageRun) error) (missed []Run, err error) {
	buf := r.sweeps.take(ctx, due)
	if buf == nil {
		return s.Runs, nil
	}
	late, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	off, n := s.Bounds()
	data, abandoned := r.readStretch(late, s.Pack, off, n, buf)
	if abandoned {
		return s.Runs, nil
	}
	defer r.sweeps.give(buf)
	if len(data) != n {
		return s.Runs, nil
	}

	select {
	case r.sweeps.turns <- struct{}{}:
		defer func() { <-r.sweeps.turns }()
	case <-late.Done():
		return s.Runs, nil
	}
	scratch, free := scratchBuffers.Get()
	defer free()
	o := opener{Stretch: s, cipher: r.Key.Cipher(s.Pack, s.Salt), off: off, data: data, scratch: scratch}
	var opened []actor.PageRun
	for rest := s.Runs; len(rest) > 0; {
		o.empty()
		opened = opened[:0]
		for ; len(rest) > 0 && o.hasRoomFor(rest[0]); rest = rest[1:] {
			if pages := o.open(rest[0]); pages != nil {
				opened = append(opened, actor.PageRun{First: rest[0].First, Data: pages})
			} else {
				missed = append(missed, rest[0])
			}
		}
		if err := fn(opened); err != nil {
			return nil, err
		}
	}
	return missed, nil
}

// readStretch reads into buf, and returns nil if it cannot. If the read is abandoned, the disk may still write to buf,
// so the caller must forget it. The read gives it back when it ends.
func (r *Reader) readStretch(ctx context.Context, id actor.PackID, off, n int, buf []byte) (data []byte, abandoned bool) {
	result := make(chan []byte)
	go func() {
		data := r.readInto(ctx, id, off, n, buf)
		select {
		case result <- data:
		case <-ctx.Done():
			r.sweeps.give(buf)
		}
	}()
	select {
	case data := <-result:
		return data, false
	case <-ctx.Done():
		return nil, true
	}
}

// A scratch buffer has room for runBytes of pages. The rest lets a frame be decoded at any of them.
const runBytes = RunPages * actor.PageSize

var scratchBuffers = buffer.NewPool(runBytes+pack.FrameSize+pack.DecodeSlack, 4)

// An opener checks and decodes the frames of a stretch that has been read.
type opener struct {
	Stretch
	cipher  *pack.Cipher
	off     int // off is where in the pack data begins.
	data    []byte
	scratch []byte
	used    int // used counts the bytes of scratch that open has filled.

	// A frame is decrypted in place, and so only once. decoded has the pages of the frame at last, or is nil if that is damaged.
	last    index.Place
	decoded []byte
}

// empty frees all of scratch.
func (o *opener) empty() {
	o.used = 0
	o.last = index.Place{}
}

// roomFor returns how much of scratch open takes for a run. A frame is decoded whole, for the first of its runs.
func (o *opener) roomFor(run Run) int {
	switch {
	case run.Pages == 1:
		return int(run.Count) * actor.PageSize
	case run.Place == o.last:
		return 0
	}
	return int(run.Pages) * actor.PageSize
}

func (o *opener) hasRoomFor(run Run) bool { return o.used+o.roomFor(run) <= runBytes }

// open returns the pages of a run, or nil if one of its frames is damaged. They are valid until empty is called.
//
// Preconditions: o.hasRoomFor(run).
func (o *opener) open(run Run) []byte {
	size := int(run.Count) * actor.PageSize
	room := o.scratch[o.used:]
	o.used += o.roomFor(run)
	if run.Pages > 1 {
		if run.Place != o.last {
			o.last = run.Place
			o.decoded = o.decode(room, run.Place)
		}
		if len(o.decoded) != int(run.Pages)*actor.PageSize {
			return nil
		}
		return o.decoded[int(run.Slot)*actor.PageSize:][:size]
	}
	place := run.Place
	for at := 0; at < size; at += actor.PageSize {
		page := room[at:][:actor.PageSize]
		if ref, sealed := o.frameAt(place); !o.cipher.OpenRaw(page, ref, sealed) {
			frame := o.decode(page, place)
			if len(frame) != actor.PageSize {
				return nil
			}
			copy(page, frame)
		}
		place.Offset += place.Length
	}
	return room[:size]
}

func (o *opener) frameAt(place index.Place) (pack.Ref, []byte) {
	ref := pack.Ref{Pack: o.Pack, Salt: o.Salt, Offset: place.Offset, Length: place.Length}
	return ref, o.data[int(ref.Offset)-o.off : ref.End()-o.off]
}

// decode returns the pages of a frame, or nil if it is damaged. It may put them in all the capacity of room.
func (o *opener) decode(room []byte, place index.Place) (pages []byte) {
	if ref, sealed := o.frameAt(place); o.cipher.Open(ref, sealed) {
		pages, _ = pack.DecodeInto(room[:0], ref.Body(sealed), pack.FrameSize) // Read will meet the error again.
	}
	return pages
}
