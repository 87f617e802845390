package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
)

// These are chosen, not measured. journal/catalog.md has what they cost.
const (
	// A node takes over once the writer has made no progress for busyPatience while one of its callers waits,
	// or for idlePatience while none does. A writer at work shows that it is alive several times in busyPatience.
	busyPatience = 300 * time.Millisecond
	idlePatience = 3 * time.Second
	// Both grow, up to mostPatience, while the mark stands still.
	mostPatience = 30 * time.Second
	// Every node considers that at each standbyTick, and reads the registry for it at least every standbyRead.
	standbyTick = 50 * time.Millisecond
	standbyRead = time.Second
	// A node that the store has refused waits refusedDelay longer than an idle one, which may be two reads late.
	refusedDelay = 3 * standbyRead
	// handOverTimeout is how long a node that stops tries to record its last changes.
	handOverTimeout = 3 * time.Second
)

// Writer is one node's part in keeping the catalog. It writes when it holds the post, and otherwise stands by.
type Writer struct {
	Catalog
	Registry *registry.Registry
	Node     string
	Log      *slog.Logger
	Stats    Stats

	// Tests lower these. Zero means the constant of the same name.
	partBytes, leastLogBytes int
	maxBacklog               int64

	generation uint64
	mustWrite  atomic.Bool // the next claim gets a segment, even an empty one
	refused    atomic.Bool // the store has refused this node since the mark last rose
}

// Stats counts what one node has done for the catalog.
type Stats struct {
	Segments, Snapshots, Bytes, Failures, Takeovers atomic.Int64
	// Writing is the number of this node's terms as writer that have not ended.
	Writing atomic.Int64
	// Broken is set from when this node finds a part of the catalog missing or damaged until it has put a snapshot.
	Broken atomic.Bool

	segmentBytes atomic.Int64
}

// Begin checks the registry against the catalog, and gives it a mark if it has none. The errors are those of Check.
func (w *Writer) Begin(ctx context.Context) error {
	if err := w.Check(ctx, w.Registry); err != nil {
		return err
	}
	state, err := w.Registry.Catalog().Begin(ctx)
	w.generation = state.Generation
	return err
}

// Run works until ctx ends, and then records the last changes and hands over. It returns early only with ErrSuperseded or ErrBehind.
//
// Preconditions: Begin has succeeded.
func (w *Writer) Run(ctx context.Context) error {
	life, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	var work sync.WaitGroup
	work.Go(func() { w.standBy(life, &work, stop) })
	work.Go(func() { stop(w.keepUp(life)) })
	work.Go(func() { stop(w.answerInquiries(life)) })
	select {
	case <-life.Done():
		work.Wait()
		return context.Cause(life)
	case <-ctx.Done():
	}

	leaving, cancel := context.WithTimeout(context.WithoutCancel(ctx), handOverTimeout)
	defer cancel()
	err := w.Registry.AwaitCatalog(leaving, 0, true)
	stop(nil)
	work.Wait()
	if err == nil {
		err = w.release(leaving)
	}
	if err != nil {
		w.Log.Warn("this node's last changes may reach the store's catalog only when a node next runs", "error", err)
	}
	return nil
}

func (w *Writer) release(ctx context.Context) error {
	state, err := w.Registry.Catalog().State(ctx)
	if err != nil || !w.isOurs(state.Writer) {
		return err
	}
	return w.Registry.Catalog().Release(ctx, state.Writer)
}

// newName returns the name of a term as writer. No two terms have the same.
func (w *Writer) newName() string { return w.Node + " " + rand.Text() }

// isOurs reports whether this node, in this process or an earlier one, has that name as writer.
func (w *Writer) isOurs(name string) bool { return strings.HasPrefix(name, w.Node+" ") }

// standBy takes the post of writer whenever it is vacant, or its holder makes no progress.
// It does so even if this node holds the post, since its watch may be behind a frozen member.
// It calls fail if a term finds the registry to be old.
func (w *Writer) standBy(ctx context.Context, terms *sync.WaitGroup, fail func(error)) {
	var (
		last       registry.CatalogState
		lastRead   time.Time
		progressAt time.Time // when last.Progress was first seen
	)
	for ; ctx.Err() == nil; sleep(ctx, standbyTick) {
		awaited := w.Registry.Catalog().AwaitedFor()
		if awaited < standbyTick && time.Since(lastRead) < standbyRead {
			continue
		}
		lastRead = time.Now()
		state, err := w.Registry.Catalog().State(ctx)
		if err != nil {
			continue
		}
		if state.Progress != last.Progress {
			progressAt = time.Now()
		}
		if state.Reached != last.Reached {
			w.refused.Store(false)
		}
		last = state

		// The time that the read took is the registry's doing, and the writer has suffered from it too.
		still := lastRead.Sub(progressAt) - time.Since(lastRead)
		// If one writer after another fails, the fault is not theirs, and each gets longer.
		patience := min(max(busyPatience, w.Registry.Catalog().MarkAge()/8), mostPatience)
		overdue := min(still, awaited) >= patience || still >= max(patience, idlePatience)
		if w.refused.Load() {
			overdue = still >= max(patience, idlePatience)+refusedDelay
		}
		vacant := state.Writer == "" || w.isOurs(state.Writer) && w.Stats.Writing.Load() == 0
		if !vacant && !overdue {
			continue
		}
		name := w.newName()
		state, err = w.Registry.Catalog().TakeOver(ctx, name, state)
		if err != nil || state.Writer != name {
			continue
		}
		w.Stats.Takeovers.Add(1)
		w.Stats.Writing.Add(1)
		terms.Go(func() {
			defer w.Stats.Writing.Add(-1)
			t := &term{Writer: w, name: name, changes: changeSet{}}
			err := t.run(ctx, state)
			if errors.Is(err, ErrBehind) {
				fail(err)
			} else if ctx.Err() == nil && !errors.Is(err, errReplacedAsWriter) {
				w.Log.Warn("this node has stopped writing the store's catalog", "error", err)
			}
		})
	}
}

func (w *Writer) newOutput() *output {
	return &output{Catalog: w.Catalog, reg: w.Registry, log: w.Log, generation: w.generation, partBytes: cmp.Or(w.partBytes, partBytes)}
}

func (w *Writer) writeSnapshot(ctx context.Context) (snapshot, error) {
	out := w.newOutput()
	s, err := out.writeSnapshot(ctx)
	w.Stats.Bytes.Add(int64(out.stored))
	if err != nil {
		w.Stats.Failures.Add(1)
		return s, fmt.Errorf("write a snapshot of the registry: %w", err)
	}
	w.Stats.Snapshots.Add(1)
	return s, nil
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
