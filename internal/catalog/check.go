package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Check returns ErrBehind, ErrStoreBehind or ErrForeign unless the registry may be used with this store.
// Any other error may be temporary, and means that nothing is known.
func (c Catalog) Check(ctx context.Context, reg *registry.Registry) error {
	return repeatIfStoreBehind(func() error { return c.withoutWaiting().compare(ctx, reg) })
}

// repeatIfStoreBehind gives a check a second try, because a writer may have deleted what was listed, after it had put a newer snapshot.
func repeatIfStoreBehind(check func() error) error {
	err := check()
	if errors.Is(err, ErrStoreBehind) {
		err = check()
	}
	return err
}

// compare reads the store between two readings of the registry. A store that
// is in use has reached the first reading's mark, and has no claim that the second lacks.
func (c Catalog) compare(ctx context.Context, reg *registry.Registry) error {
	before, err := reg.Catalog().State(ctx)
	if err != nil {
		return err
	}
	objects, over, err := c.survey(ctx)
	if err != nil {
		return err
	}
	end, err := c.endOf(ctx, objects)
	if err != nil {
		return err
	}
	state, err := reg.Catalog().State(ctx)
	if err != nil {
		return err
	}
	if end.Cluster != "" && end.Cluster != reg.Identity() {
		// An empty registry has made up a name of its own.
		used, err := reg.Templates().Any(ctx)
		if err != nil {
			return err
		}
		if used {
			return fmt.Errorf("%w: the registry has templates that the store's catalog never knew", ErrForeign)
		}
		return fmt.Errorf("%w: it is empty", ErrBehind)
	}
	if over != 0 && over >= state.Generation {
		return fmt.Errorf("%w: it is of generation %d, and a rebuild has ended generation %d", ErrBehind, state.Generation, over)
	}
	sameGeneration := end.Generation == state.Generation
	if sameGeneration && end.Lineage != "" && end.Lineage != reg.Catalog().Lineage() {
		return storeIsBehind("its generation %d comes from another rebuild than the registry's", end.Generation)
	}

	old := checkClaims(ctx, reg, end, state)
	if old != nil && !errors.Is(old, ErrBehind) {
		return old
	}
	endsAtMark := old == nil && sameGeneration && end.Claim != "" && end.Revision >= state.Reached
	// A writer that had not yet noticed may have put that end in an old copy of the store. So the mark's own
	// segment must be there too. A writer that has since raised the mark to a later segment has seen to that.
	if endsAtMark && (state.Claim != before.Claim || listsMark(objects, before)) {
		return nil
	}
	// If neither has all that the other has, a rebuild would lose what only the registry knows of.
	replacement, err := c.checkMark(ctx, objects, before)
	if err != nil || old != nil {
		return cmp.Or(err, old)
	}
	switch {
	case replacement.To == 0: // The mark's own segment is there.
		return nil
	case replacement.Logged == "":
		return c.checkKeys(ctx, reg, replacement.object, replacement.header, before.Mark)
	}
	return checkReplacement(replacement.header, before.Mark)
}

// storedHeader is the header of an object in the store.
type storedHeader struct {
	header
	object store.Object
}

// checkReplacement returns ErrStoreBehind if the snapshot that has replaced the mark's segment is of another history.
// Its claim can no longer be looked up. But all the marks that have passed its end, with no segment since, name the same segment.
func checkReplacement(snapshot header, mark kv.Mark) error {
	if snapshot.To <= mark.Reached && snapshot.Logged != mark.ClaimID {
		return storeIsBehind("its catalog lacks the changes up to revision %d", mark.Logged)
	}
	return nil
}

func storeIsBehind(format string, args ...any) error {
	return fmt.Errorf("%w: %s. Bring the real store back. If that is lost for good, run `torpor registry rebuild --accept-loss`",
		ErrStoreBehind, fmt.Sprintf(format, args...))
}

// checkClaims returns ErrBehind if the catalog ends in a claim that the registry has not made.
func checkClaims(ctx context.Context, reg *registry.Registry, end End, state kv.CatalogState) error {
	if numberOf(end.Generation, end.Number) > numberOf(state.Generation, state.Claims) {
		return fmt.Errorf("%w: the store has claim %d of generation %d, and the registry ends at claim %d of generation %d",
			ErrBehind, end.Number, end.Generation, state.Claims, state.Generation)
	}
	return checkHistory(ctx, reg, end, state)
}

// checkHistory looks for the catalog's last claim in the registry's history. That is for a registry that was put back
// under running nodes, whose claims may have let its counter catch up. No writer raises the mark of such a registry.
func checkHistory(ctx context.Context, reg *registry.Registry, end End, state kv.CatalogState) error {
	sameGeneration := end.Claim != "" && end.Generation == state.Generation
	if !sameGeneration || end.Revision < state.Reached {
		return nil
	}
	if end.Revision <= state.Revision {
		id, err := reg.Catalog().ClaimAt(ctx, end.Revision)
		if errors.Is(err, kv.ErrCompacted) || err == nil && id == end.Claim {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: it never made the claim that the store has for revision %d", ErrBehind, end.Revision)
}

// listsMark reports whether objects has the segment at which the mark was logged, or a snapshot that began no earlier.
func listsMark(objects []store.Object, state kv.CatalogState) bool {
	number := numberOf(state.Generation, state.Claim)
	return slices.ContainsFunc(objects, func(o store.Object) bool {
		replaces := o.Kind == kindSnapshot && o.Number >= number && generationOf(o) == state.Generation
		return replaces || o.Kind == kindSegment && o.Number == number
	})
}

// checkPrevious returns ErrStoreBehind if the store no longer has the segment at which a writer's mark was logged.
// The store has then been put back under that writer, and a new segment would follow a gap.
func (c Catalog) checkPrevious(ctx context.Context, generation uint64, mark kv.Mark) error {
	c = c.under(store.Quorum{SkipSilent: true}).withoutWaiting()
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	found, err := store.HasObject(ctx, c.Store, store.Object{Kind: kindSegment, Number: numberOf(generation, mark.Claim)})
	if err != nil {
		return fmt.Errorf("look for the catalog's previous segment: %w", err)
	}
	if found {
		return nil
	}
	// It has probably been pruned.
	state := kv.CatalogState{Generation: generation, Mark: mark}
	return repeatIfStoreBehind(func() error {
		objects, err := c.list(ctx)
		if err != nil || listsMark(objects, state) {
			return err
		}
		_, err = c.checkMark(ctx, objects, state)
		return err
	})
}

// checkMark returns ErrStoreBehind unless objects has the one at which the registry's mark was logged, or a snapshot that has
// replaced it, whose header it returns. A damaged object may be either, if its number is high enough.
// The writer then puts a new snapshot.
//
// It returns ErrBehind if the store has a change from a time in which this registry was idle. That is the work of a copy
// of the registry. The counters cannot show it, since an idle registry uses up claims and revisions without any segment.
func (c Catalog) checkMark(ctx context.Context, objects []store.Object, state kv.CatalogState) (replacement storedHeader, _ error) {
	if state.Reached == 0 {
		return storedHeader{}, nil
	}
	objects = slices.DeleteFunc(slices.Clone(objects), func(o store.Object) bool {
		return o.Kind == kindPart || generationOf(o) != state.Generation
	})
	slices.Reverse(objects)
	errFound := errors.New("the mark is in the store")
	var behind error
	look := func(o store.Object, found contents, err error) error {
		if state.Logged < found.Changed && found.Changed <= state.Reached {
			behind = fmt.Errorf("%w: it never made the change that the store has for revision %d", ErrBehind, found.Changed)
		}
		switch {
		case errors.Is(err, store.ErrNotFound), isLost(err) && claimOf(o) < state.Claim:
			return nil
		case isLost(err), err == nil && found.To == state.Logged:
			return errFound
		case err == nil && o.Kind == kindSnapshot && found.To > state.Logged:
			replacement = storedHeader{found.header, o}
			return errFound
		}
		return err
	}
	// It is nearly always the last object, so that is read by itself.
	last := min(len(objects), 1)
	err := c.readEach(ctx, objects[:last], 1, look)
	if err == nil {
		err = c.readEach(ctx, objects[last:], objectsAtOnce, look)
	}
	switch err {
	case errFound:
		return replacement, behind
	case nil:
		return storedHeader{}, storeIsBehind("its catalog lacks revision %d of generation %d", state.Logged, state.Generation)
	}
	return storedHeader{}, err
}

// closure is the object with which a rebuild ends a generation. It is never deleted.
func closure(generation uint64) store.Object {
	return store.Object{Kind: kindClosure, Number: numberOf(generation, 0)}
}

// checkNoSuccessor returns ErrSuperseded if a rebuild has ended the generation.
// If it returns nil, any rebuild will find all that was put before the call.
func (c Catalog) checkNoSuccessor(ctx context.Context, generation uint64) error {
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	closed, err := store.HasObject(ctx, c.Store, closure(generation))
	if err != nil {
		return fmt.Errorf("look for a successor of this registry: %w", err)
	}
	if closed {
		return ErrSuperseded
	}
	return nil
}

// IsFinal reports whether an error of a check means that a node must stop, and not try again.
// Store servers may only seem to be behind, while one has an old disk and the others that hold the catalog are down.
func (c Catalog) IsFinal(err error) bool {
	if errors.Is(err, ErrStoreBehind) {
		_, single := c.Store.(store.Scanner)
		return single
	}
	final := []error{ErrBehind, ErrForeign, ErrSuperseded, ErrInUse, kv.ErrReplaced}
	return slices.ContainsFunc(final, func(target error) bool { return errors.Is(err, target) })
}
