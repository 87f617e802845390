package gc

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// failingReads still deletes.
type failingReads struct{ store.Store }

func (failingReads) Read(context.Context, actor.PackID, int, int, func([]byte) error) ([]byte, error) {
	return nil, errors.New("too few store servers")
}

// The note goes from one collector to the next, as it does when nodes leave.
func TestAManifestThatCannotBeReadCostsNoLivePackAndLeaksNone(t *testing.T) {
	w := newWorld(t)
	in := w.wake("a")
	in.upload(10)()
	in.upload(10)
	must(w.reg.Actors().Delete(w.ctx, in.rec.ID))
	collect := func(st store.Store) (deleted, waiting int64) {
		c := &collector{Config: Config{Registry: w.reg, Store: st, Key: testKey, Stats: new(Stats), Log: slog.New(slog.DiscardHandler)}}
		check(c.scan(w.ctx, 0, 1))
		check(c.scan(w.ctx, 0, 1))
		return c.Stats.Packs.Load(), c.Stats.Waiting.Load()
	}
	if deleted, waiting := collect(failingReads{w.store}); deleted != 0 || waiting != 1 {
		t.Fatalf("without the manifest, %d packs were deleted, and %d notes wait", deleted, waiting)
	}
	if deleted, waiting := collect(w.store); deleted == 0 || waiting != 0 {
		t.Fatalf("with the manifest, %d packs were deleted, and %d notes wait", deleted, waiting)
	}
	w.settles(w.box.Root)
}
