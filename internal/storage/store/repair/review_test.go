package repair

import (
	"context"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// A review chooses packs by the view that it began with, and mends each by the newest view. If a server is down only
// in the newer one, the repair leaves the pack where it is. The volume's states are then as before, but it must be reviewed again.
func TestABriefOutageDuringAReviewDoesNotStrandAPack(t *testing.T) {
	t.Parallel()
	cluster := storetest.NewCluster(t, 4)
	id := storetest.NewID()
	for _, s := range cluster.Servers {
		storetest.Must(t, s.Put(t.Context(), id, storetest.Pack(id, 1000)))
	}
	cluster.Servers[0].Retiring = true
	st := cluster.Store("")
	cfg := Config{
		Check: storetest.CheckPack,
		Dead:  func(context.Context, actor.PackID) (bool, error) { return false, nil },
		Stats: new(Stats),
		Log:   storetest.Log(t),
		Link:  new(iopriority.Link),
	}
	r := &repairer{Config: cfg, store: st, repairing: newPace(1 << 30)}

	older := survey(t.Context(), st.Servers())
	newer := survey(t.Context(), st.Servers())
	newer.states[cluster.Servers[1].Name] = state{downSince: time.Now()}
	r.view.Store(newer)

	_, inOrder := r.review(t.Context(), older, seaweed.PlaceOf(id).Volume, &allowance{applies: r.Link.InUse})
	if !cluster.Servers[0].Has(id) {
		t.Fatal("the retiring server's copy was removed while another server was down")
	}
	if inOrder {
		t.Error("the volume is said to be in order, with a pack still on a retiring server")
	}
}
