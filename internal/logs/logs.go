// Package logs gathers an actor's output from the three places that may have it,
// without waking it: its running guest, its head, and the registry's note of its last crash.
package logs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/output"
)

const retryEvery = 100 * time.Millisecond

// Sources is where output is found.
type Sources struct {
	Lookup func(context.Context, actor.ID) (actor.Record, error)
	// Live asks the holder. What it returns has passed the gate.
	Live      func(context.Context, actor.Record, output.Position) ([]output.Chunk, error)
	Saved     func(context.Context, actor.Record) ([]output.Chunk, error)
	LastWords func(context.Context, actor.Record) ([]output.Chunk, error)
}

// Reader follows one actor, and no later one of the same id.
type Reader struct {
	Sources
	ID actor.ID

	seen actor.Record // whose head and last words have been read
	next output.Position
}

// Next returns what the actor has written since the last call. It tries until ctx ends, or the actor is not found.
func (r *Reader) Next(ctx context.Context) ([]byte, error) {
	for {
		text, err := r.try(ctx)
		if err == nil || actor.CodeOf(err) == actor.NotFound {
			return text, err
		}
		select {
		case <-ctx.Done():
			return nil, actor.Errorf(actor.NotDelivered, "the actor's output could not be read (%v): try again", err)
		case <-time.After(retryEvery):
		}
	}
}

// try asks the holder first, because output only ever moves from there to the other two.
func (r *Reader) try(ctx context.Context) ([]byte, error) {
	rec, err := r.lookup(ctx)
	if err != nil {
		return nil, err
	}
	var live, saved, last []output.Chunk
	if rec.Held() {
		if live, err = r.Live(ctx, rec, r.next); err != nil {
			return nil, fmt.Errorf("ask %s: %w", rec.Holder.Node, err)
		}
		if rec, err = r.lookup(ctx); err != nil {
			return nil, err
		}
	}
	var errs [2]error
	if rec.Head != r.seen.Head {
		saved, errs[0] = r.Saved(ctx, rec)
	}
	if rec.Fence != r.seen.Fence {
		last, errs[1] = r.LastWords(ctx, rec)
	}
	if errors.Is(errs[0], actor.ErrDamaged) { // the collector may only have been quick
		now, err := r.lookup(ctx)
		if err == nil && now.Head == rec.Head && len(live)+len(last) > 0 {
			errs[0] = nil // the rest may say what went wrong
		}
	}
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	// A crash since rec was read would have us skip what lies before its words.
	last = slices.DeleteFunc(last, func(c output.Chunk) bool { return c.Fence >= rec.Fence })
	fresh := output.Last(output.Max, output.Since(r.next, slices.Concat(live, saved, last)))
	if r.seen = rec; len(fresh) > 0 {
		r.next = fresh[len(fresh)-1].End()
	}
	return output.Text(fresh), nil
}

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
