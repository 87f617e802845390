package checkpoint

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/test/knownbug"
)

func TestTheWaitForAColdPackThatIsGoneEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		empty, err := store.NewFolder(t.TempDir())
		storetest.Must(t, err)
		defer empty.Close()
		engine, err := NewEngine(Config{Store: empty, Cold: empty, Key: testKey, Dir: t.TempDir(), Log: storetest.Log(t)})
		storetest.Must(t, err)
		defer engine.Close()
		root := actor.Root{Pack: actor.PackID{Owner: alice, Fence: 1, N: actor.FirstColdPack}, Length: 100}
		copy(root.Sum[:], "TORPORv2") // See pack.CheckRoot.

		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if _, err = engine.Open(ctx, alice, root); err == nil {
			t.Fatal("a checkpoint that is gone has been opened")
		}
		if !errors.Is(err, context.DeadlineExceeded) {
			err = nil
		}
		knownbug.Expect(t, "KD-30", err)
	})
}

func TestAWakeThatWaitsIsToldThatItsColdPackIsGone(t *testing.T) {
	empty, err := store.NewFolder(t.TempDir())
	storetest.Must(t, err)
	defer empty.Close()
	engine, err := NewEngine(Config{Store: empty, Cold: empty, Key: testKey, Dir: t.TempDir(), Log: storetest.Log(t)})
	storetest.Must(t, err)
	defer engine.Close()
	root := actor.Root{Pack: actor.PackID{Owner: alice, Fence: 1, N: actor.FirstColdPack}, Length: 100}
	copy(root.Sum[:], "TORPORv2") // See pack.CheckRoot.

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var setback error
	_ = engine.FetchCold(wait.WithSetbacks(ctx, func(err error) {
		setback = err
		cancel()
	}), alice, root)
	if !errors.Is(setback, actor.ErrColdPackGone) || errors.Is(setback, actor.ErrDamaged) {
		t.Errorf("the wake is told: %v", setback)
	}
}
