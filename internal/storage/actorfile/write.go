package actorfile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/ledger"
)

// A writer may be used concurrently.
type writer struct {
	compressor *zstd.Encoder

	mu      sync.Mutex
	out     io.Writer
	records uint64
}

// Write writes the file of an actor whose checkpoint is image. A file that it has not finished cannot be read.
// undone has the spent ids that no checkpoint holds yet. The kept answers are left out unless withAnswers is set.
func Write(ctx context.Context, out io.Writer, h Header, image *checkpoint.Image, undone []actor.Entry, withAnswers bool) error {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(recordsAtOnce),
		zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
	if err != nil {
		return err
	}
	w := &writer{compressor: compressor, out: out}
	state, _, err := image.Kernel(ctx)
	if err != nil {
		return err
	}
	text, err := json.Marshal(h)
	if err == nil {
		_, err = io.WriteString(out, magic)
	}
	if err != nil {
		return err
	}
	if err := w.record(append([]byte{kindHeader}, text...)); err != nil {
		return err
	}
	if err := w.ledger(ctx, image.Ledger, undone, withAnswers); err != nil {
		return err
	}
	for part := range slices.Chunk(state, maxRecord/2) {
		if err := w.record(append([]byte{kindKernel}, part...)); err != nil {
			return err
		}
	}
	if err := w.space(ctx, kindMemory, image.Memory); err != nil {
		return err
	}
	if err := w.space(ctx, kindDisk, image.Disk); err != nil {
		return err
	}
	return w.record(le.AppendUint64([]byte{kindEnd}, w.records))
}

func (w *writer) record(contents []byte) error {
	data := w.compressor.EncodeAll(contents, make([]byte, 4, len(contents)+1024))
	le.PutUint32(data, uint32(len(data)-4))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.records++
	_, err := w.out.Write(data)
	return err
}

func (w *writer) ledger(ctx context.Context, l *checkpoint.Ledger, undone []actor.Entry, withAnswers bool) error {
	var entries []actor.Entry
	flush := func() error {
		for some := range slices.Chunk(entries, ledger.Capacity) {
			if err := w.record(append([]byte{kindIDs}, ledger.Encode(some)...)); err != nil {
				return err
			}
		}
		entries = entries[:0]
		return nil
	}
	id := func(e actor.Entry) error {
		if e.Reach == actor.InStream { // An import resumes in the middle of that response, and has no list that says so.
			e.Undone, e.Reach = true, actor.UndoneInPart
		}
		entries = append(entries, e)
		if len(entries) < ledger.Capacity {
			return nil
		}
		return flush()
	}
	answer := func(seq actor.Seq, data []byte) error {
		if !withAnswers {
			return nil
		}
		return w.record(append(le.AppendUint64([]byte{kindAnswer}, uint64(seq)), data...))
	}
	err := l.EachSaved(ctx, id, answer)
	if errors.Is(err, actor.ErrDamaged) {
		return fmt.Errorf("its request ids are damaged, so export a fork of it, which has none: %w", err)
	}
	if err != nil {
		return err
	}
	entries = append(entries, undone...)
	return flush()
}

func (w *writer) space(ctx context.Context, kind byte, space *checkpoint.Space) error {
	var pages []uint32
	space.Extents(func(first, count uint32) {
		for n := range count {
			pages = append(pages, first+n)
		}
	})
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(recordsAtOnce)
	for some := range slices.Chunk(pages, pagesPerRecord) {
		work.Go(func() error { return w.pages(ctx, kind, space, some) })
	}
	return work.Wait()
}

func (w *writer) pages(ctx context.Context, kind byte, space *checkpoint.Space, pages []uint32) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	contents := append(make([]byte, 0, 5+len(pages)*(4+actor.PageSize)), kind)
	contents = le.AppendUint32(contents, uint32(len(pages)))
	for _, n := range pages {
		contents = le.AppendUint32(contents, n)
	}
	body := contents[len(contents):cap(contents)]
	err := space.Load(ctx, pages, func(first uint32, data []byte) error {
		at, _ := slices.BinarySearch(pages, first)
		copy(body[at*actor.PageSize:], data)
		return nil
	})
	if err != nil {
		return err
	}
	return w.record(contents[:cap(contents)])
}
