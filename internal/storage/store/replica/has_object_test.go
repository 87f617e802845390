package replica_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestALookForAnObjectFindsItOrFails(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 4)
	st := c.Store("")
	var order []*Server
	for _, next := range st.Servers().Order(seaweed.CatalogGroup) {
		order = append(order, c.Servers[slices.IndexFunc(c.Servers, func(s *Server) bool { return s.Name == next.Name })])
	}
	present, absent := store.Object{Kind: store.KindClosure, Number: 1}, store.Object{Kind: store.KindClosure, Number: 2}
	Must(t, store.PutObject(t.Context(), st, present, nil))

	order[0].Kill()
	order[1].Freeze()
	for o, want := range map[store.Object]bool{present: true, absent: false} {
		Eventually(t, func() error { // On a busy machine a third server may seem silent.
			got, err := store.HasObject(t.Context(), st, o)
			if err == nil && got != want {
				t.Errorf("with two servers down, the answer for %v is %v", o, got)
			}
			return err
		})
	}
	order[2].Kill()
	if got, err := store.HasObject(t.Context(), st, present); !got && !errors.Is(err, replica.ErrTooFew) {
		t.Errorf("with every holder down, the object is said not to exist: %v", err)
	}
}
