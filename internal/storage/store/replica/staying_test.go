package replica_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// The store hears of the retirement only after its put has made three copies.
func TestAPutCountsNoCopyOnARetiredServer(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 4)
	st := c.Store("")
	st.SetServers(c.List()[:3])
	st.Staying = func(_ context.Context, takers []actor.StoreServer) (bool, error) {
		st.SetServers(c.List()[1:])
		return !slices.ContainsFunc(takers, func(s actor.StoreServer) bool { return s.Name == c.Servers[0].Name }), nil
	}
	id := NewID()
	Must(t, st.Put(t.Context(), id, Pack(id, 1000)))
	for _, s := range c.Servers[1:] {
		if !s.Has(id) {
			t.Errorf("%s is one of the three servers that stay, and has no copy", s.Name)
		}
	}

	unknown := errors.New("the registry cannot tell")
	st.Staying = func(context.Context, []actor.StoreServer) (bool, error) { return false, unknown }
	if err := st.Put(t.Context(), id, Pack(id, 1000)); !errors.Is(err, unknown) {
		t.Errorf("with no word of its servers, a put gave %v", err)
	}
}
