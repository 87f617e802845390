// Package checkpoint saves and loads an actor's state by the page.
package checkpoint

import (
	"context"
	"log/slog"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/store"
)

// Config is the same for all the actors of a node.
type Config struct {
	Store       store.Store
	Dir         string // for the disk cache, and for unsaved pages that spill
	CacheBytes  int64  // bounds the disk cache
	MemoryBytes int64  // bounds what the engine caches in RAM
	Log         *slog.Logger
}

// Engine opens checkpoints, through the node's caches.
type Engine struct{}

func NewEngine(cfg Config) (*Engine, error) { panic("skeleton") }
func (e *Engine) Close() error              { panic("skeleton") }

// Open returns a copy-on-write clone of a checkpoint, which may be a template's or
// the zero Root. It reads the manifest only, and starts to prefetch index, disk and kernel state.
func (e *Engine) Open(ctx context.Context, owner actor.UID, from actor.Root) (*Image, error) {
	panic("skeleton")
}

// Cached reports whether this node's disk cache holds the checkpoint.
func (e *Engine) Cached(root actor.Root) bool { panic("skeleton") }

// Drop forgets what the node caches of owner's own packs, in RAM, and on disk too if disk is set.
func (e *Engine) Drop(owner actor.UID, disk bool) { panic("skeleton") }

// Stats counts bytes since the node started.
type Stats struct{ Fetched, Stored, CacheRead, StoreReads, CacheBytes, UnsavedBytes int64 }

func (e *Engine) Stats() Stats { panic("skeleton") }

// Packs lists every pack that a checkpoint names, its template's too.
func Packs(ctx context.Context, st store.Store, root actor.Root) ([]actor.PackID, error) {
	panic("skeleton")
}

// Verify reads all of a checkpoint from the store, and checks every checksum.
func Verify(ctx context.Context, st store.Store, root actor.Root) error { panic("skeleton") }

// CheckPack checks a whole pack on its own, and returns the name in its header.
func CheckPack(data []byte) (actor.PackID, error) { panic("skeleton") }

// Image is an actor's state: a checkpoint, and the changes made since.
type Image struct {
	Memory, Disk *Space
	Ledger       *Ledger
}

// Kernel returns the sandbox kernel's state and the sandbox build that made it. Both are empty if it never booted.
func (im *Image) Kernel(ctx context.Context) (state []byte, build string, err error) {
	panic("skeleton")
}

// Build is Kernel's second result, with no I/O.
func (im *Image) Build() string { panic("skeleton") }

// SetKernel replaces the kernel's state. It does no I/O.
func (im *Image) SetKernel(state []byte, build string) { panic("skeleton") }

// Cut fixes the contents of all spaces and the ledger at this instant. It does no
// I/O, and writes go on after it. The last Cut has been committed or has failed.
func (im *Image) Cut() *Cut { panic("skeleton") }

// Resident returns the bytes of RAM that the image holds.
func (im *Image) Resident() int64 { panic("skeleton") }

// Close fails all reads in progress, and forgets the unsaved changes.
func (im *Image) Close() { panic("skeleton") }

// Cut is a checkpoint on its way to the store.
type Cut struct{}

// Saved is a checkpoint that the store has synced.
type Saved struct {
	Root actor.Root
	// Dropped are the owner's packs that Root does not name, of those that the
	// parent named or that a failed Save may have left.
	Dropped []actor.PackID
}

// Save writes the cut as packs of fence. After an error the cut is finished, and its pages are part of the next.
func (c *Cut) Save(ctx context.Context, fence actor.Fence) (Saved, error) { panic("skeleton") }

// Committed says that the registry has made the saved cut the head. It becomes the image's parent.
func (c *Cut) Committed() { panic("skeleton") }

// Space is a sparse run of pages. Offsets and lengths are multiples of actor.PageSize.
// Reads wait out an unreachable store until the image is closed; an error wraps actor.ErrDamaged, or is for that close.
type Space struct{}

// ReadAt also counts the pages as used.
func (s *Space) ReadAt(p []byte, off int64) error  { panic("skeleton") }
func (s *Space) WriteAt(p []byte, off int64) error { panic("skeleton") }

// Discard turns pages into zeros.
func (s *Space) Discard(off, n int64) error { panic("skeleton") }

// Extents calls fn with ascending runs that cover every page that is not zeros, and perhaps others. It does no I/O.
func (s *Space) Extents(fn func(first, count uint32)) { panic("skeleton") }

// Load fetches sorted pages in parallel, and calls fn, concurrently, with runs of them
// as they arrive. Pages of zeros may be left out. data is valid only during the call.
func (s *Space) Load(ctx context.Context, pages []uint32, fn func(first uint32, data []byte) error) error {
	panic("skeleton")
}

// MarkUsed says that the guest has touched these sorted pages since it woke.
func (s *Space) MarkUsed(pages []uint32) { panic("skeleton") }

// WorkingSet returns, sorted, the pages that this wake is likely to touch.
func (s *Space) WorkingSet(ctx context.Context) ([]uint32, error) { panic("skeleton") }

// Ledger holds every request id that the actor has been given, and its latest answers. It is safe for concurrent use.
type Ledger struct{}

func (l *Ledger) Lookup(ctx context.Context, key [16]byte) (actor.Entry, bool, error) {
	panic("skeleton")
}

// Add does no I/O. Adding a key again replaces its entry.
func (l *Ledger) Add(e actor.Entry) { panic("skeleton") }

// Keep holds an answer of up to 160 KiB, until 64 newer ones have been kept. It does no I/O.
func (l *Ledger) Keep(seq actor.Seq, answer []byte) { panic("skeleton") }

func (l *Ledger) Answer(ctx context.Context, seq actor.Seq) ([]byte, bool, error) { panic("skeleton") }
