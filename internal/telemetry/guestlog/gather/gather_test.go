package gather

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

// A rebuild would forget the request that the output tells of, and a repeat would run it again.
func TestNoOutputIsShownBeforeTheCatalogHasItsRecord(t *testing.T) {
	none := func(context.Context, actor.Record) ([]guestlog.Chunk, error) { return nil, nil }
	paid := func(context.Context, actor.Record) ([]guestlog.Chunk, error) {
		return []guestlog.Chunk{{Position: guestlog.Position{Fence: 1}, Text: []byte("paid")}}, nil
	}
	for name, sources := range map[string]Sources{"a crash": {Saved: none, CrashOutput: paid}, "a save": {Saved: paid, CrashOutput: none}} {
		rec := actor.Record{UID: actor.UID{1}, Fence: 2, Head: actor.Head{Epoch: 1}, Revision: 7}
		mark := rec.Revision - 1
		sources.Lookup = func(context.Context, actor.ID) (actor.Record, error) { return rec, nil }
		sources.AwaitRecorded = func(_ context.Context, revision int64) error {
			if revision > mark {
				return errors.New("the store is away")
			}
			return nil
		}
		r := &Reader{Sources: sources}
		if text, err := r.try(t.Context()); err == nil {
			t.Errorf("the output of %s that the catalog lacks is shown: %q", name, text)
		}
		mark++
		if text, err := r.try(t.Context()); err != nil || string(text) != "paid" {
			t.Errorf("once the catalog has %s, its output is %q, %v", name, text, err)
		}
	}
}

func TestOutputThatIsWithheldSaysWhy(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	tries := 0
	r := &Reader{Sources: Sources{
		Lookup: func(context.Context, actor.ID) (actor.Record, error) {
			return actor.Record{Holder: actor.Holder{Node: "ann"}}, nil
		},
		Live: func(context.Context, actor.Record, guestlog.Position) ([]guestlog.Chunk, error) {
			tries++
			if tries == 1 {
				return nil, errors.New("it waits for a checkpoint")
			}
			giveUp()
			return nil, ctx.Err()
		},
	}}
	if _, err := r.Next(ctx); err == nil || !strings.Contains(err.Error(), "waits for a checkpoint") {
		t.Errorf("got %v", err)
	}
}
