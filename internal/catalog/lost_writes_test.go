package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// holdActor returns the client of a node that holds an actor, and that actor's record. The catalog has that, and has no writer.
func (r *rig) holdActor() (*registry.Registry, actor.Record) {
	r.fill(1)
	w, _ := r.idleWriter()
	_, err := r.reg.Nodes().Join(r.ctx, actor.Node{Holder: ann}, time.Hour)
	Must(r, err)
	rec, _, err := r.reg.Actors().Get(r.ctx, "early-0")
	Must(r, err)
	rec, _, err = w.Registry.Steps().Apply(r.ctx, ownership.Activate(rec, ann))
	Must(r, err)
	r.record("before the copy")
	return w.Registry, rec
}

func (r *rig) deliver(through *registry.Registry, rec actor.Record) actor.Record {
	rec, _, err := through.Steps().Apply(r.ctx, ownership.Deliver(rec, actor.Entry{Seq: rec.Seq + 1, Epoch: rec.Epoch}))
	Must(r, err)
	return rec
}

// moveOn takes the registry's revision, its log and its mark past any write of the last moments.
func (r *rig) moveOn() {
	for i := range 50 {
		r.change(fmt.Sprint("later-", i))
	}
	r.record("recorded")
}

// A node delivers a request, and is silent from before any segment has that. The registry is put back to just
// before the delivery, and moves on. The node's gate then makes its two calls.
func TestNoAnswerLeavesForADeliveryThatTheRegistryHasLost(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		t.Run(fmt.Sprint("compacted ", compacted), func(t *testing.T) {
			r := newRig(t)
			node, rec := r.holdActor()
			putBack := r.copyRegistry()
			rec = r.deliver(node, rec)
			putBack()
			r.moveOn()
			if compacted {
				r.compact(r.ctx)
			}
			wantError(t, "the wait for the catalog", node.AwaitRecorded(r.ctx, rec.Revision), kv.ErrReplaced)
			wantError(t, "the confirmation", node.Steps().Confirm(r.ctx, rec), kv.ErrReplaced)
		})
	}
}

// The registry only restarts. Its history shows the delivery, though the record has changed since.
func TestANodeGoesOnIfTheRegistryHasKeptItsLastWrite(t *testing.T) {
	r := newRig(t)
	node, rec := r.holdActor()
	rec = r.deliver(node, rec)
	r.server.Restart(t, func(string) {})
	r.deliver(r.reg, rec)
	Must(t, node.Steps().Confirm(r.ctx, rec))
}

// The history is gone, but the member has run all along.
func TestANodeThatWasOnlySilentNeedsNoHistory(t *testing.T) {
	r := newRig(t)
	node, rec := r.holdActor()
	rec = r.deliver(node, rec)
	r.deliver(r.reg, rec)
	r.moveOn()
	r.compact(r.ctx)
	time.Sleep(4 * time.Second) // The client loses touch after 3 s.
	Must(t, node.Steps().Confirm(r.ctx, rec))
}

// The history is gone, and no member has lasted.
func TestANodeGoesOnAfterRestartsThatItHasMissed(t *testing.T) {
	actor.NoteClusterFormat(actor.Format)
	for _, restartsBefore := range []int{0, 1} {
		t.Run(fmt.Sprint(restartsBefore, " restarts before"), func(t *testing.T) {
			r := newRig(t)
			node, rec := r.holdActor()
			for range restartsBefore {
				r.server.Restart(t, func(string) {})
			}
			rec = r.deliver(node, rec)
			r.server.Restart(t, func(string) {})
			r.deliver(r.reg, rec)
			r.moveOn()
			r.compact(r.ctx)
			Must(t, node.Steps().Confirm(r.ctx, rec))
		})
	}
}

// A writer is frozen in a put. The registry is put back to just before that segment's claim, which nothing can show, and goes on.
// On store servers the late put may also replace a segment that has the same number.
func TestALateSegmentOfALostHistoryStaysOutOfTheCatalog(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	putBack := r.copyRegistry()
	frozen, _ := r.idleWriter()
	from := r.state().Logged
	r.idle(50)
	r.change("lost")
	claim, err := r.reg.Catalog().ClaimNumber(r.ctx)
	Must(t, err)
	changes, err := changesUpTo(r.ctx, r.reg, from, claim)
	Must(t, err)
	out := frozen.newOutput()
	Must(t, out.addAll(r.ctx, changes))

	putBack()
	r.record("confirmed")
	late := store.Object{Kind: kindSegment, Number: numberOf(frozen.generation, claim.Number)}
	Must(t, out.flush(r.ctx, late, header{Cluster: r.reg.Identity(), From: from, To: claim.Revision, Claim: claim.ID}))
	r.isCurrent()
}
