package catalog

import (
	"errors"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// freezeIn starts some work, and returns once that is about to put an object of a kind. thaw lets it finish.
func (r *rig) freezeIn(st *faultyStore, kind store.Kind, work func()) (thaw func()) {
	putting := make(chan struct{})
	frozen := make(chan struct{})
	announce := sync.OnceFunc(func() { close(putting) })
	st.setFault(func(o store.Object, _ bool) error {
		if o.Kind == kind {
			announce()
			<-frozen
		}
		return nil
	})
	var working sync.WaitGroup
	ended := make(chan struct{})
	working.Go(func() {
		defer close(ended)
		work()
	})
	thaw = sync.OnceFunc(func() {
		close(frozen)
		working.Wait()
	})
	r.Cleanup(thaw)
	select {
	case <-putting:
	case <-ended:
		r.Fatal("nothing of that kind was put")
	}
	return thaw
}

// The lost history has entered an era of its own, and has used more of its numbers than the next history does.
func TestALateInterimSegmentOfALostEraStaysOutOfTheCatalog(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	putBack := r.copyRegistry()
	w, st := r.idleWriter()
	_, err := w.enterEra(r.ctx)
	Must(t, err)
	r.idle(200)
	r.change("lost")
	revision := r.state().Revision
	thaw := r.freezeIn(st, kindInterim, func() {
		if w.putInterim(r.ctx, store.Quorum{}, revision) == nil {
			t.Error("a change of the lost history was confirmed")
		}
	})

	putBack()
	r.record("confirmed")
	thaw()
	r.isCurrent()
	Must(t, r.Check(r.ctx, r.reg))
	if interim := r.state().Interim; interim != (kv.Mark{}) {
		t.Errorf("the lost history has set the interim mark to %+v", interim)
	}
}

// Either the registry is refused, or the snapshot does not arrive.
func TestALateSnapshotOfALostHistoryStaysOutOfTheCatalog(t *testing.T) {
	for name, kind := range map[string]store.Kind{"frozen in the snapshot": kindSnapshot, "frozen in its last part": kindPart} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.fill(1)
			putBack := r.copyRegistry()
			w, st := r.idleWriter()
			r.change("lost")
			thaw := r.freezeIn(st, kind, func() { _, _ = w.writeSnapshot(r.ctx) })

			putBack()
			if err := r.Check(r.ctx, r.reg); errors.Is(err, ErrBehind) {
				return
			}
			r.record("confirmed")
			thaw()
			r.isCurrent()
		})
	}
}

// The node has seen nothing of the lost history, so it goes on. Its own era is earlier than the late segment's.
func TestANodeThatOutlivesALostHistoryEntersANewEra(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	survivor, _ := r.idleWriter()
	_, err := survivor.enterEra(r.ctx)
	Must(t, err)
	putBack := r.copyRegistry()
	w, st := r.idleWriter()
	r.change("lost")
	revision := r.state().Revision
	thaw := r.freezeIn(st, kindInterim, func() { _ = w.putInterim(r.ctx, store.Quorum{}, revision) })

	putBack()
	r.change("confirmed")
	Must(t, survivor.putInterim(r.ctx, store.Quorum{}, r.state().Revision))
	thaw()
	r.isCurrent()
}

// Another node enters an era while this one is the writer.
func TestAWriterFollowsTheClaimsIntoAnotherNodesEra(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	r.start("node")
	r.await()
	before, err := r.reg.Catalog().ClaimNumber(r.ctx)
	Must(t, err)
	other, _ := r.idleWriter()
	entered, err := other.enterEra(r.ctx)
	Must(t, err)
	r.change("later")
	r.await()
	r.isCurrent()
	if mark := r.state().Mark; mark.Claim <= entered.first {
		t.Errorf("the last segment has the claim %d, but the era begins at %d", mark.Claim, entered.first)
	}
	far := kv.Mark{Reached: 1 << 40}
	wantError(t, "a claim of an earlier era", r.reg.Catalog().InEraOf(before).RaiseMark(r.ctx, far), kv.ErrEraOver)
	if r.state().Reached >= far.Reached {
		t.Error("it has raised the mark")
	}
}

// Two store servers are down, so three nodes in turn put interim segments, each in an era of its own.
// Meanwhile a put of the writer's, which goes on from the mark, fails but leaves copies.
func TestASegmentThatIsIgnoredHidesNoOther(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	confirm := func(key string) *Writer {
		w, _ := r.idleWriter()
		r.change(key)
		Must(t, w.putInterim(r.ctx, store.Quorum{}, r.state().Revision))
		return w
	}
	confirm("first")
	w := confirm("second")

	r.change("third")
	mark := r.state().Mark
	claim, err := r.reg.Catalog().ClaimNumber(r.ctx)
	Must(t, err)
	changes, err := changesUpTo(r.ctx, r.reg, mark.Reached, claim)
	Must(t, err)
	Must(t, (&term{Writer: w, mark: mark, changes: changes, failing: true}).putSegment(r.ctx, claim))

	confirm("fourth")
	r.isCurrent()
}
