package catalog

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestASegmentThatARebuildMissedIsNeverPruned(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	missed := store.Object{Kind: kindSegment, Number: numberOf(1, r.state().Claims+1)}
	cluster := r.reg.Identity()
	rebuild := func() {
		r = emptyRig(t, r.Catalog)
		b := r.rebuilder()
		b.Heard = func() []string { return nil }
		_, err := b.Run(r.ctx)
		Must(t, err)
		r.actors()
	}
	expectKept := func(after string) {
		if _, err := store.ReadObject(r.ctx, r.Store, missed, nil); err != nil {
			t.Fatalf("after %s: %v", after, err)
		}
	}
	rebuild()
	_, err := r.put(r.ctx, missed, header{Cluster: cluster}, nil) // A server that was down brings it back.
	Must(t, err)

	n := r.start("next")
	r.await()
	u := &maintenance{Writer: n.Writer}
	u.Stats.Broken.Store(true)
	Must(t, u.step(r.ctx))
	expectKept("a snapshot")
	Must(t, n.stop())
	rebuild()
	expectKept("a second rebuild")
}
