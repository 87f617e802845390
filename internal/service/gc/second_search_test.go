package gc

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// oneServerDown cannot say that a pack is missing, since the server that is down might have it.
type oneServerDown struct{ store.Store }

func (s oneServerDown) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	data, err := s.Store.Read(ctx, id, off, n, check)
	if errors.Is(err, store.ErrNotFound) {
		return nil, errors.New("too few store servers")
	}
	return data, err
}

func TestADeletedActorIsCollectedWhileAServerIsDown(t *testing.T) {
	w := newWorld(t)
	in := w.wake("a")
	in.upload(10)()
	in.upload(10)
	must(w.reg.Actors().Delete(w.ctx, in.rec.ID))
	c := &collector{Config: Config{
		Registry: w.reg, Store: oneServerDown{w.store}, Key: testKey, Stats: new(Stats), Log: slog.New(slog.DiscardHandler),
	}}
	check(c.scan(w.ctx, 0, 1))
	check(c.scan(w.ctx, 0, 1))
	if left := c.Stats.Waiting.Load(); left > 0 {
		t.Fatalf("%d notes are left after both searches for orphans", left)
	}
	w.settles(w.box.Root)
}
