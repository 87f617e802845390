package gc

import (
	"maps"
	"testing"
	"time"
)

// Until the catalog has a commit or a deletion, a rebuilt registry would name the packs that it dropped.
func TestNothingGoesBeforeTheCatalogKnowsWhy(t *testing.T) {
	w := newWorld(t)
	catalog := w.etcd.StartCatalog(t)
	kept := w.wake("kept")
	deleted := w.wake("deleted")
	kept.upload(1100)()
	deleted.upload(1100)()
	check(w.reg.AwaitCatalog(w.ctx, 0, false))

	resume := catalog.Stall()
	kept.upload(1100)()
	must(w.reg.Actors().Delete(w.ctx, deleted.rec.ID))
	before := w.stored()
	w.collectors(w.store)
	judge := NewDetector(w.reg, w.store, testKey)
	for id := range before {
		if dead, _ := judge.Dead(w.ctx, id); dead {
			t.Errorf("the scrubber would delete %v", id)
		}
	}
	time.Sleep(300 * time.Millisecond) // The collectors look every 10 ms.
	if after := w.stored(); !maps.Equal(before, after) {
		t.Fatalf("the store held %d packs, and now holds %d", len(before), len(after))
	}

	resume()
	w.settles(w.box.Root, kept.rec.Head.Root)
}
