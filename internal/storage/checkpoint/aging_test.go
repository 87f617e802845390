package checkpoint

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/fetch"
)

// A heavyActor uses single pages all over its memory, so each of its wakes is a large sweep.
type heavyActor struct {
	*rig
	direct *directStore
	rng    *rand.Rand
	memory []byte
	head   actor.Root
}

const heavyPages = fetch.LargeSweep

// withHeavyActor runs a test on fake time, so that no read of a sweep or of compaction is late.
func withHeavyActor(t *testing.T, test func(*heavyActor)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := &heavyActor{rig: newRig(t, 0, 0), rng: newRand(1)}
		a.direct = a.makeLocal()
		a.processors = sweepProcessors
		a.leastHeavy = heavyPages
		a.memory = append(noise(a.rng, heavyPages*15/16), prose(a.rng, heavyPages/16)...)
		im := a.open(alice, actor.Root{})
		a.write(im.Memory, 0, a.memory)
		a.head = a.sleep(im)
		test(a)
	})
}

// wake adds a period that uses 1,000 pages, and changes so many. One change in eight is small enough for a patch.
func (a *heavyActor) wake(changes int) {
	im := a.open(alice, a.head)
	var used []uint32
	for i, n := range a.rng.Perm(heavyPages)[:max(changes, 1000)] {
		used = append(used, uint32(n))
		if i >= changes {
			continue
		}
		page := a.memory[n*pageSize:][:pageSize]
		if i%8 == 0 {
			copy(page, nudged(a.rng, page))
		} else {
			copy(page, noise(a.rng, 1))
		}
		a.write(im.Memory, uint32(n), page)
	}
	slices.Sort(used)
	im.Memory.MarkUsed(used)
	a.head = a.sleep(im)
}

// sweep loads and checks all of memory. It counts the calls that brought it, and the reads that took the long way.
func (a *heavyActor) sweep() (calls int, looseReads, fetched int64) {
	im := a.open(alice, a.head)
	defer im.Close()
	<-im.prefetched
	var mu sync.Mutex
	var got []uint32
	direct := a.direct.reads.Load()
	cost := a.cost(func() {
		a.must(im.Memory.LoadRuns(a.Context(), pageRange(0, heavyPages), func(runs []actor.PageRun) error {
			mu.Lock()
			defer mu.Unlock()
			calls++
			for _, run := range runs {
				if !bytes.Equal(run.Data, a.memory[run.First*pageSize:][:len(run.Data)]) {
					a.Errorf("the run at page %d is wrong", run.First)
				}
				got = append(got, pageRange(run.First, len(run.Data)/pageSize)...)
			}
			return nil
		}))
	})
	slices.Sort(got)
	if !slices.Equal(got, pageRange(0, heavyPages)) {
		a.Errorf("the sweep gave %d pages, and not each of %d once", len(got), heavyPages)
	}
	return calls, cost.StoreReads - (a.direct.reads.Load() - direct), cost.Fetched
}

func TestASweepOfHalfDeadPacksReadsAndPassesManyPagesAtOnce(t *testing.T) {
	withHeavyActor(t, func(a *heavyActor) {
		a.wake(heavyPages * 3 / 5)
		calls, looseReads, _ := a.sweep()
		if calls > heavyPages/16 || looseReads > 100 {
			a.Errorf("%d pages came in %d calls, with %d loose reads", heavyPages, calls, looseReads)
		}
	})
}

func TestTheSweepOfAnOldActorFetchesLittleThatIsDead(t *testing.T) {
	withHeavyActor(t, func(a *heavyActor) {
		for range 120 {
			a.wake(80)
		}
		_, _, fetched := a.sweep()
		share := float64(fetched) / float64(len(a.memory))
		if share > 1.35 {
			a.Errorf("the sweep fetched %.2f times the actor's memory", share)
		}
		a.must(Verify(a.Context(), a.st, testKey, a.head))
	})
}
