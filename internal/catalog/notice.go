package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A node that shares its store may freeze in the put of a snapshot, while a copy of its cluster takes the tenure. Readers trust
// the newest snapshot, so one that arrives late would hide what the copy has confirmed. Two rules prevent that.
//
//  1. A node first puts a notice, which names the claim at which its snapshot ends. It puts the snapshot only if its cluster
//     still has the tenure after that. So a copy that takes the tenure finds the notice of any snapshot that may yet arrive.
//  2. A writer that finds a notice of a claim which its registry has not made begins with a snapshot of its own.
//     That is in a later era, so no reader uses the other.

// giveNotice does rule 1 for the snapshot that is named for the claim first, and ends at the claim last.
func (o *output) giveNotice(ctx context.Context, first, last kv.Claim) error {
	if o.checkTenure == nil {
		return nil
	}
	notice := store.Object{Kind: kindNotice, Number: numberOf(o.generation, first.Number)}
	if err := o.flush(ctx, notice, header{To: last.Revision, Claim: last.ID}); err != nil {
		return err
	}
	return o.checkTenure(ctx)
}

// checkOwnTenure is checkSharedTenure for this process's latest tenure.
func (w *Writer) checkOwnTenure(ctx context.Context) error {
	w.sharedTenure.mu.Lock()
	tenure := w.sharedTenure.object
	w.sharedTenure.mu.Unlock()
	return w.checkSharedTenure(ctx, tenure)
}

// checkClustersTenure is like checkOwnTenure, but is content if another node of this cluster has the tenure.
// Otherwise a long snapshot might never end. The mark passes a new claim only once some writer has looked for its own tenure.
func (w *Writer) checkClustersTenure(ctx context.Context) error {
	if err := w.checkOwnTenure(ctx); err != errTenureOver {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(w.checkTimeout, checkTimeout))
	defer cancel()
	claim, err := w.Registry.Catalog().ClaimNumber(ctx)
	if err != nil {
		return err
	}
	return w.Registry.AwaitCatalog(ctx, claim.Revision, true)
}

// findsRivalNotice reports whether rule 2 calls for a snapshot.
//
// Preconditions: takeSharedTenure has succeeded.
func (w *Writer) findsRivalNotice(ctx context.Context) (bool, error) {
	if !w.SharesStore {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	objects, _, err := w.surveyFor(ctx, func(o store.Object) bool {
		return (o.Kind == kindNotice || o.Kind == kindSnapshot) && generationOf(o) == w.generation
	})
	if err != nil {
		return false, err
	}
	newest := newestSnapshot(objects)
	for _, o := range slices.Backward(objects) {
		if o.Kind != kindNotice || o.Number < newest.Number {
			continue
		}
		if rival, err := w.isRival(ctx, o); rival || err != nil {
			return rival, err
		}
	}
	return false, nil
}

// isRival reports whether a notice may be of another history than this registry's.
func (w *Writer) isRival(ctx context.Context, o store.Object) (bool, error) {
	notice, err := w.read(ctx, o)
	if isLost(err) {
		return !errors.Is(err, store.ErrNotFound), nil // If it is gone, a later snapshot has replaced it.
	}
	if err != nil {
		return false, err
	}
	state, err := w.Registry.Catalog().State(ctx)
	switch {
	case err != nil:
		return false, err
	case notice.To <= state.Logged: // A rival's would have had its answer before the mark rose so far.
		return false, nil
	case notice.To > state.Revision:
		return true, nil
	}
	id, err := w.Registry.Catalog().ClaimAt(ctx, notice.To)
	if err != nil && !errors.Is(err, kv.ErrCompacted) {
		return false, fmt.Errorf("look for the claim of %s: %w", describe(o), err)
	}
	return id != notice.Claim, nil
}
