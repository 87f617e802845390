// Package catalog keeps a copy of the registry in the store, so that a registry that is old or lost can be rebuilt.
//
// The catalog is a snapshot of the registry's lasting keys, and a log of segments. Each segment has the keys that changed
// between two revisions. A rebuild therefore gets the registry exactly as it was at one revision, and reads only metadata.
// The catalog copies keys and values without understanding them, but for the look at new checkpoints that saves.go describes.
//
// A segment is written in three steps:
//
//  1. Some client of the registry makes a claim, which raises a counter there. A client that waits for the catalog does so
//     at once. For changes that nobody waits for, the writer does so within 100 ms.
//  2. The writer, which watches the whole registry, sees the claim. It puts the changes that came before the claim in the
//     store, under the claim's number.
//  3. The writer makes sure that the store still has the previous segment, and raises the mark in the registry to the
//     claim's revision. Those who waited may now report their changes.
//
// An object is in the store only after the registry has committed the claim of its number. So a registry is old if the
// store has a number above its counter, however far its revision has moved since. Check finds that out.
//
// One node at a time is the writer, but safety does not rest on that. The registry has one history, so the segments of two
// writers agree wherever they overlap, and each claim belongs to the one node that was the writer at its revision.
//
// A registry that is put back may lose claims whose objects are still on their way to the store. era.go deals with those.
//
// A rebuild begins a new generation, whose revisions and claims start again. It first puts a closure, which says that the
// last generation is over, and then looks at the catalog's end again. A writer first puts its segment, and then looks for
// a closure before it raises the mark. So either the rebuild sees the segment, or the writer sees the closure.
// docs/protocol.md says what a rebuild promises.
package catalog

import (
	"context"
	"errors"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

var (
	// ErrBehind means that the registry is old or empty, and must be rebuilt before it is used.
	ErrBehind = errors.New("the registry is behind the catalog in the store, so its disks are old or empty")
	// ErrStoreBehind means that the store lacks what the registry has seen it take.
	ErrStoreBehind = errors.New("the store is behind the registry, so it is an old copy, or another history's")
	// ErrForeign means that the catalog is not that of the registry's cluster.
	ErrForeign = errors.New("the store belongs to another cluster")
	// ErrSuperseded means that another registry has been rebuilt from the store.
	ErrSuperseded = errors.New("another registry has been rebuilt from this store, so this one is out of date")
)

// Catalog is the catalog in one store.
type Catalog struct {
	Store store.ObjectStore
	Key   *pack.Key // Key is the cluster's data key.

	listed *listedClaims // listed is set in a Writer's own Catalog.
	// impatient takes an object that the disk cannot read for a damaged one.
	impatient bool
}

// withoutWaiting returns the same catalog, for a caller that loses nothing if it takes a sound object for a damaged one.
// A bad sector then holds that caller up no more than a bad checksum does.
func (c Catalog) withoutWaiting() Catalog {
	c.impatient = true
	return c
}

// under returns the same catalog, to be listed and put under q.
func (c Catalog) under(q store.Quorum) Catalog {
	c.Store = store.Under(c.Store, q)
	return c
}

// End says how far the catalog has come. It is zero if the store has no catalog.
type End struct {
	// Generation and Number are those of the highest claim that has an object.
	Generation, Number uint64
	// The rest comes from the newest segment or snapshot that can be read. It is zero if all are damaged.
	Cluster  string
	Lineage  string
	Revision int64
	Point    logmark.Point // Point is a committed place in the registry's log, no earlier than Revision.
	// Claim is the ID of the claim that was made at Revision. It and Lineage are empty if that was in an earlier generation.
	Claim string
}

// FindEnd reads the end of the catalog from the store alone. The error is ErrForeign if it is encrypted under another key.
func FindEnd(ctx context.Context, st store.ObjectStore, key *pack.Key) (End, error) {
	c := Catalog{Store: st, Key: key}.withoutWaiting()
	objects, err := c.list(ctx)
	if err != nil {
		return End{}, err
	}
	return c.endOf(ctx, objects)
}

func (c Catalog) endOf(ctx context.Context, objects []store.Object) (End, error) {
	if len(objects) == 0 {
		return End{}, nil
	}
	last := objects[len(objects)-1]
	end := End{Generation: generationOf(last), Number: claimOf(last)}
	for _, o := range slices.Backward(objects) {
		if o.Kind == kindPart {
			continue
		}
		found, err := c.read(ctx, o)
		if isLost(err) {
			continue
		}
		end.Cluster = found.Cluster
		end.Revision = found.To
		end.Point = found.Point
		if generationOf(o) == end.Generation {
			end.Claim = found.Claim
			end.Lineage = found.Lineage
		}
		return end, err
	}
	return end, nil
}

// isLost reports whether a read failed because the store has no good copy, so that trying again is of no use.
func isLost(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, actor.ErrDamaged)
}
