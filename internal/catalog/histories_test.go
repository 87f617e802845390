package catalog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// idle does at once what a writer does in as many seconds without a change.
func (r *rig) idle(seconds int) {
	var claiming errgroup.Group
	claiming.SetLimit(50)
	for range seconds {
		claiming.Go(func() error {
			_, err := r.reg.Catalog().ClaimNumber(r.ctx)
			return err
		})
	}
	Must(r, claiming.Wait())
	state := r.state()
	mark := state.Mark
	mark.Reached = state.Revision
	Must(r, r.reg.Catalog().RaiseMark(r.ctx, mark))
}

func (r *rig) damage(o store.Object) {
	Must(r, store.DeleteObject(r.ctx, r.Store, o))
	Must(r, r.Store.Put(r.ctx, o.ID(), []byte("damaged")))
}

// A copy of an idle registry is used for a while, and then the original, whose counters are further on, comes back.
func TestARegistryThatWasIdleIsBehindACopyThatWorked(t *testing.T) {
	for _, withSnapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("snapshot ", withSnapshot), func(t *testing.T) {
			r := newRig(t)
			r.fill(1)
			useCopy := r.copyRegistry()
			r.idle(200)
			Must(t, r.Check(r.ctx, r.reg))
			useOriginal := r.copyRegistry()

			useCopy()
			r.record("confirmed")
			if withSnapshot {
				w, _ := r.idleWriter()
				s, err := w.writeSnapshot(r.ctx)
				Must(t, err)
				Must(t, r.prune(r.ctx, s))
				Must(t, r.Check(r.ctx, r.reg))
			}
			useOriginal()
			wantError(t, "the original", r.Check(r.ctx, r.reg), ErrBehind)
		})
	}
}

// An object that has no news may end anywhere before the mark.
func TestARegistryThatWasIdleAfterItsOwnSnapshotPasses(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	w, _ := r.idleWriter()
	s, err := w.writeSnapshot(r.ctx)
	Must(t, err)
	Must(t, r.prune(r.ctx, s))
	claim, err := r.reg.Catalog().ClaimNumber(r.ctx)
	Must(t, err)
	Must(t, w.newOutput().finish(r.ctx, kindSegment, claim.Number, r.state().Logged, claim))
	r.idle(3)
	Must(t, r.Check(r.ctx, r.reg))
}

// A copy that was interrupted has a file that is cut short, and that may be any of them.
func TestAnOldCopyOfTheStoreIsRefusedThoughItIsDamaged(t *testing.T) {
	r := newRig(t)
	r.fill(3)
	old := &rig{T: t, ctx: r.ctx, Catalog: r.copyStore()}
	r.record("key")
	for _, o := range append(old.objects(kindSnapshot), old.objects(kindSegment)...) {
		old.damage(o)
		wantError(t, "damage to "+describe(o), old.Check(r.ctx, r.reg), ErrStoreBehind)
	}
}

// The writer's next segment must not make the old copy look as if it were up to date.
func TestAStoreThatIsPutBackUnderItsWriterConfirmsNothing(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	n := r.start("node")
	r.await()
	old := len(r.objects(kindSegment))
	r.change("lost")
	r.await()
	for _, o := range r.objects(kindSegment)[old:] {
		Must(t, store.DeleteObject(r.ctx, r.Store, o))
	}
	r.change("later")
	revision := r.state().Revision
	if confirms(r.ctx, n, revision) {
		t.Fatal("a change is confirmed, but no rebuild would find it")
	}
	wantError(t, "the writer", whyStopped(n.Writer, n.stop()), ErrStoreBehind)
	wantError(t, "the node's next start", r.Check(r.ctx, r.reg), ErrStoreBehind)
}

// confirms waits until the mark has reached a revision, or the node has stopped by itself. It reports whether the mark has.
func confirms(ctx context.Context, n *node, revision int64) bool {
	waiting, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		<-n.done
		cancel()
	}()
	return n.Registry.AwaitCatalog(waiting, revision, false) == nil
}

// A new snapshot would make the catalog whole, though the packs of the same time are gone too.
func TestNoSnapshotHidesThatTheStoreWasPutBack(t *testing.T) {
	r := newRig(t)
	r.fill(3)
	w, _ := r.idleWriter()
	segments := r.objects(kindSegment)
	Must(t, store.DeleteObject(r.ctx, r.Store, segments[len(segments)-1]))
	wantError(t, "the writer's maintenance", whyStopped(w, (&maintenance{Writer: w}).step(r.ctx)), ErrStoreBehind)
	wantError(t, "a node's start", r.Check(r.ctx, r.reg), ErrStoreBehind)
}

// Objects that cannot be read make the catalog look broken. Those with numbers that this registry never gave out
// show that the store has another writer, so no snapshot may replace them, or those before them.
func TestAWriterPrunesNothingBesideNumbersThatItNeverClaimed(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	w, _ := r.idleWriter()
	r.idle(3)
	claims := r.state().Claims
	for _, claim := range []uint64{claims, claims + 1000} {
		Must(t, store.PutObject(r.ctx, r.Store, store.Object{Kind: kindSegment, Number: numberOf(w.generation, claim)}, nil))
	}
	before := r.everything()
	wantError(t, "the writer's maintenance", whyStopped(w, (&maintenance{Writer: w}).step(r.ctx)), ErrBehind)
	if after := r.everything(); !slices.Equal(before, after) {
		t.Errorf("the store had %v, and now has %v", before, after)
	}
}

func TestAWriterGoesOnAfterItsLastSegmentHasBeenPruned(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	n := r.start("node")
	r.change("first")
	r.await()
	s, err := n.writeSnapshot(r.ctx)
	Must(t, err)
	Must(t, r.prune(r.ctx, s))
	r.change("second")
	if !confirms(r.ctx, n, r.state().Revision) {
		t.Fatal("the writer has stopped:", n.stop())
	}
	r.isCurrent()
}

// A bucket has no lock, and neither of two nodes that start at the same moment answers the other's inquiry.
func TestOfTwoCopiesThatStartTogetherOneIsRefused(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	state := r.state()
	st := &faultyStore{Scanner: r.Store.(store.Scanner)}
	second := sync.OnceValue(func() error { return r.RefuseLiveWriter(r.ctx, state) })
	calls := 0
	st.setFault(func(_ store.Object, done bool) error {
		calls++
		if done && calls > 2 { // The first has cleared the name of the inquiry, and has put its own.
			_ = second()
		}
		return nil
	})
	wantError(t, "the first", Catalog{Store: st, Key: r.Key}.RefuseLiveWriter(r.ctx, state), ErrInUse)
	Must(t, second())
}

// The inquiry of a start that was killed stands in nobody's way.
func TestAnAbandonedInquiryIsReplaced(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	Must(t, store.PutObject(r.ctx, r.Store, inquiry(1), []byte("abandoned")))
	Must(t, r.RefuseLiveWriter(r.ctx, r.state()))
	Must(t, store.PutObject(r.ctx, r.Store, inquiry(1), []byte("abandoned")))
	_, err := emptyRig(t, r.Catalog).rebuilder().Run(r.ctx)
	Must(t, err)
}

// clone returns a rig with a copy of the registry, beside the same store.
func (r *rig) clone() *rig {
	saved := r.TempDir()
	r.server.Restart(r.T, func(dir string) { Must(r, os.CopyFS(saved, os.DirFS(dir))) })
	second := emptyRig(r.T, r.Catalog)
	second.server.Keys = r.server.Keys
	second.server.Restart(r.T, func(dir string) {
		Must(r, os.RemoveAll(dir))
		Must(r, os.CopyFS(dir, os.DirFS(saved)))
	})
	second.reg = second.server.Connect(r)
	return second
}

// loneNode makes the calls with which a lone node starts on a bucket. Its writer does not run yet.
func (r *rig) loneNode() *node {
	w, st := r.idleWriter()
	w.NeedsTenure = true
	Must(r, w.RefuseLiveWriter(r.ctx, r.state()))
	return &node{Writer: w, store: st, done: make(chan struct{})}
}

// confirmsChange makes a change, and reports whether a node confirms it.
func (r *rig) confirmsChange(n *node, key string) bool {
	r.change(key)
	return confirms(r.ctx, n, r.state().Revision)
}

// A bucket has no lock, and a node that is frozen answers no inquiry. Here the first does not run until the second has started.
func TestACopyAndAFrozenNodeDoNotBothConfirm(t *testing.T) {
	first := newRig(t)
	first.fill(1)
	second := first.clone()
	second.idle(200)
	a, b := first.loneNode(), second.loneNode()
	first.run(a)
	confirms(first.ctx, a, 0)
	second.run(b)
	confirms(second.ctx, b, 0)
	if first.confirmsChange(a, "first") == second.confirmsChange(b, "second") {
		t.Error("both have confirmed a change, or neither has")
	}
}

// The original is frozen in a put, which it finishes after the copy has confirmed a change. Its counters are further on.
func TestAFrozenNodeLeavesNothingInTheCatalogOfItsCopy(t *testing.T) {
	original := newRig(t)
	original.fill(1)
	a := original.loneNode()
	original.run(a)
	if !original.confirmsChange(a, "shared") {
		t.Fatal("the original has stopped:", a.stop())
	}
	Eventually(t, func() error { // On a busy machine, a term that was replaced may still be putting its snapshot.
		if terms := a.Stats.Writing.Load(); terms > 1 {
			return fmt.Errorf("the original has %d terms", terms)
		}
		return nil
	})
	frozen := make(chan struct{})
	putting := make(chan struct{})
	thaw := sync.OnceFunc(func() { close(frozen) })
	defer thaw()
	announce := sync.OnceFunc(func() { close(putting) })
	a.store.setFault(func(o store.Object, _ bool) error {
		if o.Kind == kindSegment {
			announce()
			<-frozen
		}
		return nil
	})
	duplicate := original.clone()
	original.idle(200)
	original.change("unconfirmed")
	revision := original.state().Revision
	<-putting

	b := duplicate.loneNode()
	duplicate.run(b)
	if !duplicate.confirmsChange(b, "confirmed") {
		t.Fatal("the copy has stopped:", b.stop())
	}
	thaw()
	if confirms(original.ctx, a, revision) {
		t.Error("the original has confirmed a change too")
	}
	if !duplicate.confirmsChange(b, "later") {
		t.Fatal("the copy has stopped:", b.stop())
	}
	duplicate.isCurrent()
	Must(t, duplicate.Check(duplicate.ctx, duplicate.reg))
	wantError(t, "the original's next start", original.Check(original.ctx, original.reg), ErrBehind)
}

func TestALoneNodeThatCrashedStartsWhileItsBucketRefusesPuts(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	crashed := r.loneNode()
	r.run(crashed)
	r.await()
	crashed.kill()

	w, st := r.idleWriter()
	w.NeedsTenure = true
	st.setFault(func(store.Object, bool) error { return errRefused })
	Must(t, w.RefuseLiveWriter(r.ctx, r.state()))
	n := &node{Writer: w, store: st, done: make(chan struct{})}
	r.run(n)
	r.change("key")
	wantError(t, "a change while the bucket refuses", w.Registry.AwaitCatalog(r.ctx, 0, true), kv.ErrCatalogStuck)
	st.heal()
	r.await()
	r.isCurrent()
	Eventually(t, func() error {
		tenures := slices.DeleteFunc(r.everything(), func(o store.Object) bool { return o.Kind != kindTenure })
		if oldest := r.objects(kindSnapshot)[0]; len(tenures) != 1 || oldest.Number < tenures[0].Number {
			return fmt.Errorf("the store has the tenures %v, and still has the snapshot %v", tenures, oldest)
		}
		return nil
	})
}

// whyStopped returns why a node stops, given the error of its work. On a slow machine its client may lose touch
// with the registry first. The check that follows then finds the fault, and stops the node by disowning the registry.
func whyStopped(w *Writer, err error) error {
	if err == nil || errors.Is(err, kv.ErrReplaced) {
		return w.Registry.WhyReplaced()
	}
	return err
}
