package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Cut is the contents of an image at one instant, on their way to the store.
type Cut struct {
	// Lent is the last pack that forks or snapshots may be keeping. The caller may set it from the actor.Record before
	// Save.
	Lent actor.PackID

	changes // The changes are fixed when the cut is taken.
	im      *Image
	nonce   actor.Nonce

	// These are guarded by im.mu.
	started bool              // started is set once Save has been called.
	saved   *storedCheckpoint // saved is the new checkpoint, once Save has succeeded.
	dropped []actor.PackID    // dropped is the same as Saved.Dropped.
}

// Saved is a checkpoint that the store has synced.
type Saved struct {
	Root actor.Root
	// Dropped lists the owner's packs that Root no longer needs. The parent referred to them, or a failed Save may have
	// left them.
	Dropped []actor.PackID
}

// maxOrphans bounds how many packs failed saves add to Dropped, which has to fit in a transaction. The scrubber finds the
// rest.
const maxOrphans = 1024

var errCutFinished = errors.New("the cut has been saved already, or a newer one has been taken")

// Cut fixes the contents of all spaces and the ledger at this instant. It does no
// I/O, and writes go on after it.
//
// If the last Cut was not committed, this one takes over its changes, and treats it as failed.
//
// Preconditions: no Save is in progress, and the registry will never commit that last Cut.
func (im *Image) Cut() *Cut {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.foldLocked()
	im.cut = &Cut{changes: im.top, im: im}
	im.top = newChanges()
	return im.cut
}

// foldLocked abandons the cut, if there is one, and merges its changes into the top layer.
func (im *Image) foldLocked() {
	if im.cut != nil {
		im.holder.Release(im.top.absorb(im.cut.changes))
		im.cut = nil
	}
}

// SetNonce gives the nonce of the incarnation that saves the cut. It comes before Save.
func (c *Cut) SetNonce(nonce actor.Nonce) { c.nonce = nonce }

// Save writes the cut to the store, in packs that are named with fence and the nonce. After an error the cut is finished, and its
// changes are part of the next cut. An error may be temporary, unless it wraps actor.ErrChangesDamaged or ErrClosed.
func (c *Cut) Save(ctx context.Context, fence actor.Fence) (Saved, error) {
	im := c.im
	im.saving.Lock()
	defer im.saving.Unlock()
	parent, err := c.start()
	if err != nil {
		return Saved{}, err
	}
	ctx, cancel := withLifetime(ctx, im.life)
	defer cancel()
	if parent, err = c.base(ctx, parent); err != nil {
		return Saved{}, err
	}
	s := newSave(ctx, c, parent)
	wasFull := im.noRoom != nil
	var child *storedCheckpoint
	var unused []actor.PackID
	if err = c.keepBuild(ctx); err == nil {
		child, unused, err = s.runInTurn(fence)
	}
	switch {
	case err == nil:
		im.engine.copied.Add(s.copied)
		im.leftovers = nil // They are orphans too, so the commit has them collected.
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
	orphans := im.orphans
	im.orphans = slices.Concat(orphans, s.out.named)
	im.orphans = im.orphans[max(0, len(im.orphans)-maxOrphans):]
	switch {
	case im.life.Err() != nil:
		err = context.Cause(im.life)
	case im.cut != c:
		err = errCutFinished
	case err != nil:
		im.foldLocked()
	}
	if err != nil {
		return Saved{}, fmt.Errorf("save a checkpoint of %v: %w", parent.owner, err)
	}
	unused = slices.DeleteFunc(unused, func(id actor.PackID) bool { return id.Owner != parent.owner })
	c.saved = child
	c.dropped = slices.Concat(orphans, unused)
	return Saved{Root: child.root, Dropped: slices.Clone(c.dropped)}, nil
}

// base returns the checkpoint that the cut's changes are applied to. After an error the cut is finished.
func (c *Cut) base(ctx context.Context, parent *storedCheckpoint) (*storedCheckpoint, error) {
	if !c.memoryForgotten {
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

// start marks the cut as being saved, and returns the image's parent. A cut can be started only once.
func (c *Cut) start() (parent *storedCheckpoint, err error) {
	c.im.mu.Lock()
	defer c.im.mu.Unlock()
	if err := context.Cause(c.im.life); err != nil {
		return nil, err
	}
	if c.started || c.im.cut != c {
		return nil, errCutFinished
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
	alreadyCommitted := c.saved != nil && im.parent == c.saved
	if im.life.Err() != nil || alreadyCommitted {
		im.mu.Unlock()
		return
	}
	if im.cut != c || c.saved == nil {
		im.mu.Unlock()
		panic("checkpoint: Committed on a cut that was not saved, or was given up")
	}
	im.parent = c.saved
	im.cut = nil
	im.orphans = nil
	layers := c.pages
	dropped := c.dropped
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

// keepBuild sees to it that the store has the sandbox build that the cut's memory needs.
func (c *Cut) keepBuild(ctx context.Context) error {
	keep := c.im.engine.keepBuild
	if keep == nil || c.kernel == nil || c.kernel.build == "" {
		return nil
	}
	return keep(ctx, c.kernel.build)
}
