package enroll

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
)

// NEW-390.
func TestAnEmptyServerAtAListedAddressLeavesAMarkThatNodesSee(t *testing.T) {
	member := registrytest.Start(t)
	for _, s := range []actor.StoreServer{
		{Name: "b1", Addr: "one:1"}, {Name: "b2", Addr: "two:1"}, {Name: "b3", Addr: "three:1"},
		{Name: "a1", Addr: "one:1"}, {Name: "c2", Addr: "two:1"},
	} {
		if err := Store(t.Context(), s, t.TempDir(), []string{member.Addr()}, member.Keys, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
	}
	servers, err := member.Connect(t).Stores(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var filling []string
	for _, s := range servers {
		if s.Filling != "" {
			filling = append(filling, s.Name)
		}
	}
	if want := []string{"a1", "b2"}; !slices.Equal(filling, want) {
		t.Errorf("%q are filling, and not %q", filling, want)
	}
}
