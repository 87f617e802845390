package catalog

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A node that stands alone may be a copy of one that is only frozen or cut off. A bucket has no lock that would refuse it,
// and the original answers no inquiry. So before such a node writes the catalog, it takes a tenure, which ends all earlier ones:
//
//  1. It puts an object with a random name in it, and deletes those of the earlier tenures.
//  2. It checks its registry against the catalog again.
//  3. It skips its claims forward to the tenure's number, and puts a snapshot.
//
// A writer puts its segment, and then reads its own tenure before it raises the mark. So either the check of step 2 sees
// that segment, or the earlier writer sees that its tenure is over. The earlier writer may still put a segment that it had
// begun. That has a lower number than the snapshot of step 3, so no reader uses it.

// tenureGap is the least distance from the catalog's end to a new tenure or era. An idle writer takes a year to make so many claims.
const tenureGap = 1 << 25

// tenure is one process's right to write the catalog of a node that stands alone.
type tenure struct {
	// snapshot has that of step 3 until maintenance takes it, to prune the catalog. Otherwise each start would leave one behind.
	snapshot atomic.Pointer[snapshot]

	mu     sync.Mutex
	object store.Object // object is zero until its number has been chosen.
	name   []byte
	taken  bool // taken is set once the first two steps are done, and the claims have been skipped.
}

// takeTenure takes this process's tenure, if it needs one and has not yet taken it. It returns the claim at which that
// begins, or zero if it needs none. The error is ErrInUse if another process has taken a later one.
//
// Preconditions: a check has passed, so that a node which is plainly behind ends nobody's tenure.
func (w *Writer) takeTenure(ctx context.Context) (claim uint64, err error) {
	if !w.NeedsTenure {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	t := &w.tenure
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.taken {
		return claimOf(t.object), nil
	}
	if t.name == nil {
		if t.object, err = w.nextTenure(ctx); err != nil {
			return 0, err
		}
		t.name = []byte(rand.Text())
	}
	err = store.PutObject(ctx, w.Store, t.object, t.name)
	if errors.Is(err, store.ErrTaken) {
		return 0, ErrInUse
	}
	if err != nil {
		return 0, fmt.Errorf("take a tenure of the store: %w", err)
	}
	if err := w.endTenuresBefore(ctx, t.object); err != nil {
		return 0, err
	}
	if err := w.checkSoon(ctx); err != nil {
		return 0, err
	}
	if err := w.Registry.Catalog().SkipClaims(ctx, claimOf(t.object)); err != nil {
		return 0, err
	}
	t.taken = true
	return claimOf(t.object), nil
}

// nextTenure chooses a tenure's object. Its claim is a multiple of tenureGap, so two that are chosen at once are the same or far apart.
func (w *Writer) nextTenure(ctx context.Context) (store.Object, error) {
	state, err := w.Registry.Catalog().State(ctx)
	if err != nil {
		return store.Object{}, err
	}
	objects, err := w.Store.Objects(ctx)
	if err != nil {
		return store.Object{}, err
	}
	highest := state.Claims
	for _, o := range objects {
		if generationOf(o) == w.generation && hasClaim(o) {
			highest = max(highest, claimOf(o))
		}
	}
	claim, err := claimFarAbove(highest)
	return store.Object{Kind: kindTenure, Number: numberOf(w.generation, claim)}, err
}

// claimFarAbove returns the multiple of tenureGap at which a tenure or an era begins.
func claimFarAbove(highest uint64) (uint64, error) {
	claim := (highest/tenureGap + 2) * tenureGap
	if claim >= 1<<claimBits-tenureGap {
		return 0, errors.New("this generation of the catalog has no numbers left: run `torpor registry rebuild --force`")
	}
	return claim, nil
}

// endTenuresBefore deletes the earlier tenures. The error is ErrInUse if there is a later one.
func (c Catalog) endTenuresBefore(ctx context.Context, own store.Object) error {
	objects, err := c.Store.Objects(ctx)
	if err != nil {
		return err
	}
	for _, o := range objects {
		if o.Kind != kindTenure || o == own {
			continue
		}
		if o.Number > own.Number {
			return ErrInUse
		}
		if err := store.DeleteObject(ctx, c.Store, o); err != nil {
			return fmt.Errorf("end an earlier tenure of the store: %w", err)
		}
	}
	return nil
}

// checkTenure returns ErrInUse if this process's tenure is over.
// If it returns nil, the next tenure will find all that was put before the call.
//
// Preconditions: takeTenure has succeeded.
func (w *Writer) checkTenure(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	name, err := store.ReadObject(ctx, w.Store, w.tenure.object, nil)
	if isLost(err) || err == nil && !bytes.Equal(name, w.tenure.name) {
		return fmt.Errorf("this node's tenure is no longer in the store: %w", ErrInUse)
	}
	if err != nil {
		return fmt.Errorf("read this node's tenure: %w", err)
	}
	return nil
}
