package storecheck

import (
	"context"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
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
	s := scoped{st, storelist.SharedCheck{Want: 1, Groups: Groups(func(g seaweed.Group) bool { return g == seaweed.GroupOfPack(own) })}}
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

// The store lacks every cold pack, as if the bucket were away.
func TestARetirementProvesColdActorsWithoutTheBucket(t *testing.T) {
	ctx := t.Context()
	reg := registrytest.Start(t).Connect(t)
	st := must(store.Open(ctx, t.TempDir()))
	ann := actor.Holder{Node: "ann", Boot: 1}
	must(reg.Nodes().Join(ctx, actor.Node{Holder: ann}, time.Minute))
	must(0, reg.Templates().Commit(ctx, actor.Template{Name: "box", UID: must(reg.Templates().Begin(ctx, "box", ann))}, nil))
	rec := first(reg.Actors().Create(ctx, "cold", "box"))
	rec.Epoch, rec.Fence = 1, 3
	rec.Head = actor.Head{Epoch: 1, Root: actor.Root{Pack: actor.PackID{Owner: rec.UID, Fence: 2, N: actor.FirstColdPack}, Length: 100}}
	rec.Cooled = actor.Cooled{Checkpoint: 1, Stage: actor.InBucket}
	rec = first(reg.Steps().Apply(ctx, ownership.Step{Record: rec}))
	hot := actor.PackID{Owner: actor.UID{9}, Fence: 1}
	packsOf := func(context.Context, actor.Root) (actor.PackSizes, error) {
		return actor.PackSizes{hot: 1, rec.Head.Root.Pack: 1}, nil
	}
	first(reg.Steps().Apply(ctx, must(reg.Forks().PlanFork(ctx, rec, actor.ForkTargets{Forks: []actor.ID{"fork"}}, packsOf))))

	problems := func() map[string]string {
		found := map[string]string{}
		leaving := scoped{st, storelist.SharedCheck{Want: 1, Leaving: []actor.StoreServer{{Name: "a"}}}}
		must(0, Run(ctx, reg, leaving, testKey, 1, func(f Finding) {
			if f.Problem != "" {
				found[f.Name] = f.Problem
			}
		}))
		return found
	}
	if problems()["fork"] == "" {
		t.Error("a fork has passed, though a hot pack of its pin is missing")
	}
	must(0, st.Put(ctx, hot, pack.Wrap(hot, []byte("pages"))))
	if found := problems(); len(found) > 0 {
		t.Errorf("the proof has failed: %v", found)
	}
}

func TestACopyWithNoTagIsGoodOnlyIfItsPackMayBeThatOld(t *testing.T) {
	st := must(store.Open(t.Context(), t.TempDir()))
	for nonce, want := range map[actor.Nonce]int{0: 1, 7: 0} {
		id := actor.PackID{Owner: actor.UID{1}, Fence: 1, Nonce: nonce}
		must(0, st.Put(t.Context(), id, pack.Wrap(id, []byte("pages"))))
		if got := must(newChecker(nil, st, testKey, 1).goodCopies(t.Context(), id)); got != want {
			t.Errorf("pack %s has %d good copies, want %d", id, got, want)
		}
	}
}
