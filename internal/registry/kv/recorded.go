package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// recordPatience is how long a change waits for a store that refuses the catalog. It outlasts a change of writer.
const recordPatience = 10 * time.Second

// InterimWriter returns nil once the catalog has every change up to a revision, though perhaps in fewer copies than the mark needs.
type InterimWriter func(ctx context.Context, revision int64) error

// SetInterimWriter gives AwaitRecorded a way to record changes while the store refuses the catalog's segments.
func (c Catalog) SetInterimWriter(w InterimWriter) { c.r.interimWriter.Store(&w) }

// AwaitRecorded is the last step of a change that a client has asked for, such as a creation, a deletion or a
// revocation. It returns nil once the store's catalog has the change, so that the change outlives this registry.
// A revision of 0 means the registry's revision now. That is for a repeated call, which finds its change already made.
//
// If the store keeps refusing, the error is Unconfirmed. The change is in effect all the same, so a revoked token stops working.
// An interim segment is enough for a change, and never for a checkpoint, which must use AwaitCatalog.
func (r *Client) AwaitRecorded(ctx context.Context, revision int64) error {
	if revision == 0 {
		s, err := r.Catalog().State(ctx)
		if err != nil {
			return err
		}
		revision = s.Revision
	}
	err := r.AwaitCatalog(ctx, revision, true)
	if errors.Is(err, ErrCatalogStuck) {
		return r.awaitInterim(ctx, revision, err)
	}
	if err != nil {
		return actor.StoreWait{Err: fmt.Errorf("wait for the store to record the change: %w", err)}
	}
	return nil
}

// awaitInterim tries to have an interim segment put, until that works, the mark reaches revision after all, or its patience ends.
func (r *Client) awaitInterim(ctx context.Context, revision int64, trouble error) error {
	ctx, cancel := context.WithTimeout(ctx, recordPatience)
	defer cancel()
	for ctx.Err() == nil {
		if put := r.interimWriter.Load(); put != nil && (*put)(ctx, revision) == nil {
			return nil
		}
		// The pause between tries is a wait for the mark, so that all the callers share its calls.
		// That wait takes no mark which is kept back for Vouch.
		pause, cancel := context.WithTimeout(ctx, r.holdLimit())
		err := r.AwaitCatalog(pause, revision, false)
		if err == nil || errors.Is(err, ErrReplaced) {
			cancel()
			return err
		}
		<-pause.Done()
		cancel()
	}
	return actor.Errorf(actor.Unconfirmed,
		"the store has not recorded the change, so a loss of the registry would undo it (%v): make the same call again to find out", trouble)
}

// AwaitOutcome returns err, which is the outcome of a client's change, once the client may be told of it.
// NotFound and Conflict may answer a repeat, and so confirm its first try. They wait for the catalog, as a success does.
func (r *Client) AwaitOutcome(ctx context.Context, err error) error {
	if code := actor.CodeOf(err); err != nil && code != actor.NotFound && code != actor.Conflict {
		return err
	}
	return cmp.Or(r.AwaitRecorded(ctx, 0), err)
}

// SeenRevision returns the highest revision that any answer has had. It makes no call.
func (r *Client) SeenRevision() int64 { return r.highestRevision.Load() }

// RefreshMark returns nil once CatalogMark is as high as any other client had seen it before the call.
func (r *Client) RefreshMark(ctx context.Context) error {
	_, err := r.Catalog().State(ctx)
	return err
}
