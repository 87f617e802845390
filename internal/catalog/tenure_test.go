package catalog

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// The numbers of these objects are random, or hashes. One in 8,192 looks like a claim of the present generation.
func TestATenureCountsOnlyTheCatalogsOwnClaims(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	w := r.loneNode().Writer
	want, err := w.nextTenure(r.ctx)
	Must(t, err)
	for _, kind := range []store.Kind{store.KindKey, store.KindKeyProposal, store.KindBuild, kindClosure} {
		o := store.Object{Kind: kind, Number: numberOf(w.generation, 1<<claimBits-1)}
		Must(t, store.PutObject(r.ctx, r.Store, o, []byte("no claim")))
		if got, err := w.nextTenure(r.ctx); got != want || err != nil {
			t.Fatalf("beside the object %v, the tenure is %v, want %v: %v", o, got, want, err)
		}
	}
}

// A node that had frozen finishes the steps of a tenure whose number another node has had, and lost.
func TestTheLateStepsOfATenureBringNothingBack(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	first, second := r.loneNode().Writer, r.loneNode().Writer
	earlier, err := first.takeTenure(r.ctx)
	Must(t, err)
	later, err := second.takeTenure(r.ctx)
	Must(t, err)

	Must(t, store.PutObject(r.ctx, r.Store, first.tenure.object, []byte("the frozen node's name")))
	wantError(t, "the tenure that had ended", first.checkTenure(r.ctx), ErrInUse)
	Must(t, r.reg.Catalog().SkipClaims(r.ctx, earlier))
	if claims := r.state().Claims; claims < later {
		t.Errorf("the claims have gone back from %d to %d", later, claims)
	}
}
