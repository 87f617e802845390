package cooling

import (
	"context"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// forEachTidier is forEachGoal with the default of three days, so the actors of addSleeper are not cold.
func forEachTidier(t *testing.T, test func(*world, *mover)) {
	forEachGoal(t, func(w *world, m *mover) {
		m.After = 72 * time.Hour
		m.Warm = func(context.Context, actor.Record) bool { return false }
		test(w, m)
	})
}

func TestASleeperIsTidiedInTheStoreAndGoesColdLater(t *testing.T) {
	forEachTidier(t, func(w *world, m *mover) {
		w.addSleeper("a")
		before := w.record("a")
		w.pass(m, 1)
		w.settle()
		after := w.record("a")
		if after.Usage.Stored > diskBytes*105/100 || len(w.coldPacks()) > 0 {
			w.Errorf("it took %d bytes, and now takes %d; the bucket has %v", before.Usage.Stored, after.Usage.Stored, w.coldPacks())
		}
		if slept := (actor.Position{Fence: before.Fence - 1}); !slept.StillAsleep(after) || after.Head.Epoch != before.Head.Epoch {
			w.Error("the tidying looks like a wake")
		}
		w.expectNoMoreLooks(m, "a")

		m.After = time.Hour
		w.beginPass()
		w.must(m.look(w.Context()))
		w.settle()
		if stage := w.record("a").Cooling().Stage; stage != m.goal {
			w.Errorf("the cold actor is at stage %d", stage)
		}
	})
}

// expectNoMoreLooks checks that a pass neither asks about an actor, nor writes its record.
func (w *world) expectNoMoreLooks(m *mover, id actor.ID) {
	w.Helper()
	before, warm := w.record(id), m.Warm
	m.Warm = func(context.Context, actor.Record) bool {
		w.Error("the actor's node is asked again")
		return false
	}
	w.pass(m, 0)
	m.Warm = warm
	if w.record(id).Revision != before.Revision {
		w.Error("the record is written again")
	}
}

func TestTidyingWaitsWhileItCouldSlowAWake(t *testing.T) {
	forEachTidier(t, func(w *world, m *mover) {
		w.addSleeper("a")
		expectLeft := func(why string) {
			before := w.record("a")
			w.pass(m, 0)
			if w.record("a").Revision != before.Revision {
				w.Errorf("the record has changed, though %s", why)
			}
		}
		isWarm, isCalm := true, true
		m.Warm = func(context.Context, actor.Record) bool { return isWarm }
		m.Calm = func() bool { return isCalm }
		m.Close = func(_ context.Context, rec actor.Record) (actor.Record, error) {
			w.Error("a node is told to close the actor")
			return rec, nil
		}
		expectLeft("its node has it")
		isWarm, isCalm = false, false
		expectLeft("this node is busy")
		isCalm = true
		w.use("a", actor.PageSize, 50*time.Minute)
		expectLeft("it has slept for under an hour")
		w.use("a", actor.PageSize, 70*time.Minute)
		w.addSleeper("held")
		w.apply(ownership.Activate(w.record("held"), ann))
		w.pass(m, 1)
		w.settle()
	})
}

func TestASleeperWithLittleToGainIsWeighedOnce(t *testing.T) {
	forEachTidier(t, func(w *world, m *mover) {
		w.addSleeper("a")
		w.use("a", diskBytes, 24*time.Hour)
		w.use("a", diskBytes/16, 24*time.Hour)
		root := w.record("a").Head.Root
		w.pass(m, 0)
		w.expectNoMoreLooks(m, "a")
		if w.record("a").Head.Root != root {
			w.Error("the head has moved")
		}
		w.use("a", diskBytes/2, 24*time.Hour)
		w.pass(m, 1)
		w.settle()
	})
}

func TestTidyingCopiesNothingThatAFallbackOrAForkKeeps(t *testing.T) {
	forEachTidier(t, func(w *world, m *mover) {
		w.addSleeper("forked")
		w.fork("forked", "fork")
		w.addSleeper("a")
		w.use("a", diskBytes, 24*time.Hour)
		fallback := actor.Fallback{Head: w.record("a").Head}
		w.use("a", diskBytes/2, 24*time.Hour)
		rec := w.record("a")
		rec.Fallbacks = []actor.Fallback{fallback}
		w.apply(ownership.Step{Record: rec})
		w.pass(m, 0)
		w.settle(fallback.Root)
	})
}

func TestWhateverHappensToAnActorWhileItIsTidiedWins(t *testing.T) {
	forEachTidier(t, func(w *world, m *mover) {
		for _, step := range Steps[:3] {
			w.addSleeper("a")
			for _, happen := range []func(){func() { w.use("a", diskBytes/4, 24*time.Hour) }, func() { w.delete("a") }} {
				happened := false
				m.Passed = at(step, func() {
					happened = true
					happen()
				})
				w.pass(m, 0)
				w.settle()
				if !happened {
					w.Errorf("the tidying never came to %s", step)
				}
			}
		}
	})
}

// A rewrite may store twice what two checkpoints had shared. That happens to a page that they have patched in different ways,
// and, as here, to one that the checkpoint between them lacks.
func TestATidyingThatWouldAddBytesIsGivenUp(t *testing.T) {
	forEachTidier(t, func(w *world, m *mover) {
		w.addSleeper("a")
		w.use("a", diskBytes, 24*time.Hour)
		rec := w.record("a")
		unlike := actor.Fallback{Head: rec.Head}
		rec.Fallbacks = []actor.Fallback{unlike} // The next commit's note then has the collector look at the fallbacks.
		w.apply(ownership.Step{Record: rec})
		w.use("a", diskBytes, 24*time.Hour)
		w.use("a", diskBytes*3/8, 24*time.Hour)
		alike := actor.Fallback{Head: w.record("a").Head}
		w.use("a", actor.PageSize, 24*time.Hour)
		rec = w.record("a")
		rec.Fallbacks = []actor.Fallback{alike, unlike}
		w.apply(ownership.Step{Record: rec})

		isWritten := false
		m.Passed = at(stepWritten, func() { isWritten = true })
		w.pass(m, 0)
		w.settle(alike.Root, unlike.Root)
		w.expectNoMoreLooks(m, "a")
		if !isWritten || w.record("a").Head != rec.Head {
			w.Errorf("new packs were written: %v; the head was %v, and is %v", isWritten, rec.Head, w.record("a").Head)
		}
	})
}
