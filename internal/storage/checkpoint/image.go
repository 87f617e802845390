package checkpoint

import (
	"context"
	"maps"
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/overlay"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/workset"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

// Image is an actor's state: a checkpoint, and the changes made since. It is safe for concurrent use.
type Image struct {
	Memory, Disk *Space
	Ledger       *Ledger

	engine     *Engine
	holder     *overlay.Holder
	life       context.Context
	end        context.CancelCauseFunc
	indexed    chan struct{} // closed when the prefetch has read its leaves
	prefetched chan struct{} // closed when it has ended

	// saving is held for the whole of a Save, and taken before mu.
	saving    sync.Mutex
	noRoom    error          // guarded by saving: why the last save failed, if it found the store full
	leftovers []actor.PackID // guarded by saving: packs of such saves that may still exist
	next      actor.PackID   // guarded by saving: the first name that has not been used

	// mu is never held while the store is read. Whoever reads a page of top or
	// of cut holds it, so that the page is not released; Save alone need not.
	mu     sync.RWMutex
	parent *snapshot
	cut    *Cut // nil unless one has been taken, and has neither failed nor been committed
	top    changes
	strays []actor.PackID // may be in the store, but no committed checkpoint has named or dropped them
}

// changes is one layer over a checkpoint.
type changes struct {
	pages   [guestSpaces]overlay.Layer
	kernel  *kernelState // nil if it has not changed
	forgot  bool         // see ForgetMemory
	entries map[[16]byte]actor.Entry
	answers []answer // oldest first
	output  []guestlog.Chunk
}

type kernelState struct {
	state []byte
	build string
}

func newChanges() changes {
	return changes{pages: [guestSpaces]overlay.Layer{{}, {}}, entries: map[[16]byte]actor.Entry{}}
}

// absorb takes in the layer below c, and returns the pages that are then of no use.
func (c *changes) absorb(under changes) (hidden []*overlay.Page) {
	for s, layer := range c.pages {
		hidden = append(hidden, layer.Absorb(under.pages[s])...)
	}
	if c.kernel == nil {
		c.kernel = under.kernel
	}
	c.forgot = c.forgot || under.forgot
	entries := maps.Clone(under.entries)
	maps.Copy(entries, c.entries)
	c.entries = entries
	c.answers = latest(under.answers, c.answers...)
	c.output = lastOutput(under.output, c.output)
	return hidden
}

func newImage(life context.Context, e *Engine, parent *snapshot) *Image {
	im := &Image{
		engine: e, holder: e.unsaved.NewHolder(), parent: parent, top: newChanges(),
		indexed: make(chan struct{}), prefetched: make(chan struct{}),
		next: actor.PackID{Owner: parent.owner},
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
	im.Memory, im.Disk, im.Ledger = space(index.Memory), space(index.Disk), &Ledger{im}
	go func() {
		defer close(im.prefetched)
		im.prefetch(parent, [guestSpaces][]uint32{im.Memory.working(), im.Disk.working()})
		im.Memory.prepareMatcher()
	}()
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
func (im *Image) unsavedKernel() (*kernelState, *snapshot) {
	im.mu.RLock()
	defer im.mu.RUnlock()
	for _, c := range im.layersLocked() {
		if c.kernel != nil {
			return c.kernel, im.parent
		}
	}
	return nil, im.parent
}

// Kernel returns the sandbox kernel's state and the sandbox build that made it. Both are empty if it never booted.
// The caller must not change the state.
func (im *Image) Kernel(ctx context.Context) (state []byte, build string, err error) {
	k, parent := im.unsavedKernel()
	if err := context.Cause(im.life); err != nil {
		return nil, "", err
	}
	if k != nil {
		return k.state, k.build, nil
	}
	err = im.read(ctx, parent, func(ctx context.Context, s *snapshot) (err error) {
		build = s.build
		state, err = s.readRun(ctx, index.Kernel, 0, s.kernelSize)
		return err
	})
	if err != nil {
		return nil, "", err
	}
	return state, build, nil
}

// Build is Kernel's second result, with no I/O.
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
	ram, spilled := im.holder.Bytes()
	return ram + spilled
}

// Resident returns the bytes of RAM that the image holds, apart from the engine's cache.
func (im *Image) Resident() int64 {
	n, spilled := im.holder.Bytes()
	n += spilled / pageSize * 32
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
		n += int64(len(c.entries)) * 96
	}
	for _, h := range im.parent.used {
		n += 2 * h.Resident() // the tracker has the one from before this stay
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
	<-im.prefetched // so that it cannot refill a cache that is dropped next
}
