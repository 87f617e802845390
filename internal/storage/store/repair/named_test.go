package repair_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// hasCopy is Server.Has for a real object, which is not in the form of the tests' own packs.
func hasCopy(t *testing.T, s *Server, id actor.PackID) bool {
	_, err := s.Get(t.Context(), id, 0, -1)
	return err == nil
}

func TestRepairFollowsTheNamedSetAndLeavesItsNameBehind(t *testing.T) {
	r := newRig(t, 7, 0)
	Must(t, r.st.MoveCatalog(t.Context(), Names(r.Servers[:5])))
	segment := store.Object{Kind: store.KindSegment, Number: 1}
	Must(t, store.PutObject(t.Context(), r.st, segment, []byte("changes")))
	Must(t, r.st.MoveCatalog(t.Context(), Names(r.Servers[2:])))
	flag := store.ServerSet{}.Next(Names(r.Servers[:5])).Object(store.SetSucceeded).ID()
	flagged := slices.DeleteFunc(slices.Clone(r.Servers), func(s *Server) bool { return !hasCopy(t, s, flag) })

	cfg := r.config(r.Store("")) // This client knows of neither set.
	cfg.Check = pack.Check
	var repairing sync.WaitGroup
	repairing.Go(func() { repair.Run(t.Context(), cfg) })
	t.Cleanup(repairing.Wait)
	Eventually(t, func() error {
		for i, s := range r.Servers {
			if want := i >= 2; hasCopy(t, s, segment.ID()) != want {
				return fmt.Errorf("whether %s has the segment is not %v", s.Name, want)
			}
		}
		return nil
	})
	for _, s := range flagged {
		if !hasCopy(t, s, flag) {
			t.Errorf("%s no longer says that the catalog has moved", s.Name)
		}
	}
}

func TestPacksSpreadOverZonesOnceThoseAreGiven(t *testing.T) {
	r := newRig(t, 6, 20)
	r.DealZones(3)
	r.announce()
	r.run(false)
	Eventually(t, func() error {
		for _, id := range r.live {
			zones := map[string]bool{}
			for _, s := range r.holders(id) {
				zones[s.Zone] = true
			}
			if len(zones) != 3 {
				return fmt.Errorf("%s is in %v", id, zones)
			}
		}
		return nil
	})
}
