package catalog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// sharer returns a node that shares its store. It has passed its first check, and does not run yet.
func (r *rig) sharer(name string) *node {
	w, st := r.idleWriter()
	w.Node = name
	w.SharesStore = true
	w.Registry.Catalog().HoldMarks()
	return &node{Writer: w, store: st, done: make(chan struct{})}
}

// keepInTouch has an idle writer call its registry, as a node does for its lease. After a silence it would check the store again.
func (r *rig) keepInTouch(w *Writer) {
	ctx, cancel := context.WithCancel(r.ctx)
	var calling sync.WaitGroup
	calling.Go(func() {
		for wait.Sleep(ctx, 200*time.Millisecond) == nil {
			_, _ = w.Registry.Catalog().State(ctx) // Only the answer's coming matters.
		}
	})
	r.Cleanup(func() {
		cancel()
		calling.Wait()
	})
}

// copyCluster returns a rig on the same store, whose registry is a copy.
func (r *rig) copyCluster() *rig {
	dir := r.TempDir()
	r.server.Restart(r.T, func(from string) { Must(r, os.CopyFS(dir, os.DirFS(from))) })
	member, err := server.Start(r.ctx, server.Config{Dir: dir, Keys: r.server.Keys})
	Must(r, err)
	r.Cleanup(func() { _ = member.Close() })
	copied := &rig{T: r.T, Catalog: r.Catalog, ctx: r.ctx, server: registrytest.Server{Member: member, Keys: r.server.Keys}}
	copied.reg = copied.server.Connect(r)
	return copied
}

// The store is full, so it is copied to a larger disk, and one node starts on the copy while the other still runs.
func TestANodeConfirmsNothingByTheSegmentsOfAnotherStore(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	original := r.sharer("original")
	original.store.setFault(func(store.Object, bool) error { return errRefused })
	elsewhere := &rig{T: t, Catalog: r.copyStore(), ctx: r.ctx, server: r.server, reg: r.reg}
	r.run(elsewhere.sharer("moved"))
	r.change("in the copy")
	r.await()

	r.run(original)
	r.change("whose packs would be in the original")
	if confirms(r.ctx, original, r.state().Revision) {
		t.Fatal("a node has confirmed a change that its own store knows nothing of")
	}
	wantError(t, "the node on the original", whyStopped(original.Writer, original.stop()), ErrStoreBehind)
}

// Two writers, on two copies of the store, have gone on from one mark. One took over while the other was slow.
func TestTheMarkDoesNotGoFromOneStoreToTheOther(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	elsewhere := &rig{T: t, Catalog: r.copyStore(), ctx: r.ctx, server: r.server, reg: r.reg}
	mark := r.state().Mark
	slow := &term{Writer: elsewhere.sharer("slow").Writer, mark: mark, raised: mark}
	next := &term{Writer: r.sharer("next").Writer, mark: mark, raised: mark}
	serve := func(writer *term) (err error) {
		writer.held, err = writer.takeSharedTenure(r.ctx)
		Must(t, err)
		claim, err := r.reg.Catalog().ClaimNumber(r.ctx)
		Must(t, err)
		writer.unlogged = true
		return writer.serve(r.ctx, claim)
	}
	var err error
	next.held, err = next.takeSharedTenure(r.ctx)
	Must(t, err)
	Must(t, serve(slow))
	wantError(t, "the second segment", serve(next), errReplacedAsWriter)
	Must(t, elsewhere.Check(r.ctx, r.reg))
}

// Both writers pass their checks before either puts a segment, as when the two clusters start together.
func TestOfAClusterAndItsCopyOnlyOneConfirmsAnything(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	copied := r.copyCluster()
	first, second := r.sharer("node"), copied.sharer("node")
	thaw := r.freezeIn(first.store, kindSegment, func() {
		r.run(first)
		r.change("first")
		if confirms(r.ctx, first, r.state().Revision) {
			t.Error("both clusters have confirmed a change")
		}
	})
	r.run(second)
	copied.change("second")
	copied.await()
	thaw()
	wantError(t, "the cluster that was late", whyStopped(first.Writer, first.stop()), ErrBehind)
	copied.change("third")
	copied.await()
	copied.isCurrent()
}

// Nodes of one cluster take the tenure from each other, and go on.
func TestTheNodesOfOneClusterTakeTurnsAtTheTenure(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	nodes := []*node{r.sharer("one"), r.sharer("two")}
	for _, n := range nodes {
		r.run(n)
	}
	for i, key := range []string{"a", "b", "c", "d"} {
		refused := nodes[i%2]
		refused.store.setFault(func(store.Object, bool) error { return errRefused })
		r.change(key)
		for _, n := range nodes {
			if !confirms(r.ctx, n, r.state().Revision) {
				t.Fatalf("%s has stopped: %v", n.Node, n.stop())
			}
		}
		refused.store.heal()
		r.isCurrent()
	}
}

// The store is copied. A node then commits a checkpoint to the original, and dies before any segment has that.
func TestANodeOnACopyConfirmsNoCheckpointThatTheCopyLacks(t *testing.T) {
	r := newRig(t)
	dying, rec := r.holdActor()
	elsewhere := &rig{T: t, Catalog: r.copyStore(), ctx: r.ctx, server: r.server, reg: r.reg}
	head := actor.Head{Epoch: rec.Epoch, Root: actor.Root{Pack: actor.PackID{Owner: rec.UID, Fence: rec.Fence, N: 1}}}
	Must(t, r.Store.Put(r.ctx, head.Root.Pack, []byte("the checkpoint")))
	rec, _, err := dying.Steps().Apply(r.ctx, ownership.CommitAndRelease(rec, ownership.Checkpoint{Head: head, Seq: rec.Seq}))
	Must(t, err)

	if errors.Is(elsewhere.Check(r.ctx, r.reg), ErrStoreBehind) {
		return
	}
	moved := elsewhere.sharer("moved")
	r.run(moved)
	if confirms(r.ctx, moved, rec.Revision) {
		t.Errorf("a node has confirmed a checkpoint whose pack is only in the original, of which a check now says: %v", r.Check(r.ctx, r.reg))
	}
}

// The first cluster is frozen in one of a snapshot's puts, while its copy confirms a change.
func TestALateSnapshotOfAClusterHidesNothingThatItsCopyConfirmed(t *testing.T) {
	for name, kind := range map[string]store.Kind{"begun after the tenure": kindPart, "begun within the tenure": kindSnapshot} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.fill(1)
			copied := r.copyCluster()
			first, second := r.sharer("node"), copied.sharer("node")
			first.checkTimeout = time.Second // Its cluster has no writer to wait for.
			Must(t, (&term{Writer: first.Writer}).checkAgain(r.ctx, 0))
			if kind == kindPart {
				// The copy has ended the first writer's tenure, and has yet to put a segment. So the check before a snapshot passes.
				Must(t, (&term{Writer: second.Writer}).checkAgain(r.ctx, 0))
			} else {
				// The copy has lost a race for the tenure, but has entered a later era. So no claim of the snapshot's shows it to be old.
				Must(t, second.checkSoon(r.ctx))
				_, err := second.enterEra(r.ctx)
				Must(t, err)
			}
			for i := range 30 { // The snapshot ends at a later revision than the copy's segment, so a reader skips that segment.
				r.change(fmt.Sprint("never confirmed ", i))
			}
			Must(t, first.checkSoon(r.ctx))
			thaw := r.freezeIn(first.store, kind, func() {
				if s, err := first.writeSnapshot(r.ctx); err == nil {
					_ = first.prune(r.ctx, s)
				}
			})

			r.run(second)
			copied.change("confirmed")
			copied.await()
			Must(t, second.stop())
			thaw()
			_, rebuilt := copied.stored()
			if rebuilt["c/confirmed"] == "" {
				t.Error("a rebuild would lose a change that was confirmed")
			}
			copied.isCurrent()
		})
	}
}

// A node finishes its snapshot though another of its cluster has taken over, and that one needs no snapshot of its own.
func TestASnapshotOutlastsATakeoverWithinItsCluster(t *testing.T) {
	for name, kind := range map[string]store.Kind{"before its notice": kindNotice, "after its notice": kindSnapshot} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.fill(1)
			first, second := r.sharer("one"), r.sharer("two")
			go func() { _ = first.VouchForMarks(r.ctx) }()
			Must(t, (&term{Writer: first.Writer}).checkAgain(r.ctx, 0))
			var s snapshot
			var err error
			thaw := r.freezeIn(first.store, kind, func() { s, err = first.writeSnapshot(r.ctx) })
			r.run(second)
			r.change("confirmed")
			r.await()
			thaw()
			Must(t, err)
			Must(t, first.prune(r.ctx, s))
			r.isCurrent()
			if put := second.Stats.Snapshots.Load(); put != 0 {
				t.Errorf("the next writer has put %d snapshots", put)
			}
		})
	}
}

// A deposed writer thaws, and moves its registry's claims into the very era that a copy of the cluster has entered.
func TestALateSegmentStaysOutOfTheEraOfTheClustersCopy(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	copied := r.copyCluster()
	deposed, second := r.sharer("deposed"), copied.sharer("node")
	first := &term{Writer: r.sharer("node").Writer, mark: r.state().Mark, raised: r.state().Mark, unlogged: true}
	r.keepInTouch(deposed.Writer)
	r.keepInTouch(first.Writer)
	Must(t, first.checkAgain(r.ctx, 0))
	Must(t, (&term{Writer: second.Writer}).checkAgain(r.ctx, 0))
	for range 3 { // The copy's segment gets a higher number than the late one.
		_, err := copied.reg.Catalog().ClaimNumber(r.ctx)
		Must(t, err)
	}
	r.run(second)
	copied.change("confirmed")
	copied.await()
	Must(t, second.stop())

	_, err := deposed.enterEra(r.ctx)
	Must(t, err)
	for i := 0; r.state().Revision <= copied.state().Revision; i++ {
		r.change(fmt.Sprint("never confirmed ", i))
	}
	claim, err := r.reg.Catalog().ClaimNumber(r.ctx)
	Must(t, err)
	wantError(t, "the late writer", first.serve(r.ctx, claim), errTenureOver)
	if _, rebuilt := copied.stored(); rebuilt["c/confirmed"] == "" {
		t.Error("a rebuild would lose a change that was confirmed")
	}
}
