package registry

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func packs(owner actor.UID, count int) (ids []actor.PackID) {
	for n := range uint32(count) {
		ids = append(ids, actor.PackID{Owner: owner, Fence: 1, N: n})
	}
	return ids
}

// bear gives a held actor a head that names some packs, and makes offspring of it.
func bear(ctx context.Context, r *Registry, rec actor.Record, want actor.ForkTargets, named []actor.PackID) (actor.Record, error) {
	head := actor.Head{Epoch: rec.Epoch, Root: actor.Root{Pack: named[len(named)-1], Length: 1}}
	rec = first(r.Steps().Apply(ctx, ownership.Commit(rec, ownership.Checkpoint{Head: head, Seq: rec.Seq})))
	step, err := r.Forks().PlanFork(ctx, rec, want, func(context.Context, actor.Root) (actor.PackSizes, error) {
		return sized(named...), nil
	})
	if err != nil {
		return rec, err
	}
	return first(r.Steps().Apply(ctx, step)), nil
}

func pinKeys(t *testing.T, r *Registry) (n int) {
	for _, prefix := range []string{schema.LoanPrefix, schema.PinPrefix, schema.HolderPrefix} {
		n += len(first(r.Page(t.Context(), schema.Prefixed(prefix), 1<<20)))
	}
	return n
}

// forkAndUndo is a part of TestCopiesOfTransactionsDoNoHarm.
func forkAndUndo(t *testing.T, r *Registry, rec actor.Record, replay func()) actor.Record {
	ctx, named := t.Context(), packs(rec.UID, 3)
	first(r.Actors().Create(ctx, "taken", "new"))
	for _, want := range []actor.ForkTargets{{Forks: []actor.ID{"free", "taken"}}, {Forks: []actor.ID{"fork"}}, {Snapshot: "snapshot"}} {
		rec = must(bear(ctx, r, rec, want, named))
	}
	must(r.Actors().Delete(ctx, "taken"))
	replay()
	want := actor.ForkTargets{Forks: []actor.ID{"fork", "free", "taken"}, Snapshot: "snapshot"}
	rest := first(r.Forks().MissingForkTargets(ctx, rec.UID, want))
	equal(t, "what was not made", rest, actor.ForkTargets{Forks: []actor.ID{"free", "taken"}})

	must(r.Actors().Delete(ctx, "fork"))
	check(r.Garbage().Unpin(ctx, named[2]))
	equal(t, "the packs that the snapshot leaves free", len(must(r.Garbage().Unpinned(ctx, rec.UID, named))), 0)
	check(r.Templates().Delete(ctx, "snapshot"))
	check(r.Garbage().Unpin(ctx, named[2]))
	equal(t, "the keys of pins", pinKeys(t, r), 0)

	rec = must(bear(ctx, r, rec, actor.ForkTargets{Forks: []actor.ID{"fork"}}, named)) // the same checkpoint is pinned again
	replay()
	must(r.Actors().Delete(ctx, "fork"))
	check(r.Garbage().Unpin(ctx, named[2]))
	return rec
}

// A step that etcd refused would crash the source, and a pin that it would not remove would stay for good.
func TestTheLargestPinCanBeMadeRestoredAndRemoved(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	var named []actor.PackID
	for i := range maxPinned - 1 { // no two are a run, and their numbers are as long as after a rebuild
		owner := i % (maxPinnedOwners - 1)
		named = append(named, actor.PackID{Owner: actor.UID{byte(owner), byte(owner >> 8), 1}, Fence: actor.Fence(1<<51 + i), N: 1000})
	}
	named = append(named, packs(rec.UID, 1)...)
	var want actor.ForkTargets
	for i := range actor.MaxForks {
		want.Forks = append(want.Forks, actor.ID(fmt.Sprintf("%063d", i)))
	}
	rec, err := bear(ctx, r, rec, want, slices.Concat(packs(actor.UID{9}, 1), named))
	equal(t, "the error for one pack more", actor.CodeOf(err), actor.TooLarge)
	rec = must(bear(ctx, r, rec, want, named))
	equal(t, "what was not made", first(r.Forks().MissingForkTargets(ctx, rec.UID, want)), actor.ForkTargets{})

	r = rebuilt(ctx, t, r)
	equal(t, "the keys of pins", pinKeys(t, r), 1+maxPinnedOwners+actor.MaxForks)
	for _, id := range want.Forks {
		must(r.Actors().Delete(ctx, id))
	}
	check(r.Garbage().Unpin(ctx, rec.Lent))
	equal(t, "the keys of pins", pinKeys(t, r), 0)
}

func TestAPackIsFreeOnlyWhenNoneOfManyPinsKeepsIt(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	rec := activate(t, r, "a", ann)
	all := packs(rec.UID, 3*firstLoans+1)
	for i := range 3 * firstLoans {
		rec = must(bear(ctx, r, rec, actor.ForkTargets{Forks: []actor.ID{actor.ID(fmt.Sprint("f", i))}}, all[i:i+1]))
	}
	equal(t, "the free packs", must(r.Garbage().Unpinned(ctx, rec.UID, all)), all[3*firstLoans:])
}

// The actor has woken from the cold tier and been saved once, so its manifest is in the store and an older pack is not.
func TestACopyOfAPartlyColdActorNeedsTheColdTier(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	for name, isCold := range map[actor.ID]bool{"cold": true, "hot": false} {
		rec := activate(t, r, name, ann)
		named := packs(rec.UID, 2)
		if isCold {
			named[0].N = actor.FirstColdPack
		}
		rec.Cooled.NeedsTier = isCold
		must(bear(ctx, r, rec, actor.ForkTargets{Forks: []actor.ID{name + "-fork"}, Snapshot: string(name)}, named))
		equal(t, "whether the fork needs the tier", first(r.Actors().Get(ctx, name+"-fork")).NeedsColdTier(), isCold)
		clone := first(r.Actors().Create(ctx, name+"-clone", string(name)))
		equal(t, "whether the snapshot's actor needs the tier", clone.NeedsColdTier(), isCold)
	}
}
