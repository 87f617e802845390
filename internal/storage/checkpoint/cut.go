package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Cut is a checkpoint on its way to the store.
type Cut struct {
	// Lent may be set before Save, to the actor.Record's. Forks or snapshots may keep the packs up to it.
	Lent actor.PackID

	changes // fixed when the cut is taken
	im      *Image

	// These are guarded by im.mu.
	started bool
	saved   *snapshot
	dropped []actor.PackID
}

// Saved is a checkpoint that the store has synced.
type Saved struct {
	Root actor.Root
	// Dropped are the owner's packs that Root does not name, of those that the
	// parent named or that a failed Save may have left.
	Dropped []actor.PackID
}

// maxStrays bounds what failed saves add to Dropped, which has to fit in a transaction. The scrubber finds the rest.
const maxStrays = 1024

var errSpent = errors.New("the cut has been saved already, or a newer one has been taken")

// Cut fixes the contents of all spaces and the ledger at this instant. It does no
// I/O, and writes go on after it.
//
// If the last Cut was not committed, this one takes over its changes, and treats it as failed.
// Preconditions: no Save is in progress, and the registry will never commit that last Cut.
func (im *Image) Cut() *Cut {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.foldLocked()
	im.cut = &Cut{changes: im.top, im: im}
	im.top = newChanges()
	return im.cut
}

// foldLocked gives up the cut, if there is one. Its changes are part of the next.
func (im *Image) foldLocked() {
	if im.cut != nil {
		im.holder.Release(im.top.absorb(im.cut.changes))
		im.cut = nil
	}
}

// Save writes the cut as packs of fence. After an error the cut is finished, and its pages are part of the next.
// Any error may pass, unless it wraps actor.ErrDamaged or ErrClosed.
func (c *Cut) Save(ctx context.Context, fence actor.Fence) (Saved, error) {
	im := c.im
	im.saving.Lock()
	defer im.saving.Unlock()
	parent, err := c.start()
	if err != nil {
		return Saved{}, err
	}
	ctx, cancel := until(ctx, im.life)
	defer cancel()
	if parent, err = c.base(ctx, parent); err != nil {
		return Saved{}, err
	}
	s := newSave(ctx, c, parent)
	wasFull := im.noRoom != nil
	child, unused, err := s.runInTurn(fence)
	switch {
	case err == nil:
		im.engine.copied.Add(s.copied)
		im.leftovers = nil // they are strays, so the commit has them collected
	case wasFull && ctx.Err() != nil:
		// The actor has probably been deleted to make room. Its failed saves have left a gap in
		// the packs' numbers, at which the collector would stop, and the scrubber is slow.
		go im.engine.discard(im.engine.life, slices.Concat(im.leftovers, s.out.named))
	case im.noRoom != nil:
		im.discardOnFullStore(ctx, s.out.named)
	default:
		im.engine.discard(ctx, s.out.named)
	}

	im.mu.Lock()
	defer im.mu.Unlock()
	strays := im.strays
	im.strays = slices.Concat(strays, s.out.named)
	im.strays = im.strays[max(0, len(im.strays)-maxStrays):]
	switch {
	case im.life.Err() != nil:
		err = context.Cause(im.life)
	case im.cut != c:
		err = errSpent
	case err != nil:
		im.foldLocked()
	}
	if err != nil {
		return Saved{}, fmt.Errorf("save a checkpoint of %v: %w", parent.owner, err)
	}
	unused = slices.DeleteFunc(unused, func(id actor.PackID) bool { return id.Owner != parent.owner })
	c.saved = child
	c.dropped = slices.Concat(strays, unused)
	return Saved{Root: child.root, Dropped: slices.Clone(c.dropped)}, nil
}

// base returns the snapshot that the cut's changes are applied to. After an error the cut is finished.
func (c *Cut) base(ctx context.Context, parent *snapshot) (*snapshot, error) {
	if !c.forgot {
		return parent, nil
	}
	bare, err := parent.withoutMemory(ctx)
	if err != nil {
		c.im.mu.Lock()
		defer c.im.mu.Unlock()
		c.im.foldLocked()
		return nil, fmt.Errorf("save a checkpoint of %v: %w", parent.owner, err)
	}
	return bare, nil
}

func (c *Cut) start() (parent *snapshot, err error) {
	c.im.mu.Lock()
	defer c.im.mu.Unlock()
	if err := context.Cause(c.im.life); err != nil {
		return nil, err
	}
	if c.started || c.im.cut != c {
		return nil, errSpent
	}
	c.started = true
	return c.im.parent, nil
}

// Committed says that the registry has made the saved cut the head. It becomes the image's parent.
//
// Preconditions: Save has succeeded, and no newer Cut has been taken.
func (c *Cut) Committed() {
	im := c.im
	im.mu.Lock()
	if im.life.Err() != nil || c.saved != nil && im.parent == c.saved {
		im.mu.Unlock()
		return
	}
	if im.cut != c || c.saved == nil {
		im.mu.Unlock()
		panic("checkpoint: Committed on a cut that was not saved, or was given up")
	}
	im.parent = c.saved
	im.cut = nil
	im.strays = nil
	layers, dropped := c.pages, c.dropped
	c.changes = changes{}
	im.mu.Unlock()

	for _, layer := range layers {
		im.holder.Release(layer.Pages())
	}
	if len(dropped) > 0 {
		gone := map[actor.PackID]bool{}
		for _, id := range dropped {
			gone[id] = true
		}
		im.engine.reader.Drop(dropped[0].Owner, true, func(id actor.PackID) bool { return gone[id] })
	}
}
