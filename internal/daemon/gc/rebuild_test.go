package gc

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
)

// NEW-125.
func TestASaveThatWasUnderWayAtARebuildIsCollected(t *testing.T) {
	w := newWorld(t)
	in := w.wake("a")
	in.upload(10)()
	dump := registrytest.DumpOf(t, w.reg)
	in.upload(10)

	w.reg = dump.Rebuild(t).Connect(t)
	must(w.reg.Delete(w.ctx, "a"))
	w.drain()
	w.scrub()
	w.settles(w.box.Root)
}

// NEW-125. A fork has the packs just before the stranded ones, with the same fence and nonce. Two rebuilds each end a save.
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
		must(w.reg.Join(w.ctx, actor.Node{Holder: ann}, time.Minute))
		in = w.wake("a")
	}
	must(w.reg.Delete(w.ctx, "a"))
	w.drain()
	w.scrub()
	w.settles(w.box.Root, shared)
}
