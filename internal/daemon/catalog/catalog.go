// Package catalog keeps a copy of the registry in the store, so that a registry that is old or lost can be rebuilt.
//
// The catalog is a snapshot of the registry's lasting keys, and a log of segments. Each segment has the keys that changed
// between two revisions. A rebuild therefore gets the registry exactly as it was at one revision, and reads only metadata.
// The catalog copies keys and values without understanding them.
//
// A segment is written in three steps:
//
//  1. Some client of the registry makes a claim, which raises a counter there. A client that waits for the catalog does so
//     at once. For changes that nobody waits for, the writer does so within 100 ms.
//  2. The writer, which watches the whole registry, sees the claim. It puts the changes that came before the claim in the
//     store, under the claim's number.
//  3. The writer raises the mark in the registry to the claim's revision. Those who waited may now report their changes.
//
// An object is in the store only after the registry has committed the claim of its number. So a registry is old if the
// store has a number above its counter, however far its revision has moved since. Check finds that out.
//
// One node at a time is the writer, but safety does not rest on that. The registry has one history, so the segments of two
// writers agree wherever they overlap, and each claim belongs to the one node that was the writer at its revision.
//
// A rebuild begins a new generation, whose revisions and claims start again. docs/registry.md says what a rebuild promises.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

var (
	// ErrBehind means that the registry is old or empty, and must be rebuilt before it is used.
	ErrBehind = errors.New("the registry is behind the catalog in the store, so its disks are old or empty")
	// ErrForeign means that the catalog is not that of the registry's cluster.
	ErrForeign = errors.New("the store belongs to another cluster")
	// ErrSuperseded means that another registry has been rebuilt from the store.
	ErrSuperseded = errors.New("another registry has been rebuilt from this store, so this one is out of date")
)

// Catalog is the catalog in one store.
type Catalog struct {
	Store store.ObjectStore
	Key   *pack.Key // Key is the cluster's data key.
}

// End says how far the catalog has come. It is zero if the store has no catalog.
type End struct {
	// Generation and Number are those of the highest claim that has an object.
	Generation, Number uint64
	// The rest comes from the newest segment or snapshot that can be read. It is zero if all are damaged.
	Cluster  string
	Revision int64
	Point    logmark.Point // Point is a committed place in the registry's log, no earlier than Revision.
	// Claim is the ID of the claim that was made at Revision. It is empty if that was in an earlier generation.
	Claim string
}

// FindEnd reads the end of the catalog from the store alone. The error is ErrForeign if it is encrypted under another key.
func FindEnd(ctx context.Context, st store.ObjectStore, key *pack.Key) (End, error) {
	c := Catalog{Store: st, Key: key}
	objects, err := c.list(ctx)
	if err != nil || len(objects) == 0 {
		return End{}, err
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
		}
		return end, err
	}
	return end, nil
}

// isLost reports whether a read failed because the store has no good copy, so that trying again is of no use.
func isLost(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, actor.ErrDamaged)
}

// Check returns ErrBehind or ErrForeign unless the registry may be used with this store. Any other error may be temporary.
func (c Catalog) Check(ctx context.Context, reg *registry.Registry) error {
	// The store is read first. A registry that is in use can only have made more claims by the time that it is read.
	end, err := FindEnd(ctx, c.Store, c.Key)
	if err != nil {
		return err
	}
	state, err := reg.Catalog().State(ctx)
	if err != nil {
		return err
	}
	if end.Cluster != "" && end.Cluster != reg.Identity() {
		// An empty registry has made up a name of its own.
		used, err := reg.HasTemplates(ctx)
		if err != nil {
			return err
		}
		if used {
			return fmt.Errorf("%w: the registry has templates that the store's catalog never knew", ErrForeign)
		}
		return fmt.Errorf("%w: it is empty", ErrBehind)
	}
	if numberOf(end.Generation, end.Number) > numberOf(state.Generation, state.Claims) {
		return fmt.Errorf("%w: the store has claim %d of generation %d, and the registry ends at claim %d of generation %d",
			ErrBehind, end.Number, end.Generation, state.Claims, state.Generation)
	}
	return checkHistory(ctx, reg, end, state)
}

// checkHistory looks for the catalog's last claim in the registry's history. That is for a registry that was put back
// under running nodes, whose claims may have let its counter catch up. No writer raises the mark of such a registry.
func checkHistory(ctx context.Context, reg *registry.Registry, end End, state registry.CatalogState) error {
	sameGeneration := end.Claim != "" && end.Generation == state.Generation
	if !sameGeneration || end.Revision < state.Reached {
		return nil
	}
	if end.Revision <= state.Revision {
		id, err := reg.Catalog().ClaimAt(ctx, end.Revision)
		if errors.Is(err, registry.ErrCompacted) || err == nil && id == end.Claim {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: it never made the claim that the store has for revision %d", ErrBehind, end.Revision)
}
