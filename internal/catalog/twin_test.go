package catalog

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

var (
	twinSeeds = flag.Int("seeds", 3, "how many seeds the test against the twin tries")
	twinSteps = flag.Int("steps", 400, "how many changes it makes with each")
)

// version is the registry's contents after one change, which happened after revision earliest and no later than latest.
type version struct {
	earliest, latest int64
	keys             keys
}

// twin changes a registry at random, one transaction at a time, and keeps a full dump after each.
type twin struct {
	*rig
	history  []version
	reported int64 // the highest revision for which AwaitCatalog has returned

	mu     sync.Mutex
	random *rand.Rand
}

func (w *twin) pick(n int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.random.IntN(n)
}

func (w *twin) change() {
	before := w.state().Revision
	id := actor.ID(fmt.Sprint("a", w.pick(20)))
	rec, _, err := w.reg.Actors().Get(w.ctx, id)
	switch choice := w.pick(10); {
	case actor.CodeOf(err) == actor.NotFound:
		_, _, err = w.reg.Actors().Create(w.ctx, id, "shell")
	case choice == 0:
		_, err = w.reg.Actors().Delete(w.ctx, id)
	case choice == 1:
		err = w.reg.Timers().Set(w.ctx, rec, actor.Timer{Name: "t", At: time.Unix(int64(w.pick(1000)), 0)})
	case !rec.Held():
		_, _, err = w.reg.Steps().Apply(w.ctx, ownership.Activate(rec, ann))
	case choice == 2:
		_, _, err = w.reg.Steps().Apply(w.ctx, ownership.Abandon(rec))
	case choice <= 4:
		head := actor.Head{Epoch: rec.Epoch}
		_, _, err = w.reg.Steps().Apply(w.ctx, ownership.CommitAndRelease(rec, ownership.Checkpoint{Head: head, Seq: rec.Seq}))
	default:
		_, _, err = w.reg.Steps().Apply(w.ctx, ownership.Deliver(rec, actor.Entry{Seq: rec.Seq + 1, Epoch: rec.Epoch}))
	}
	Must(w, err)
	w.history = append(w.history, version{before, w.state().Revision, w.dump()})
}

// compare checks that the catalog has all that was reported, and is exactly the registry at the revision that it names.
func (w *twin) compare() {
	mark := w.state().Reached
	found, got := w.stored()
	possibleAt := func(revision int64) bool {
		for i, v := range w.history {
			notYet := revision <= v.earliest
			over := i+1 < len(w.history) && revision >= w.history[i+1].latest
			if !notYet && !over && maps.Equal(v.keys, got) {
				return true
			}
		}
		return false
	}
	if !possibleAt(found.Revision) {
		w.Fatalf("the catalog is not the registry of revision %d", found.Revision)
	}
	if promised := max(w.reported, mark); found.Revision < promised && !possibleAt(promised) {
		w.Fatalf("the catalog ends at revision %d, and lacks changes up to %d", found.Revision, promised)
	}
	Must(w, w.Check(w.ctx, w.reg))
}

// flaky fails some of the store's calls before they happen, and some after. It stalls a few until another writer has taken over.
func (w *twin) flaky(store.Object, bool) error {
	switch n := w.pick(200); {
	case n < 8:
		return errRefused
	case n == 8:
		time.Sleep(slowPut + 2*busyTakeover)
	}
	return nil
}

func TestTheCatalogEqualsAFullDump(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*twinSeeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := &twin{rig: newRig(t), random: rand.New(rand.NewPCG(seed, 0))}
			_, err := w.reg.Nodes().Join(w.ctx, actor.Node{Holder: ann}, time.Minute)
			Must(t, err)
			w.history = []version{{keys: w.dump()}}
			var nodes, all []*node
			start := func() {
				n := w.start(fmt.Sprint("node-", len(all)))
				n.store.setFault(w.flaky)
				nodes = append(nodes, n)
				all = append(all, n)
			}
			start()
			start()
			w.await()

			for range *twinSteps {
				w.change()
				switch n := w.pick(100); {
				case n < 30:
					// The caller is on a node, as all are, so that the node knows that someone waits.
					revision := w.history[len(w.history)-1].latest
					Must(t, nodes[w.pick(len(nodes))].Registry.AwaitCatalog(w.ctx, revision, false))
					w.reported = revision
					w.compare()
				case n < 40:
					w.compare()
				case n < 43:
					i := w.pick(len(nodes))
					if n == 40 {
						Must(t, nodes[i].stop())
					}
					nodes[i].kill()
					nodes = slices.Delete(nodes, i, i+1)
					start()
				case n < 45:
					// A second writer appears while the first is still at work.
					_, err := w.reg.Catalog().TakeOver(w.ctx, "", w.state())
					Must(t, err)
				}
			}

			var segments, snapshots, failures, takeovers int64
			for _, n := range all {
				segments += n.Stats.Segments.Load()
				snapshots += n.Stats.Snapshots.Load()
				failures += n.Stats.Failures.Load()
				takeovers += n.Stats.Takeovers.Load()
			}
			t.Logf("%d segments, %d snapshots, %d failed puts, %d takeovers", segments, snapshots, failures, takeovers)
			if failures == 0 || takeovers < 2 {
				t.Error("the run met too few faults to show anything")
			}
		})
	}
}
