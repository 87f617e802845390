package gc

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
)

// putBack has an actor save twice under a real catalog, and puts the registry back to between the two saves. A node that
// has seen nothing since then abandons the actor there, so a note condemns the packs of the real head. It returns that node's client.
func (w *world) putBack() (thawed *registry.Registry) {
	writer := &catalog.Writer{
		Catalog:  catalog.Catalog{Store: w.store, Key: testKey},
		Registry: w.etcd.Connect(w.T),
		Node:     "writer",
		Log:      slog.New(slog.DiscardHandler),
	}
	check(writer.Begin(w.ctx))
	writing, stop := context.WithCancel(w.ctx)
	var running sync.WaitGroup
	running.Go(func() { _ = writer.Run(writing) })

	in := w.wake("a")
	in.upload(10)()
	check(w.reg.AwaitCatalog(w.ctx, 0, false))
	old := in.rec
	backup := w.TempDir()
	w.etcd.Restart(w.T, func(dir string) { check(os.CopyFS(backup, os.DirFS(dir))) })
	for i := range 50 { // The mark gets well ahead of the old registry's revision.
		check(w.reg.Stores().Put(w.ctx, actor.StoreServer{Name: "any", Retiring: i%2 == 0}))
		must(w.reg.Catalog().ClaimNumber(w.ctx))
	}
	in.upload(10)()
	check(w.reg.AwaitCatalog(w.ctx, 0, false))
	stop()
	running.Wait()

	w.etcd.Restart(w.T, func(dir string) {
		check(os.RemoveAll(dir))
		check(os.CopyFS(dir, os.DirFS(backup)))
	})
	thawed = w.etcd.Connect(w.T)
	first(thawed.Steps().Apply(w.ctx, ownership.Abandon(old)))
	return thawed
}

// The collector's client remembers a mark that is above the revision of every note in the old registry.
func TestANodeThatKnewTheRealRegistryCollectsNothingFromAnOldOne(t *testing.T) {
	w := newWorld(t)
	note := first(w.putBack().Garbage().Notes(w.ctx, 0, 1, "", 1))[0]
	before := w.stored()

	c := &collector{Config: Config{Registry: w.reg, Store: w.store, Stats: new(Stats), Log: slog.New(slog.DiscardHandler)}}
	if err := c.scan(w.ctx, 0, 1); !errors.Is(err, kv.ErrReplaced) {
		t.Errorf("a scan of the old registry's notes ended with %v", err)
	}
	if _, err := c.attempt(w.ctx, note, new(progress)); !errors.Is(err, kv.ErrReplaced) {
		t.Errorf("an attempt at a note that had been read ended with %v", err)
	}
	if after := w.stored(); !maps.Equal(before, after) {
		t.Errorf("the store held %d packs, and now holds %d", len(before), len(after))
	}
}

// The old registry's own word counts for nothing, even if something raises its mark.
func TestADeletionNeedsTheStoresWordThatTheRegistryIsItsPresentOne(t *testing.T) {
	w := newWorld(t)
	thawed := w.putBack()
	w.etcd.StartCatalog(t)
	before := w.stored()
	proof := &Proof{Check: func(ctx context.Context) error {
		return catalog.Catalog{Store: w.store, Key: testKey}.Check(ctx, thawed)
	}}

	c := &collector{Config: Config{Registry: thawed, Store: w.store, Proof: proof, Stats: new(Stats), Log: slog.New(slog.DiscardHandler)}}
	check(c.scan(w.ctx, 0, 1))
	judge := NewDetector(thawed, w.store, testKey)
	judge.Proof = proof
	for id := range before {
		if dead, _ := judge.Dead(w.ctx, id); dead {
			t.Errorf("the scrubber would delete %v", id)
		}
	}
	if after := w.stored(); !maps.Equal(before, after) {
		t.Errorf("the store held %d packs, and now holds %d", len(before), len(after))
	}
}

func TestAProofCoversOnlyWhatTheCatalogHadBeforeIt(t *testing.T) {
	t.Parallel()
	etcd := registrytest.Start(t)
	etcd.StartCatalog(t)
	reg := etcd.Connect(t)
	var verdict error
	proof := &Proof{Check: func(context.Context) error { return verdict }}
	check(awaitFinal(t.Context(), reg, proof, 0))

	verdict = errors.New("the store cannot be read")
	proof.at = time.Now().Add(time.Hour) // The first check stays recent, however slow the machine is.
	check(reg.Stores().Put(t.Context(), actor.StoreServer{Name: "any"}))
	if err := awaitFinal(t.Context(), reg, proof, 0); !errors.Is(err, verdict) {
		t.Errorf("a later revision got %v", err)
	}
}
