package replica_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestAListingHasEveryObjectOrFails(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 6)
	st := c.Store("")
	var order []*Server
	for _, next := range st.Servers().Order(seaweed.CatalogGroup) {
		i := slices.IndexFunc(c.Servers, func(s *Server) bool { return s.Name == next.Name })
		order = append(order, c.Servers[i])
	}

	// The first object is put while only the last three servers are listed, as if the others were added later.
	want := []store.Object{{Kind: store.KindSegment, Number: 1}, {Kind: store.KindSegment, Number: 2}}
	early := c.Store("")
	early.SetServers(slices.DeleteFunc(c.List(), func(s actor.StoreServer) bool {
		return s.Name == order[0].Name || s.Name == order[1].Name || s.Name == order[2].Name
	}))
	Must(t, store.PutObject(t.Context(), early, want[0], nil))
	// The second makes a detour round two servers.
	order[0].Kill()
	order[1].Kill()
	Must(t, store.PutObject(t.Context(), st, want[1], nil))
	order[0].Start()
	order[1].Start()

	// Each object is left with one copy that can be reached.
	order[3].Kill()
	order[4].Freeze()
	got, err := c.Store("").Objects(t.Context())
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("with two servers down, listed %v: %v", got, err)
	}
	order[5].Kill()
	got, err = c.Store("").Objects(t.Context())
	if !errors.Is(err, replica.ErrTooFew) {
		t.Errorf("with three servers down, listed %v: %v", got, err)
	}
}
