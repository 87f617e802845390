package catalog

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// objectsAtOnce bounds the reads or deletions in flight. It hides the round trips to a bucket, and is little for a store server.
const objectsAtOnce = 16

// snapshot describes a snapshot that is in the store.
type snapshot struct {
	number   uint64 // number is that of its object. It needs no object of a lower number.
	began    int64  // began is the revision of that number's claim. Only writeSnapshot sets it.
	revision int64  // revision is the one at which it shows the registry.
	size     int    // size is its size in the store, with its parts.
}

// writeSnapshot copies all the lasting keys, as they are at one revision during the call.
//
// Reading two million records at one revision would stop etcd's compaction meanwhile. So each page is read
// at whatever revision is current, and the snapshot ends with the changes that were made during the reading.
func (o *output) writeSnapshot(ctx context.Context) (snapshot, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	started := time.Now()
	first, err := o.reg.Catalog().ClaimNumber(ctx)
	if err != nil {
		return snapshot{}, err
	}
	meanwhile := follow(ctx, o.reg, first.Revision, "", 0)
	if err := o.reg.Catalog().LastingKeys(ctx, func(c kv.Change) error { return o.add(ctx, c) }); err != nil {
		o.discardParts(ctx)
		return snapshot{}, err
	}
	o.header.Pages = len(o.header.Parts)

	last, err := o.reg.Catalog().ClaimNumber(ctx)
	if err != nil {
		return snapshot{}, err
	}
	changes := changeSet{}
	if last, err = meanwhile.takeUpTo(last.Revision, changes); err != nil {
		return snapshot{}, err
	}
	if err := o.addAll(ctx, changes); err != nil {
		return snapshot{}, err
	}
	o.header.Logged = o.segmentAt(ctx, last.Revision)
	if err := o.findSaves(ctx); err != nil {
		return snapshot{}, err
	}
	if err := o.announce(ctx); err != nil {
		return snapshot{}, err
	}
	if err := o.giveNotice(ctx, first, last); err != nil {
		return snapshot{}, err
	}
	// It is named for its first claim, so that of two snapshots that are written at once, the
	// one with the higher number has lost none of its parts to the other's call of prune.
	if err := o.finish(ctx, kindSnapshot, first.Number, 0, last); err != nil {
		return snapshot{}, err
	}
	if len(o.header.Parts) > 1 { // Small snapshots are too frequent to log.
		o.log.Info("put a snapshot of the registry in the store", "bytes", o.stored, "seconds", time.Since(started).Seconds())
	}
	return snapshot{
		number:   numberOf(o.generation, first.Number),
		began:    first.Revision,
		revision: last.Revision,
		size:     o.stored,
	}, nil
}

// markWait bounds a snapshot's wait for the mark. A store that is full may need the snapshot before it takes a segment.
const markWait = 2 * time.Second

// segmentAt returns the ClaimID of a mark that has reached a revision, or "" if the mark is not rising.
func (o *output) segmentAt(ctx context.Context, revision int64) string {
	if !o.markRises {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, markWait)
	defer cancel()
	if o.reg.AwaitCatalog(ctx, revision, true) != nil {
		return ""
	}
	state, err := o.reg.Catalog().State(ctx)
	if err != nil || state.Reached < revision {
		return ""
	}
	return state.ClaimID
}

// announce puts a snapshot's last part, and then reads the registry. If that has been put back meanwhile, the era ends
// and the snapshot is not put. If it is put back later, to before the snapshot's end, the part shows that it is old.
func (o *output) announce(ctx context.Context) error {
	if o.era == (era{}) {
		return nil
	}
	if err := o.putPart(ctx); err != nil {
		return err
	}
	_, err := o.reg.Catalog().State(ctx)
	return err
}

// discardParts gives back the room of a segment or snapshot that has failed, perhaps for lack of room.
// prune deletes any part that this misses.
func (o *output) discardParts(ctx context.Context) {
	for _, number := range o.header.Parts {
		if store.DeleteObject(ctx, o.Store, store.Object{Kind: kindPart, Number: number}) != nil {
			return
		}
	}
}

// prune deletes the objects that a snapshot has replaced. The error is ErrSuperseded if its generation
// is over, since a rebuild may be reading those objects. It spares each generation that has an object in one of the gaps,
// since that is the last record of work which a rebuild has missed.
//
// Preconditions: that snapshot's put has succeeded.
func (c Catalog) prune(ctx context.Context, by snapshot, gaps ...storelist.Gap) error {
	objects, over, err := c.surveyFor(ctx, func(o store.Object) bool { return hasChanges(o) || o.Kind == kindEra || o.Kind == kindNotice })
	if err != nil {
		return err
	}
	if over >= by.number>>claimBits {
		return ErrSuperseded
	}
	missed := map[uint64]bool{}
	for _, o := range objects {
		if (isSegment(o) || o.Kind == kindSnapshot) && storelist.InAGap(gaps, o.Number) {
			missed[generationOf(o)] = true
		}
	}
	var deleting errgroup.Group
	deleting.SetLimit(objectsAtOnce)
	for _, o := range objects {
		if o.Number >= by.number || ctx.Err() != nil {
			break
		}
		if missed[generationOf(o)] {
			continue
		}
		deleting.Go(func() error {
			if err := store.DeleteObject(ctx, c.Store, o); err != nil {
				return fmt.Errorf("delete %s: %w", describe(o), err)
			}
			return nil
		})
	}
	return deleting.Wait()
}
