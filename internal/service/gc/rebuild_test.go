package gc

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
)

func TestASaveThatWasUnderWayAtARebuildIsCollected(t *testing.T) {
	w := newWorld(t)
	in := w.wake("a")
	in.upload(10)()
	dump := registrytest.DumpOf(t, w.reg)
	in.upload(10)

	w.reg = dump.Rebuild(t).Connect(t)
	must(w.reg.Actors().Delete(w.ctx, "a"))
	w.drain()
	w.scrub()
	w.settles(w.box.Root)
}

// A fork has the packs just before the stranded ones, with the same fence and nonce. Two rebuilds each end a save.
func TestAForkOutlivesTheStrandedPacksOfItsSource(t *testing.T) {
	w := newWorld(t)
	in := w.wake("a")
	in.upload(10)()
	shared := in.rec.Head.Root
	in.apply(ownership.Fork(in.rec, ownership.ForkPlan{
		ForkTargets: actor.ForkTargets{Forks: []actor.ID{"fork"}},
		Root:        shared,
		Packs:       must(checkpoint.Packs(w.ctx, w.store, testKey, shared)),
	}))
	for range 2 {
		in.upload(10)
		w.reg = registrytest.DumpOf(t, w.reg).Rebuild(t).Connect(t)
		must(w.reg.Nodes().Join(w.ctx, actor.Node{Holder: ann}, time.Minute))
		in = w.wake("a")
	}
	must(w.reg.Actors().Delete(w.ctx, "a"))
	w.drain()
	w.scrub()
	w.settles(w.box.Root, shared)
}

// The notes are dropped, as they are once a deletion has missed only one server. The detector must find the rest.
func TestWhatIsDeletedAfterARebuildIsFoundDead(t *testing.T) {
	w := newWorld(t)
	w.wake("old").upload(10)()
	source := w.wake("source")
	source.upload(10)()
	source.apply(ownership.Fork(source.rec, ownership.ForkPlan{
		ForkTargets: actor.ForkTargets{Forks: []actor.ID{"heir"}},
		Root:        source.rec.Head.Root,
		Packs:       must(checkpoint.Packs(w.ctx, w.store, testKey, source.rec.Head.Root)),
	}))
	must(w.reg.Actors().Delete(w.ctx, "source"))
	w.drain()
	dump := registrytest.DumpOf(t, w.reg)
	missed := w.wake("missed")
	missed.upload(10)()

	w.reg = dump.Rebuild(t).Connect(t)
	must(w.reg.Nodes().Join(w.ctx, actor.Node{Holder: ann}, time.Minute))
	in := w.wake("new")
	in.upload(10)()
	check(w.reg.Actors().CreateAll(w.ctx, []actor.ID{"bulk"}, "box"))
	w.wake("bulk").upload(10)()
	in.apply(ownership.Fork(in.rec, ownership.ForkPlan{ForkTargets: actor.ForkTargets{Forks: []actor.ID{"fork"}}}))
	w.wake("fork").upload(10)()
	if dead := w.dead(w.reg); len(dead) > 0 {
		t.Fatal("it condemns", dead)
	}

	for _, id := range []actor.ID{"old", "heir", "new", "bulk", "fork"} {
		must(w.reg.Actors().Delete(w.ctx, id))
	}
	check(w.reg.Templates().Delete(w.ctx, "box"))
	for _, note := range first(w.reg.Garbage().Notes(w.ctx, 0, 1, "", 100)) {
		if note.Unpin != (actor.PackID{}) {
			check(w.reg.Garbage().Unpin(w.ctx, note.Unpin))
		}
		check(w.reg.Garbage().Collected(w.ctx, note))
	}
	w.scrub()
	for id := range w.stored() {
		if id.Owner != missed.rec.UID {
			t.Error("it spares", id)
		}
	}
	if !w.stored()[missed.rec.Head.Root.Pack] {
		t.Error("it has condemned an actor that the catalog missed")
	}
}
