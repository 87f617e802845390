package daemon

import (
	"log/slog"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

func TestAServedTimerIsLeftOutHoweverFarItHasBeenPutOff(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	st, err := store.NewFolder(t.TempDir())
	check(err)
	cfg := checkpoint.Config{Store: st, Key: new(checkpoint.Key), Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	engine, err := checkpoint.NewEngine(cfg)
	check(err)
	defer engine.Close()
	rec := actor.Record{UID: actor.UID{1}}
	image, err := engine.Open(t.Context(), rec.UID, actor.Root{})
	check(err)
	defer image.Close()
	later := time.Now().Add(time.Hour)
	served := actor.Timer{Name: "served", At: later, Do: actor.DoCall, Nonce: "a", Failed: 7}
	waiting := actor.Timer{Name: "waiting", At: later, Do: actor.DoCall, Nonce: "b"}
	image.Ledger.Add(actor.Entry{Key: actor.KeyOf(served.CallID()), Seq: 1, Epoch: 1})
	saved, err := image.Cut().Save(t.Context(), 1)
	check(err)
	rec.Head.Root = saved.Root

	left, err := forks{&daemon{engine: engine}}.unserved(t.Context(), rec, []actor.Timer{served, waiting})
	check(err)
	if len(left) != 1 || left[0].Name != waiting.Name {
		t.Errorf("a snapshot would keep %v", left)
	}
}
