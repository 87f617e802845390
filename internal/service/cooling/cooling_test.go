package cooling

import (
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/service/gc"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func forEachGoal(t *testing.T, test func(*world, *mover)) {
	t.Parallel()
	for name, goal := range map[string]actor.CoolingStage{"compacted": actor.Compacted, "in the bucket": actor.InBucket} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, goal)
			test(w, w.newMover("ann"))
		})
	}
}

// at returns a Config.Passed that calls fn at one step.
func at(step string, fn func()) func(string) {
	return func(passed string) {
		if passed == step {
			fn()
		}
	}
}

func TestAColdActorIsMovedOnceAndNothingElseOfItChanges(t *testing.T) {
	forEachGoal(t, func(w *world, m *mover) {
		w.addSleeper("a")
		before := w.record("a")
		w.pass(m, 1)
		w.settle()
		after := w.record("a")
		if used := after.Usage; used.Stored > diskBytes*105/100 || (used.Cold == used.Stored) != (m.goal == actor.InBucket) {
			w.Errorf("it took %d bytes, and now takes %d, of which %d are cold", before.Usage.Stored, used.Stored, used.Cold)
		}
		if hot := len(w.packsIn(w.hot)); (hot == 0) != (m.goal == actor.InBucket) {
			w.Errorf("the store has %d packs", hot)
		}
		if slept := (actor.Position{Fence: before.Fence - 1}); !slept.StillAsleep(after) {
			w.Error("the move looks like a wake")
		}
		want := before
		want.Revision, want.CommitRevision = after.Revision, after.Revision
		want.PreviousCheckpoint = before.Head.Epoch
		want.Fence++
		want.Head.Root = after.Head.Root
		want.Cooled = after.Cooled
		want.Usage.Stored, want.Usage.Cold = after.Usage.Stored, after.Usage.Cold
		w.pass(m, 0)
		if got := w.record("a"); !reflect.DeepEqual(got, want) {
			w.Errorf("the record is\n%+v, want\n%+v", got, want)
		}

		w.use("a", diskBytes/4, 24*time.Hour)
		w.pass(m, 1)
		w.delete("a")
		w.settle()
	})
}

func TestAnActorThatIsNotColdIsLeftAlone(t *testing.T) {
	w := newWorld(t, actor.InBucket)
	for _, id := range []actor.ID{"recent", "running", "on-hold"} {
		w.addSleeper(id)
	}
	w.use("recent", actor.PageSize, 30*time.Minute)
	w.apply(ownership.Activate(w.record("running"), ann))
	rec := w.record("on-hold")
	rec.Hold.Until = time.Now().Add(time.Hour).UnixMilli()
	w.apply(ownership.Step{Record: rec})
	w.must(w.reg.Actors().CreateAll(t.Context(), []actor.ID{"never-ran"}, "box"))
	w.pass(w.newMover("ann"), 0)
}

func TestWhateverHappensToAnActorDuringItsMoveWins(t *testing.T) {
	forEachGoal(t, func(w *world, m *mover) {
		for _, step := range Steps[:3] {
			w.addSleeper("a")
			m.Passed = at(step, func() { w.use("a", diskBytes/4, 24*time.Hour) })
			w.pass(m, 0)
			w.settle()
			m.Passed = at(step, func() { w.fork("a", "b") })
			w.pass(m, 0)
			w.settle()
			w.delete("b")
			w.settle()
			m.Passed = at(step, func() { w.delete("a") })
			w.pass(m, 0)
			w.settle()
		}
	})
}

// dieAt has a node begin a pass, and do nothing more after a step of its first move.
func (w *world) dieAt(step string) {
	m := w.newMover("dead")
	m.Passed = at(step, runtime.Goexit)
	w.beginPass()
	var running sync.WaitGroup
	running.Go(func() { w.Errorf("the pass has ended: %v", m.look(w.Context())) })
	running.Wait()
}

func TestAMoveWhoseNodeDiesLeavesNothingBehind(t *testing.T) {
	forEachGoal(t, func(w *world, m *mover) {
		for _, step := range Steps {
			w.addSleeper(actor.ID(step))
			w.dieAt(step)
			if step == stepCommitted {
				w.pass(m, 0)
			} else {
				w.pass(m, 1)
			}
			w.settle()
		}
	})
}

func TestAMoveThatWasGivenUpIsNeverCommitted(t *testing.T) {
	forEachGoal(t, func(w *world, m *mover) {
		w.addSleeper("a")
		stalled := w.newMover("dead")
		stalled.Passed = at(stepWritten, func() {
			w.must(m.giveUpStranded(w.Context()))
			w.settle()
		})
		w.pass(stalled, 0)
		w.settle()
	})
}

func TestTheScrubberSparesThePacksOfAMoveUntilItCannotCommit(t *testing.T) {
	w := newWorld(t, actor.InBucket)
	w.addSleeper("a")
	expectDead := func(want bool) {
		packs := w.coldPacks()
		if len(packs) != 1 {
			t.Fatalf("the bucket has %v", packs)
		}
		for id := range packs {
			if dead, err := gc.NewDetector(w.reg, w.tiered, testKey).Dead(t.Context(), id); dead != want || err != nil {
				t.Errorf("whether %s is dead: %v, %v", id, dead, err)
			}
		}
	}
	m := w.newMover("ann")
	m.Passed = at(stepWritten, func() {
		expectDead(false)
		w.use("a", actor.PageSize, 24*time.Hour)
		expectDead(true)
	})
	w.pass(m, 0)
	w.settle()
	w.pass(w.newMover("ann"), 1)
	expectDead(false)
}

func TestPinnedPacksStayWhereTheyAreUntilTheirLastForkHasGone(t *testing.T) {
	w := newWorld(t, actor.InBucket)
	m := w.newMover("ann")
	w.addSleeper("a")
	w.fork("a", "hot-fork")
	w.pass(m, 0)
	w.use("a", diskBytes/4, 24*time.Hour)
	w.pass(m, 1)
	w.pass(m, 0)
	w.settle()
	if cold := w.record("a").Usage.Cold; cold < diskBytes/4 || cold > diskBytes/3 {
		t.Errorf("%d bytes are cold, want only those written since the fork", cold)
	}
	w.delete("hot-fork")
	w.settle()
	w.pass(m, 1)
	w.settle()
	if hot := w.packsIn(w.hot); len(hot) > 0 {
		t.Errorf("the store still has %v", hot)
	}

	pinned := w.record("a").Head.Root
	w.fork("a", "cold-fork")
	w.use("a", diskBytes/4, 0)
	w.settle()
	w.delete("a")
	w.use("cold-fork", diskBytes/4, 24*time.Hour)
	w.pass(m, 1)
	w.settle(pinned)
	w.delete("cold-fork")
	w.settle()
}

func TestNodesShareOnePass(t *testing.T) {
	w := newWorld(t, actor.Compacted)
	var others []actor.ID
	for i := range 3 * recordsPerPage {
		others = append(others, actor.ID(fmt.Sprintf("b%03d", i)))
	}
	w.must(w.reg.Actors().CreateAll(t.Context(), others, "box"))
	for i := range actorsPerTurn + 1 {
		w.addSleeper(actor.ID(fmt.Sprintf("a%02d", i)))
	}
	w.addSleeper("z")

	// While one node is at its first move, another finishes the pass.
	slow, quick := w.newMover("slow"), w.newMover("quick")
	slow.Passed = at(stepBegun, sync.OnceFunc(func() { w.must(quick.look(t.Context())) }))
	w.must(slow.look(t.Context()))
	w.addSleeper("later")
	w.must(quick.look(t.Context())) // The next pass is not due yet.
	if got := []int64{slow.Stats.Moved.Load(), quick.Stats.Moved.Load()}; !slices.Equal(got, []int64{actorsPerTurn, 2}) {
		t.Errorf("the nodes have moved %v", got)
	}
}

func TestARebuiltRegistryKnowsOfTheTierAndOfAMoveInProgress(t *testing.T) {
	w := newWorld(t, actor.InBucket)
	w.addSleeper("moved")
	w.pass(w.newMover("ann"), 1)
	w.addSleeper("moving")
	w.dieAt(stepWritten)
	place, err := w.reg.ColdPlace(t.Context())
	w.must(err)

	w.reg = registrytest.DumpOf(t, w.reg).Rebuild(t).Connect(t)
	if again, err := w.reg.ColdPlace(t.Context()); again != place {
		t.Fatalf("the tier is at %+v, want %+v: %v", again, place, err)
	}
	w.pass(w.newMover("ann"), 1)
	w.settle()

	// The scrubber spares packs from before a rebuild, but the collector's word still frees them.
	_, err = w.reg.Nodes().Join(t.Context(), actor.Node{Holder: ann}, time.Minute)
	w.must(err)
	w.use("moved", diskBytes, 0)
	w.settle()
	w.delete("moving")
	w.settle()
}

func TestABucketThatHangsHoldsUpNoOtherGarbage(t *testing.T) {
	w := newWorld(t, actor.InBucket)
	w.addSleeper("cold")
	w.pass(w.newMover("ann"), 1)
	w.settle()

	called := make(chan struct{})
	noteCall := sync.OnceFunc(func() { close(called) })
	w.bucket.SetFront(func(rw http.ResponseWriter, r *http.Request, service http.Handler) {
		noteCall()
		storetest.Hangs(rw, r, service)
	})
	stop := sync.OnceFunc(w.collect())
	defer stop()
	w.delete("cold")
	<-called
	w.addSleeper("hot")
	w.delete("hot")
	storetest.Eventually(t, func() error {
		if hot := w.packsIn(w.hot); len(hot) > 0 {
			return fmt.Errorf("the store still has %v", hot)
		}
		return nil
	})
	stop()
	w.bucket.SetFront(nil)
	w.settle()
}

func TestAHomeOfAnOlderReleaseIsAdmittedUnderItsNewNumberOnce(t *testing.T) {
	w := newWorld(t, actor.InBucket)
	w.newMover("ann")
	for _, c := range []struct {
		home, former uint64
		deletes      bool
	}{{1, 0, true}, {2, 1, true}, {2, 1, true}, {3, 1, false}} {
		w.tiered.Home, w.tiered.FormerHome = c.home, c.former
		if deletes, err := w.tiered.MayDelete(w.Context()); deletes != c.deletes || err != nil {
			t.Fatalf("%+v: got %v, %v", c, deletes, err)
		}
	}
}

func TestADamagedFallbackKeepsNoSoundActorHot(t *testing.T) {
	w := newWorld(t, actor.InBucket)
	w.addSleeper("a")
	var fallbacks []actor.Fallback
	for range 2 {
		fallbacks = append(fallbacks, actor.Fallback{Head: w.record("a").Head})
		w.use("a", diskBytes, 24*time.Hour)
	}
	rec := w.record("a")
	rec.Fallbacks = fallbacks
	w.apply(ownership.Step{Record: rec})
	_, err := w.hot.Delete(w.Context(), fallbacks[0].Root.Pack)
	w.must(err)

	w.pass(w.newMover("ann"), 1)
	kept := w.record("a").Fallbacks
	if len(kept) != 1 || kept[0].Epoch != fallbacks[1].Epoch {
		t.Fatalf("the actor had the fallbacks %v, and keeps %v", fallbacks, kept)
	}
	w.settle(kept[0].Root)
	rec = w.record("a")
	var inBucket int64
	bucket, err := w.tiered.Bucket(w.Context())
	w.must(err)
	for id := range w.coldPacks() {
		data, err := bucket.Read(w.Context(), id, 0, -1, nil)
		w.must(err)
		inBucket += int64(len(data))
	}
	if used := rec.UsageReport(); used.ColdFallbacks < diskBytes || used.Cold+used.ColdFallbacks != inBucket {
		t.Errorf("the bucket has %d bytes, and the actor reports %+v", inBucket, used)
	}
}

// What is left of a damaged fallback may be the last copy of what the head has lost.
func TestAnActorWhoseHeadIsDamagedKeepsEveryFallback(t *testing.T) {
	w := newWorld(t, actor.InBucket)
	w.addSleeper("a")
	fallback := actor.Fallback{Head: w.record("a").Head}
	w.use("a", diskBytes, 24*time.Hour)
	rec := w.record("a")
	rec.Fallbacks = []actor.Fallback{fallback}
	rec = w.apply(ownership.Step{Record: rec})
	for _, root := range rec.Roots() {
		_, err := w.hot.Delete(w.Context(), root.Pack)
		w.must(err)
	}

	err := w.newMover("ann").move(w.Context(), rec)
	if kept := w.record("a").Fallbacks; !errors.Is(err, actor.ErrDamaged) || len(kept) != 1 {
		t.Errorf("the move gave %v, and left the fallbacks %v", err, kept)
	}
}
