package repair

import (
	"errors"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// One server has come back with the folder of another cluster, which had the same secret.
func TestTheObjectsOfTwoClustersAreNeitherListedNorMixed(t *testing.T) {
	p, stranger := newOneSpare(t)
	ours := store.Object{Kind: store.KindKey, Number: 1}.ID()
	theirs := store.Object{Kind: store.KindKey, Number: 2}.ID()
	p.id = ours
	p.putVersion(100, p.staying...)
	p.id = theirs
	p.putVersion(100, stranger)

	ctx, st := t.Context(), p.cluster.Store("")
	if _, err := st.Objects(ctx); !errors.Is(err, store.ErrTwoClusters) || !strings.Contains(err.Error(), "another on "+stranger.Name) {
		t.Errorf("the listing gave %v", err)
	}
	r := p.repairer(st)
	r.view.Store(survey(ctx, st.Servers()))
	r.Nodes = func() []string { return nil }
	r.scrubbing = newPace(1 << 30)
	r.review(ctx, r.view.Load(), seaweed.CatalogVolume, &allowance{applies: func() bool { return false }})
	r.scrubObjects(ctx)
	if !stranger.Has(theirs) {
		t.Error("repair has removed the other cluster's key")
	}
	for _, s := range p.staying {
		if s.Has(theirs) {
			t.Errorf("repair has copied the other cluster's key to %s", s.Name)
		}
	}
}
