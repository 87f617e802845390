package catalog

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// RefuseLiveWriter returns ErrInUse if another process writes the catalog, or is about to. It is for a node that has a registry
// of its own, whose state this is. The node's folder may be a copy of one that still runs, or that starts at the same moment.
//
// Neither of two nodes that start together answers an inquiry. So each puts its own name in it, and only the last to do so goes on.
// This spares a node that runs from being stopped by a copy. Safety rests on tenures, since a frozen node cannot answer.
func (c Catalog) RefuseLiveWriter(ctx context.Context, state kv.CatalogState) error {
	if state.Writer == "" && state.Claim == 0 {
		return nil // The registry has just been founded or rebuilt.
	}
	end, err := FindEnd(ctx, c.Store, c.Key)
	if err != nil {
		return err
	}
	asking := Rebuild{Catalog: c}
	name := []byte(rand.Text())
	err = asking.inquire(ctx, state.Generation, name)
	switch {
	case errors.Is(err, store.ErrTaken):
		return ErrInUse
	case err != nil:
		return ctx.Err() // A node starts even if the store refuses puts. It confirms nothing until it has a tenure.
	}
	if err := wait.Sleep(ctx, InquiryWait); err != nil {
		return err
	}
	if err := asking.checkUnchanged(ctx, end, ErrInUse); err != nil {
		return err
	}
	last, err := store.ReadObject(ctx, c.Store, inquiry(state.Generation), nil)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return err
	}
	if !bytes.Equal(last, name) {
		return ErrInUse
	}
	return store.DeleteObject(ctx, c.Store, inquiry(state.Generation))
}

// RefuseForeignWriter returns ErrInUse if the writer of another registry answers an inquiry within patience. It is for a node
// of a cluster. Other nodes of that cluster may answer too, so it is a check that tells whose answer the store has.
//
// Preconditions: Begin has succeeded, and Run has not been called.
func (w *Writer) RefuseForeignWriter(ctx context.Context, patience time.Duration) error {
	// The inquiry is empty and replaces none, since the nodes of a cluster may all make it at once.
	asking := inquiry(w.generation)
	if _, err := store.ReadObject(ctx, w.Store, asking, nil); err != nil {
		if store.PutObject(ctx, w.Store, asking, nil) != nil {
			return ctx.Err() // A node starts even if the store refuses puts.
		}
	}
	for waited := time.Duration(0); waited < patience; waited += inquiryEvery {
		if err := wait.Sleep(ctx, inquiryEvery); err != nil {
			return err
		}
		err := w.Check(ctx, w.Registry)
		if errors.Is(err, ErrBehind) {
			return ErrInUse
		}
		if err != nil {
			return err
		}
	}
	_ = store.DeleteObject(ctx, w.Store, asking) // If this fails, the next writer answers it.
	return nil
}
