package checkpoint

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/overlay"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/workset"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

// Image is an actor's state: a checkpoint, and the changes made since. It is safe for concurrent use.
type Image struct {
	Memory *Space
	Disk   *Space
	Ledger *Ledger

	engine     *Engine
	holder     *overlay.Holder // holder keeps the bytes of the unsaved pages.
	life       context.Context // life ends when the image or its engine is closed.
	end        context.CancelCauseFunc
	indexed    chan struct{}  // indexed is closed when the prefetch has read its leaves, or has taken too long over them.
	prefetched chan struct{}  // prefetched is closed when the prefetch has ended.
	coldRest   sync.WaitGroup // coldRest waits for fetchColdRest.

	// saving is held for the whole of a Save, and is taken before mu. It guards the four fields below.
	saving      sync.Mutex
	noRoom      error          // noRoom is the error of the last save, if that found the store full.
	noRoomSince time.Time      // noRoomSince is when the first of those saves in a row began.
	leftovers   []actor.PackID // leftovers are the packs of such saves that may still exist.
	next        actor.PackID   // next is the first name for a pack that has not been used.
	compactions int            // compactions counts the saves that have had room to compact.

	// mu guards the fields below, and is never held while the store is read. Whoever reads a page of
	// top or of cut holds it, so that the page is not released meanwhile. Only Save reads the cut without it.
	mu      sync.RWMutex
	parent  *storedCheckpoint // parent is the last committed checkpoint.
	cut     *Cut              // cut is nil unless one has been taken, and has neither failed nor been committed.
	top     changes           // top has the changes since the cut, or since the parent if there is no cut.
	orphans []actor.PackID    // orphans may be in the store, but no committed checkpoint has referred to them or dropped them.
}

// changes is one layer over a checkpoint.
type changes struct {
	pages           [guestSpaces]overlay.Layer
	kernel          *kernelState             // kernel is nil if the kernel's state has not changed.
	memoryForgotten bool                     // memoryForgotten is set by ForgetMemory.
	entries         map[[16]byte]actor.Entry // entries are the new request ids of the ledger.
	answers         []answer                 // answers are the new answers of the ledger, oldest first.
	output          []guestlog.Chunk         // output is what the guest has printed.
}

// kernelState is gVisor's saved state, and the name of the gVisor build that wrote it.
type kernelState struct {
	state []byte
	build string
}

func newChanges() changes {
	return changes{pages: [guestSpaces]overlay.Layer{{}, {}}, entries: map[[16]byte]actor.Entry{}}
}

// absorb merges the layer below c into c, and returns the pages of that layer which c has replaced.
func (c *changes) absorb(under changes) (hidden []*overlay.Page) {
	for s, layer := range c.pages {
		hidden = append(hidden, layer.Absorb(under.pages[s])...)
	}
	if c.kernel == nil {
		c.kernel = under.kernel
	}
	c.memoryForgotten = c.memoryForgotten || under.memoryForgotten
	entries := maps.Clone(under.entries)
	maps.Copy(entries, c.entries)
	c.entries = entries
	c.answers = latest(under.answers, c.answers...)
	c.output = lastOutput(under.output, c.output)
	return hidden
}

// newImage returns an image with no changes over parent, and starts its prefetch.
func newImage(life context.Context, e *Engine, parent *storedCheckpoint) *Image {
	im := &Image{
		engine:     e,
		holder:     e.unsaved.NewHolder(),
		parent:     parent,
		top:        newChanges(),
		indexed:    make(chan struct{}),
		prefetched: make(chan struct{}),
		next:       actor.PackID{Owner: parent.owner},
	}
	if parent.root.Pack.Owner == parent.owner && !parent.root.IsZero() {
		im.next = parent.root.Pack
		im.next.N++
	}
	im.life, im.end = context.WithCancelCause(life)
	space := func(id index.Space) *Space {
		h := parent.used[id]
		tracker := workset.NewTracker(h)
		tracker.Grain = grains[id]
		return &Space{im: im, id: id, tracker: tracker, working: sync.OnceValue(h.Predict)}
	}
	im.Memory = space(index.Memory)
	im.Disk = space(index.Disk)
	im.Ledger = &Ledger{im}
	go func() {
		defer close(im.prefetched)
		im.prefetch(parent, [guestSpaces][]uint32{im.Memory.working(), im.Disk.working()})
		im.Memory.prepareMatcher()
	}()
	if parent.sizes().AllCold > 0 {
		im.coldRest.Go(func() { im.fetchColdRest(parent) })
	}
	return im
}

// layersLocked returns the changes over the parent, newest first.
func (im *Image) layersLocked() []*changes {
	if im.cut != nil {
		return []*changes{&im.top, &im.cut.changes}
	}
	return []*changes{&im.top}
}

// unsavedKernel returns the kernel state if a layer has it, and the parent.
func (im *Image) unsavedKernel() (*kernelState, *storedCheckpoint) {
	im.mu.RLock()
	defer im.mu.RUnlock()
	for _, c := range im.layersLocked() {
		if c.kernel != nil {
			return c.kernel, im.parent
		}
	}
	return nil, im.parent
}

// Kernel returns gVisor's saved state, and the name of the gVisor build that wrote it. Both are empty if the actor has
// never booted. The caller must not change the state.
func (im *Image) Kernel(ctx context.Context) (state []byte, build string, err error) {
	k, parent := im.unsavedKernel()
	if err := context.Cause(im.life); err != nil {
		return nil, "", err
	}
	if k != nil {
		return k.state, k.build, nil
	}
	err = im.read(ctx, parent, func(ctx context.Context, s *storedCheckpoint) (err error) {
		build = s.build
		state, err = s.readRun(ctx, index.Kernel, 0, s.kernelSize)
		return err
	})
	if err != nil {
		return nil, "", inMemory(err)
	}
	return state, build, nil
}

// Build returns the name of the gVisor build that wrote the kernel's state. It does no I/O.
func (im *Image) Build() string {
	k, parent := im.unsavedKernel()
	if k != nil {
		return k.build
	}
	return parent.build
}

// SetKernel replaces the kernel's state. It does no I/O. It keeps state, which the caller must not change.
func (im *Image) SetKernel(state []byte, build string) {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.top.kernel = &kernelState{state, build}
}

// Unsaved returns the bytes of pages, in RAM or spilled, that no committed checkpoint holds.
func (im *Image) Unsaved() int64 {
	return im.holder.Sizes().Unsaved
}

// Resident returns the bytes of RAM that the image holds, apart from the engine's cache.
func (im *Image) Resident() int64 {
	const pageCost = 64 // These two are estimates, in bytes, of the bookkeeping.
	const entryCost = 96
	held := im.holder.Sizes()
	n := held.RAM + held.Unsaved/pageSize*pageCost
	im.mu.RLock()
	defer im.mu.RUnlock()
	for _, c := range im.layersLocked() {
		if c.kernel != nil {
			n += int64(len(c.kernel.state))
		}
		for _, a := range c.answers {
			n += int64(len(a.data))
		}
		for _, chunk := range c.output {
			n += int64(len(chunk.Text))
		}
		n += int64(len(c.entries)) * entryCost
	}
	for _, h := range im.parent.used {
		n += 2 * h.Resident() // The tracker holds a second history, from before this awake period.
	}
	return n + im.parent.index.Resident()
}

// Close fails all reads in progress, and forgets the unsaved changes.
func (im *Image) Close() {
	im.end(ErrClosed)
	im.mu.Lock()
	im.top = newChanges()
	im.cut = nil
	im.mu.Unlock()
	im.holder.Close()
	<-im.prefetched // Otherwise the prefetch could refill a cache that the caller drops next.
	im.coldRest.Wait()
}
