package catalog

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// commit puts a pack, and commits it as an actor's head.
func (r *rig) commit(through *registry.Registry, rec actor.Record) actor.Record {
	head := actor.Head{Epoch: rec.Epoch, Root: actor.Root{Pack: actor.PackID{Owner: rec.UID, Fence: rec.Fence, N: 1}}}
	Must(r, r.Store.Put(r.ctx, head.Root.Pack, []byte("the checkpoint")))
	rec, _, err := through.Steps().Apply(r.ctx, ownership.CommitAndRelease(rec, ownership.Checkpoint{Head: head, Seq: rec.Seq}))
	Must(r, err)
	return rec
}

// commitTemplate is like commit. It does not wait for the catalog, which has no writer.
func (r *rig) commitTemplate(through *registry.Registry) {
	uid, err := through.Templates().Begin(r.ctx, "late", ann)
	Must(r, err)
	root := actor.Root{Pack: actor.PackID{Owner: uid}}
	Must(r, r.Store.Put(r.ctx, root.Pack, []byte("the files")))
	go func() { _ = through.Templates().Commit(r.ctx, actor.Template{Name: "late", UID: uid, Root: root}, nil) }()
	Eventually(r, func() error {
		if r.dump()["t/late"] == "" {
			return errors.New("the template has not been committed")
		}
		return nil
	})
}

// The copy's catalog never gets the commit, so a rebuild from it is sound, and the original is still accepted.
func TestOnlyTheStoreThatHasASaveGoesOn(t *testing.T) {
	for _, name := range []string{"in a segment", "in a snapshot", "of a lone node", "of a template"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			dying, rec := r.holdActor()
			elsewhere := &rig{T: t, Catalog: r.copyStore(), ctx: r.ctx, server: r.server, reg: r.reg}
			_, before := elsewhere.stored()
			if name == "of a template" {
				r.commitTemplate(dying)
			} else {
				r.commit(dying, rec)
			}
			start := func(on *rig) *node {
				n := on.sharer("node")
				n.StandsAlone = name == "of a lone node"
				n.SharesStore = !n.StandsAlone
				if name == "in a snapshot" {
					n.maxBacklog = 1
				}
				r.run(n)
				return n
			}

			moved := start(elsewhere)
			if confirms(r.ctx, moved, r.state().Revision) {
				t.Fatal("the node on the copy has confirmed the save")
			}
			wantError(t, "the node on the copy", whyStopped(moved.Writer, moved.stop()), ErrStoreBehind)
			if _, after := elsewhere.stored(); !maps.Equal(before, after) {
				t.Error("the copy's catalog has changed")
			}
			original := start(r)
			if !confirms(r.ctx, original, r.state().Revision) {
				t.Fatalf("the node on the original has stopped: %v", original.stop())
			}
			r.isCurrent()
		})
	}
}

// A pack that is lost after the catalog has its commit concerns only its actor. So does one that a slow writer finds collected.
func TestALostPackOfARecordedSaveStopsNoWriter(t *testing.T) {
	r := newRig(t)
	through, rec := r.holdActor()
	slow := r.sharer("slow").newOutput()
	claimed := r.state().Reached
	rec = r.commit(through, rec)
	claim, err := r.reg.Catalog().ClaimNumber(r.ctx)
	Must(t, err)
	changes, err := changesUpTo(r.ctx, r.reg, claimed, claim)
	Must(t, err)
	Must(t, slow.addAll(r.ctx, changes))
	n := r.sharer("node")
	r.run(n)
	r.await()

	_, err = r.Store.Delete(r.ctx, rec.Head.Root.Pack)
	Must(t, err)
	Must(t, slow.findSaves(r.ctx))
	rec, _, err = through.Steps().Apply(r.ctx, ownership.Activate(rec, ann))
	Must(t, err)
	if !confirms(r.ctx, n, rec.Revision) {
		t.Fatalf("the node has stopped: %v", n.stop())
	}
	_, err = n.writeSnapshot(r.ctx)
	Must(t, err)
}

func TestAPackThatVanishesBeforeItsSegmentStopsNoNode(t *testing.T) {
	r := newRig(t)
	through, rec := r.holdActor()
	rec = r.commit(through, rec)
	_, err := r.Store.Delete(r.ctx, rec.Head.Root.Pack)
	Must(t, err)
	n := r.sharer("node")
	r.run(n)
	if !confirms(r.ctx, n, r.state().Revision) {
		err = fmt.Errorf("the node has stopped: %v", n.stop())
	}
	knownbug.Expect(t, "KB-33", err)
}
