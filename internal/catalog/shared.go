package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// The nodes of a cluster may share a folder or a bucket. An operator can copy either that store or the registry, and a start
// cannot always find that out: the other side may be frozen, or full, or be starting too. So two rules hold all the time.
//
// Against a copy of the store, a node believes a mark only once it has found that mark's segment in its own store.
// A writer raises the mark only from one that it has found there. So the marks never go from one store to the other.
//
// Against a copy of the registry, a writer needs a tenure, as a lone node on a bucket does. It takes one in four steps:
//
//  1. It puts an object with a random number, and deletes all the other tenures.
//  2. It checks its registry against the catalog again.
//  3. It enters a new era.
//  4. It looks whether its tenure is still there.
//
// A writer looks for its tenure after each segment, before it raises the mark. So either step 2 sees that segment, or the earlier
// writer sees that its tenure is over. By step 4, the later writer has the later era, so readers ignore a segment that comes late.
// A deposed writer may do step 3 late, and so move its registry's claims into the era of a copy. So a writer repeats step 4
// before its first segment in any era that it has not entered itself.
// To lose a tenure is no fault, since the nodes of one cluster take it from each other too. notice.go deals with late snapshots.

var errTenureOver = fmt.Errorf("%w: it has ended this node's tenure", errReplacedAsWriter)

// VouchForMarks works until ctx ends, or a mark shows that the catalog goes on in another store than this node's.
// Run does this too. A process that is never the writer calls only this.
func (w *Writer) VouchForMarks(ctx context.Context) error {
	for warned := false; ; {
		mark, err := w.Registry.Catalog().NextHeldMark(ctx)
		if err != nil {
			return nil
		}
		err = w.checkPrevious(ctx, w.generation, mark)
		switch {
		case err == nil:
			w.Registry.Catalog().Vouch(mark)
		case w.IsFinal(err):
			return err
		case ctx.Err() == nil:
			if !warned {
				w.Log.Warn("this node confirms nothing until it can read the store's catalog", "error", err)
			}
			wait.Sleep(ctx, retryEvery)
		}
		warned = err != nil
	}
}

// raiseMark gives the registry t.mark, which ends at claim.
func (t *term) raiseMark(ctx context.Context, claim kv.Claim) error {
	c := t.Registry.Catalog().InEraOf(claim)
	if !t.SharesStore {
		return c.RaiseMark(ctx, t.mark)
	}
	err := c.RaiseMarkFrom(ctx, t.raised, t.mark)
	if errors.Is(err, kv.ErrMarkMoved) {
		return errReplacedAsWriter // The next term checks the store again.
	}
	if err == nil {
		t.raised = t.mark
		c.Vouch(t.mark)
	}
	return err
}

// sharedTenure is the latest tenure for which a node of a cluster has done steps 1 and 2.
type sharedTenure struct {
	mu     sync.Mutex
	object store.Object
}

// takeSharedTenure does steps 1 and 2, unless this process still has its tenure. It returns the zero Object if it needs none.
//
// Preconditions: a check has passed, so that a node which is plainly behind ends nobody's tenure.
func (w *Writer) takeSharedTenure(ctx context.Context) (store.Object, error) {
	if !w.SharesStore {
		return store.Object{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	t := &w.sharedTenure
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.object != (store.Object{}) {
		if err := w.checkSharedTenure(ctx, t.object); err != errTenureOver {
			return t.object, err
		}
	}
	// The number is below every era, and the object is empty. So it gives no claim away, and no put of it can meet other bytes.
	own := store.Object{Kind: kindTenure, Number: numberOf(w.generation, rand.Uint64N(tenureGap))}
	if err := store.PutObject(ctx, w.Store, own, nil); err != nil {
		return store.Object{}, fmt.Errorf("take a tenure of the store: %w", err)
	}
	objects, err := w.Store.Objects(ctx)
	if err != nil {
		return store.Object{}, err
	}
	for _, o := range objects {
		if o.Kind != kindTenure || o == own || generationOf(o) > w.generation {
			continue
		}
		if err := store.DeleteObject(ctx, w.Store, o); err != nil {
			return store.Object{}, fmt.Errorf("end an earlier tenure of the store: %w", err)
		}
	}
	if err := w.checkSoon(ctx); err != nil {
		return store.Object{}, err
	}
	w.eras.doubts.Add(1)
	t.object = own
	return own, nil
}

// checkSharedTenure returns errTenureOver if a tenure is gone. If it returns nil, the next will find all that was put before the call.
func (w *Writer) checkSharedTenure(ctx context.Context, tenure store.Object) error {
	if !w.SharesStore {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	found, err := store.HasObject(ctx, w.Store, tenure)
	if err != nil {
		return fmt.Errorf("look for this node's tenure: %w", err)
	}
	if !found {
		return errTenureOver
	}
	return nil
}

// checkTenureInEraOf repeats step 4 if another node has moved the claims into a new era.
func (t *term) checkTenureInEraOf(ctx context.Context, claim kv.Claim) error {
	era := claim.Number / tenureGap
	if era == t.heldInEra {
		return nil
	}
	err := t.checkNotOusted(ctx)
	if err == nil {
		t.heldInEra = era
	}
	return err
}
