// Package checkpoint saves and loads an actor's state by the page.
//
// An Image is a checkpoint, its parent, with two layers of changes over it:
// those in the Cut that is being saved, and those made since. A read looks
// through them from the top. Save writes the cut's pages into new packs, with
// the leaves of the index that changed and a manifest. Committed makes that
// the parent; a failure folds the cut back into the top layer.
//
// The packages below this one each do a part, and know nothing of images:
//
//	pack     packs and frames        fetch    reads through the caches
//	index    pages to frames         cache    RAM and disk
//	ledger   request ids, answers    overlay  unsaved pages
//	workset  what a wake will touch  pageset  sets of page numbers
//
// docs/format.md describes the stored bytes.
package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/cache"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/fetch"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/overlay"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

// ErrClosed is the error of any use of an image after it, or its engine, was closed.
var ErrClosed = errors.New("the image is closed")

// defaultMemory is the default of Config.MemoryBytes and of Config.Warm. It is a judgement.
const defaultMemory = 256 << 20

// Key is what a cluster's packs are encrypted with.
type Key = pack.Key

// Config configures an Engine. It is the same for all the actors of a node.
type Config struct {
	// OnlyReads is set for an engine whose images are never changed. It needs no Dir, and must have no CacheBytes.
	OnlyReads bool

	Store      store.Store
	Key        *Key
	Dir        string // Dir holds the disk cache, and the unsaved pages that do not fit in RAM.
	CacheBytes int64  // CacheBytes bounds the disk cache. With 0 there is none.
	// MemoryBytes bounds what the engine keeps in RAM. PackMemory of it is for the packs that are being saved, and up to
	// an eighth for sweeps.
	// Half of the rest is for unsaved pages. The other half is for cached frames, and for those on their way to the disk cache.
	// The default is 256 MiB.
	MemoryBytes int64
	// Warm bounds what the kernel keeps in RAM of the files in Dir. The default is a budget of 256 MiB.
	Warm *pagecache.Budget
	Log  *slog.Logger
	// Cold has the packs of the cold tier. It may be nil if Store has them, or there are none.
	Cold store.Store
	// Local, if set, reports whether the store keeps a pack on this machine's disk.
	Local func(actor.PackID) bool
	// LocalIsWarm says that a local pack is still in the kernel's page cache after it has been put. The disk cache then
	// takes only the manifest of a large local pack.
	LocalIsWarm bool
	// LinkHasRoom, if set, reports whether the link to the store can carry bytes that may never be used.
	// While it can, a fault that goes to another machine also reads the frames around its own.
	LinkHasRoom func() bool
	// LinkBytesPerFault, if set, returns how many bytes that link carries in the time of one fault, or zero if that is not known.
	LinkBytesPerFault func() int64
	// MayLoadWhole, if set, reports whether the node can spare the processors and the RAM to load, on a guess, all of an actor
	// that then holds so many bytes of its own.
	MayLoadWhole func(bytes int64) bool
	// KeepBuild, if set, returns once the store has a sandbox build. No checkpoint of that build is saved before.
	KeepBuild func(ctx context.Context, build string) error
}

// PackMemory returns the part of Config.MemoryBytes that is for the packs that are being saved.
// The share is a judgement. Its limit of 32 packs keeps 10 Gbit/s busy if a put takes 100 ms.
func PackMemory(memoryBytes int64) int64 { return min(memoryBytes/4, 32*pack.Size) }

// Engine opens checkpoints, through the node's caches.
type Engine struct {
	reader     *fetch.Reader
	unsaved    *overlay.Pool
	ramLimit   int64                   // ramLimit bounds the cached frames, and also the unsaved pages in RAM.
	near       func(actor.PackID) bool // near reports whether the store's copy of a pack is as quick as a cached one.
	log        *slog.Logger
	processors int          // processors is how many a sweep can use.
	leastHeavy int          // leastHeavy is leastHeavyPages, except in tests.
	stored     atomic.Int64 // stored counts for Stats.Stored.
	copied     atomic.Int64 // copied counts for Stats.Compacted.
	retrying   retryTurn
	refused    atomic.Bool // refused is as for ShortOfRoom.
	claims     claims
	// largePacks has a value for each pack that holds one of packBuffers. All saves share its capacity.
	largePacks    chan struct{}
	keepBuild     func(ctx context.Context, build string) error // keepBuild is Config.KeepBuild.
	mayLoadWhole  func(bytes int64) bool                        // mayLoadWhole may be nil.
	bytesPerFault func() int64                                  // bytesPerFault is Config.LinkBytesPerFault.

	life context.Context // life ends when the engine is closed.
	end  context.CancelCauseFunc
}

// NewEngine returns an engine, which reuses the disk cache that an earlier run left in cfg.Dir. Only one engine may use
// that folder.
func NewEngine(cfg Config) (*Engine, error) {
	if cfg.Store == nil || cfg.Key == nil || cfg.Dir == "" && !cfg.OnlyReads {
		return nil, errors.New("a checkpoint engine needs a store, a key and a folder")
	}
	log := cmp.Or(cfg.Log, slog.Default())
	memory := cmp.Or(cfg.MemoryBytes, defaultMemory)
	var sweepMemory int64
	if _, direct := cfg.Store.(store.DirectReader); direct && cfg.Local != nil || cfg.CacheBytes > 0 {
		sweepMemory = fetch.SweepMemory(memory)
	}
	half := (memory - PackMemory(memory) - sweepMemory) / 2
	var spill, packs string
	if !cfg.OnlyReads {
		spill, packs = filepath.Join(cfg.Dir, "spill"), filepath.Join(cfg.Dir, "packs")
		if err := errors.Join(os.RemoveAll(spill), os.MkdirAll(spill, 0o700)); err != nil {
			log.Warn("unsaved pages have nowhere to spill", "error", err)
		}
	}
	warm := cmp.Or(cfg.Warm, &pagecache.Budget{Limit: defaultMemory})
	disk := cache.OpenDisk(packs, cfg.CacheBytes, warm, log)
	e := &Engine{
		reader:   fetch.NewReader(cfg.Store, cfg.Key, cache.NewRAM(half), disk),
		unsaved:  &overlay.Pool{Dir: spill, Limit: half, Warm: warm, Yield: disk.Yield, Log: log},
		ramLimit: half,
		near:     func(id actor.PackID) bool { return cfg.LocalIsWarm && cfg.Local(id) },
		log:      log,

		largePacks: make(chan struct{}, max(PackMemory(memory)/pack.Size, minLargePacks)),
		leastHeavy: leastHeavyPages,
		processors: runtime.GOMAXPROCS(0),
		keepBuild:  cfg.KeepBuild,

		mayLoadWhole:  cfg.MayLoadWhole,
		bytesPerFault: cfg.LinkBytesPerFault,
	}
	if sweepMemory > 0 {
		if err := e.reader.AllowSweeps(sweepMemory); err != nil {
			disk.Close()
			return nil, fmt.Errorf("make the buffers for sweeps: %w", err)
		}
	}
	e.reader.Cold = cfg.Cold
	e.reader.Local = cfg.Local
	e.reader.LinkHasRoom = cfg.LinkHasRoom
	e.life, e.end = context.WithCancelCause(context.Background())
	return e, nil
}

// Close fails the reads and saves of every image, and finishes writing the disk cache.
func (e *Engine) Close() error {
	e.end(ErrClosed)
	e.reader.Close()
	return nil
}

// Open returns a copy-on-write clone of a checkpoint, which may be a template's or the zero Root. It reads only the
// manifest, and starts to prefetch the index, the disk and the kernel's state. If the store is unreachable, Open retries
// until ctx ends.
func (e *Engine) Open(ctx context.Context, owner actor.UID, from actor.Root) (*Image, error) {
	ctx, cancel := withLifetime(ctx, e.life)
	defer cancel()
	var parent *storedCheckpoint
	err := untilReached(ctx, func() (err error) {
		parent, err = readCheckpoint(ctx, e.reader, owner, from)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open the checkpoint in pack %v: %w", from.Pack, err)
	}
	return newImage(tracing.ScopeOf(ctx).In(e.life), e, parent), nil
}

// Cached reports whether this node's disk cache holds the checkpoint: that is,
// whether it was saved or opened here, and its manifest has not been evicted since.
func (e *Engine) Cached(root actor.Root) bool { return !root.IsZero() && e.reader.HasManifest(root) }

// CachedOwners returns the highest fence that the disk cache has a pack of, for each owner that pick chooses.
func (e *Engine) CachedOwners(pick func(actor.UID) bool) map[actor.UID]actor.Fence {
	return e.reader.Disk.Owners(pick)
}

// Drop forgets what the node caches of owner's own packs, in RAM, and on disk too if disk is set.
func (e *Engine) Drop(owner actor.UID, disk bool) {
	e.reader.Drop(owner, disk, func(actor.PackID) bool { return true })
}

// CachedPacks lists those of owner's own packs of which the disk cache has a part.
func (e *Engine) CachedPacks(owner actor.UID) []actor.PackID { return e.reader.Disk.Packs(owner) }

// DropPacks forgets what the node caches of some of owner's packs, in RAM and on disk.
func (e *Engine) DropPacks(owner actor.UID, packs []actor.PackID) {
	gone := map[actor.PackID]bool{}
	for _, id := range packs {
		gone[id] = true
	}
	e.reader.Drop(owner, true, func(id actor.PackID) bool { return gone[id] })
}

// KeepRoom shrinks the disk cache whenever something else fills its file system. It runs until ctx ends.
func (e *Engine) KeepRoom(ctx context.Context) {
	for ctx.Err() == nil {
		e.reader.Disk.Fit()
		select {
		case <-ctx.Done():
		case <-time.After(250 * time.Millisecond):
		}
	}
}

// LendCache says how many bytes of the disk cache's bound something else is using. KeepRoom shrinks the cache by that much.
func (e *Engine) LendCache(bytes int64) { e.reader.Disk.Lend(bytes) }

// Stats describes an engine's work since the node started, and what it holds now.
type Stats struct {
	Fetched      int64 // Fetched is the bytes read from the store.
	Stored       int64 // Stored is the bytes put in the store, counting one copy.
	Compacted    int64 // Compacted is the part of Stored that compaction copied.
	CacheRead    int64 // CacheRead is the bytes read from the disk cache.
	StoreReads   int64 // StoreReads counts the requests to read from the store.
	CacheBytes   int64 // CacheBytes is the size of the disk cache.
	UnsavedBytes int64 // UnsavedBytes is the size of the pages, in RAM or spilled, that no committed checkpoint holds.
	RAMBytes     int64 // RAMBytes is the size of the cached frames. Image.Resident counts the other uses of RAM.
}

// Stats returns the current counts. It does no I/O.
func (e *Engine) Stats() Stats {
	r := e.reader
	return Stats{
		Fetched:      r.Fetched.Load(),
		Stored:       e.stored.Load(),
		Compacted:    e.copied.Load(),
		CacheRead:    r.CacheRead.Load(),
		StoreReads:   r.Requests.Load(),
		CacheBytes:   r.Disk.Bytes(),
		UnsavedBytes: e.unsaved.Unsaved(),
		RAMBytes:     r.RAM.Bytes(),
	}
}
