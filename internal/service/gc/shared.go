package gc

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// errNotYet means that another note has to be finished first.
var errNotYet = errors.New("not yet")

// unneeded returns those of g.Owner's packs that neither its head, nor a fallback, nor any pin keeps. Whichever of those
// lets go of a pack last leaves a note afterwards, so what is spared here is not lost from sight.
//
// The record is read first. A pack that all its checkpoints have dropped can get a new pin only from a fork that holds an older one.
//
// Preconditions: no checkpoint that is still to be committed is the first to name any of packs.
func (c *collector) unneeded(ctx context.Context, g actor.Garbage, packs []actor.PackID) ([]actor.PackID, error) {
	var dead, lent []actor.PackID
	for _, id := range packs {
		switch {
		case id.Owner != g.Owner: // Another owner's pack is that owner's to delete.
		case g.MayBePinned(id):
			lent = append(lent, id)
		default:
			dead = append(dead, id)
		}
	}
	if len(lent) == 0 {
		return dead, nil
	}
	o, err := c.Registry.Garbage().Owner(ctx, g.Owner)
	if err != nil {
		return nil, err
	}
	if o.Template != nil {
		return dead, nil // A template keeps every pack that it has ever lent.
	}
	if o.Actor == nil && g.Deleted.IsZero() {
		// The owner has been deleted, and one of these packs may hold the manifest that the note of its deletion needs.
		if deleting, err := c.Registry.Garbage().Deleting(ctx, g.Owner); err != nil || deleting {
			return nil, cmp.Or(err, errNotYet)
		}
	}
	if o.Actor != nil {
		for _, root := range o.Actor.Roots() {
			if lent, err = c.unnamedBy(ctx, root, lent); err != nil {
				return nil, err
			}
		}
	}
	lent, err = c.Registry.Garbage().Unpinned(ctx, g.Owner, lent)
	if err == nil && len(lent) > 0 {
		err = checkNoRewind(ctx, c.Registry, o.Actor)
	}
	if err == nil && len(lent) > 0 {
		// The head and the pins that we read may be newer than the note.
		err = awaitFinal(ctx, c.Registry, c.Proof, 0)
	}
	return append(dead, lent...), err
}

// unnamedBy returns those of one owner's packs that a checkpoint of that owner's does not name.
func (c *collector) unnamedBy(ctx context.Context, root actor.Root, packs []actor.PackID) ([]actor.PackID, error) {
	// A checkpoint names no pack that was written after its manifest.
	if !slices.ContainsFunc(packs, func(id actor.PackID) bool { return id.Owner == root.Pack.Owner && id.Compare(root.Pack) <= 0 }) {
		return packs, nil
	}
	named, err := packsOf(ctx, c.StandIn, c.Store, c.Key, root)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(named, actor.PackID.Compare)
	return slices.DeleteFunc(packs, func(id actor.PackID) bool {
		_, found := slices.BinarySearchFunc(named, id, actor.PackID.Compare)
		return found
	}), nil
}

// deleteUnneeded deletes what unneeded returns.
func (c *collector) deleteUnneeded(ctx context.Context, g actor.Garbage, packs []actor.PackID) error {
	dead, err := c.unneeded(ctx, g, packs)
	if err == nil {
		_, err = c.delete(ctx, g.Owner, dead)
	}
	return err
}
