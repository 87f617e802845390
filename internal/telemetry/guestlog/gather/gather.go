// Package gather gathers an actor's output from the three places that may have it,
// without waking it: its running guest, its newest checkpoint, and the registry's record of its last crash.
package gather

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

const retryEvery = 100 * time.Millisecond

// Sources has the functions that find an actor and its output.
type Sources struct {
	Lookup func(context.Context, actor.ID) (actor.Record, error)
	// Live asks the node that runs the actor. That node returns only output that it may release under promise 3.
	Live func(context.Context, actor.Record, guestlog.Position) ([]guestlog.Chunk, error)
	// Saved reads the output in the actor's newest checkpoint.
	Saved func(context.Context, actor.Record) ([]guestlog.Chunk, error)
	// CrashOutput reads the output that the actor's last crash left in the registry.
	CrashOutput func(context.Context, actor.Record) ([]guestlog.Chunk, error)
	// AwaitRecorded returns nil once the store's catalog has a revision of the registry.
	AwaitRecorded func(ctx context.Context, revision int64) error
}

// Reader follows one actor, and no later one of the same id.
type Reader struct {
	Sources
	ID actor.ID

	// seen is the record whose checkpoint and crash output have been read.
	seen actor.Record
	next guestlog.Position
}

// Next returns what the actor has written since the last call. It tries until ctx ends, or the actor is not found.
func (r *Reader) Next(ctx context.Context) ([]byte, error) {
	var why error
	for {
		text, err := r.try(ctx)
		if err == nil || actor.CodeOf(err) == actor.NotFound {
			return text, err
		}
		if why == nil || ctx.Err() == nil { // A try that ctx has cut short knows less than the one before.
			why = err
		}
		if wait.Sleep(ctx, retryEvery) != nil {
			return nil, actor.Errorf(actor.NotDelivered, "the actor's output could not be read (%v): try again", why)
		}
	}
}

// try makes one attempt. It asks the running guest first, because output only ever moves from there to the other two
// places.
func (r *Reader) try(ctx context.Context) ([]byte, error) {
	rec, err := r.lookup(ctx)
	if err != nil {
		return nil, err
	}
	var live, saved, last []guestlog.Chunk
	if rec.Held() {
		if live, err = r.Live(ctx, rec, r.next); err != nil {
			return nil, fmt.Errorf("ask %s: %w", rec.Holder.Node, err)
		}
		if rec, err = r.lookup(ctx); err != nil {
			return nil, err
		}
	}
	var savedErr, crashErr error
	if rec.Head != r.seen.Head {
		saved, savedErr = r.Saved(ctx, rec)
	}
	if rec.Fence != r.seen.Fence {
		last, crashErr = r.CrashOutput(ctx, rec)
	}
	if errors.Is(savedErr, actor.ErrDamaged) {
		// If the head has moved on, the collector may have deleted the old one, and a retry will succeed.
		// Otherwise the checkpoint really is damaged, and the other output may say what went wrong.
		now, err := r.lookup(ctx)
		if err == nil && now.Head == rec.Head && len(live)+len(last) > 0 {
			savedErr = nil
		}
	}
	if err := errors.Join(savedErr, crashErr); err != nil {
		return nil, err
	}
	// This output has not passed the gate, and may tell of a request whose id a rebuild would forget.
	if len(saved)+len(last) > 0 {
		if err := r.AwaitRecorded(ctx, rec.Revision); err != nil {
			return nil, err
		}
	}
	// Leave out the output of a crash that came after rec was read. It would move r.next past bytes that we have not seen.
	last = slices.DeleteFunc(last, func(c guestlog.Chunk) bool { return c.Fence >= rec.Fence })
	fresh := guestlog.Last(guestlog.Max, guestlog.Since(r.next, slices.Concat(live, saved, last)))
	r.seen = rec
	if len(fresh) > 0 {
		r.next = fresh[len(fresh)-1].End()
	}
	return guestlog.Text(fresh), nil
}

// lookup reads the actor's record, and fails if the id now belongs to another actor.
func (r *Reader) lookup(ctx context.Context) (actor.Record, error) {
	rec, err := r.Lookup(ctx, r.ID)
	if err != nil {
		return rec, err
	}
	if r.seen.UID == (actor.UID{}) {
		r.seen.UID = rec.UID
	} else if rec.UID != r.seen.UID {
		return rec, actor.Errorf(actor.NotFound, "actor %q has been deleted", r.ID)
	}
	return rec, nil
}
