package storecheck

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

func TestAPackOfAnotherGroupIsOnlyLookedFor(t *testing.T) {
	ctx := t.Context()
	st := must(store.Open(ctx, t.TempDir()))
	pack := func(n byte) actor.PackID { return actor.PackID{Owner: actor.UID{n}, Fence: 1} }
	own, other := pack(1), pack(2)
	must(0, st.Put(ctx, own, []byte("own")))
	must(0, st.Put(ctx, other, []byte("other")))
	s := scoped{st, registry.SharedCheck{Want: 1, Groups: Groups(func(g seaweed.Group) bool { return g == seaweed.GroupOfPack(own) })}}
	read := ""
	note := func(data []byte) error {
		read += string(data)
		return nil
	}
	if must(s.Copies(ctx, own, note)) != 1 || must(s.Copies(ctx, other, note)) != 1 || read != "own" {
		t.Errorf("the check read %q", read)
	}
	if _, err := s.Copies(ctx, pack(3), note); err == nil {
		t.Error("a missing pack passed")
	}
	s.check.Leaving = []actor.StoreServer{{Name: "a"}}
	if _, err := s.Copies(ctx, actor.PackID{N: actor.FirstColdPack}, note); err != nil {
		t.Errorf("a retirement has looked in the cold tier: %v", err)
	}
	s.check.ColdOnServers = true
	if _, err := s.Copies(ctx, actor.PackID{N: actor.FirstColdPack}, note); err == nil {
		t.Error("in a restored cluster, a retirement has passed a missing pack that has a cold name")
	}
}
