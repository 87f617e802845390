package catalog

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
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

// NEW-40. A copy of an idle registry is used for a while, and then the original, whose counters are further on, comes back.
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

// NEW-40. An object that has no news may end anywhere before the mark.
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

// OPS-2. A copy that was interrupted has a file that is cut short, and that may be any of them.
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

// NEW-41. The writer's next segment must not make the old copy look as if it were up to date.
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
	wantError(t, "the writer", n.stop(), ErrStoreBehind)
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

// NEW-41. A new snapshot would make the catalog whole, though the packs of the same time are gone too.
func TestNoSnapshotHidesThatTheStoreWasPutBack(t *testing.T) {
	r := newRig(t)
	r.fill(3)
	w, _ := r.idleWriter()
	segments := r.objects(kindSegment)
	Must(t, store.DeleteObject(r.ctx, r.Store, segments[len(segments)-1]))
	wantError(t, "the writer's maintenance", (&maintenance{Writer: w}).step(r.ctx), ErrStoreBehind)
	wantError(t, "a node's start", r.Check(r.ctx, r.reg), ErrStoreBehind)
}

// NEW-41.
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

// OPS-5. A bucket has no lock, and neither of two nodes that start at the same moment answers the other's inquiry.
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

// OPS-5. The inquiry of a start that was killed stands in nobody's way.
func TestAnAbandonedInquiryIsReplaced(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	Must(t, store.PutObject(r.ctx, r.Store, inquiry(1), []byte("abandoned")))
	Must(t, r.RefuseLiveWriter(r.ctx, r.state()))
	Must(t, store.PutObject(r.ctx, r.Store, inquiry(1), []byte("abandoned")))
	_, err := emptyRig(t, r.Catalog).rebuilder().Run(r.ctx)
	Must(t, err)
}

// A bucket has no lock, and a node that is frozen answers no inquiry. Here the first does not run until the second has started.
func TestACopyAndAFrozenNodeDoNotBothConfirm(t *testing.T) {
	if knownbug.Open(t, "NEW-42") {
		return
	}
	first := newRig(t)
	first.fill(1)
	saved := t.TempDir()
	first.server.Restart(t, func(dir string) { Must(t, os.CopyFS(saved, os.DirFS(dir))) })
	second := emptyRig(t, first.Catalog)
	second.server.Keys = first.server.Keys
	second.server.Restart(t, func(dir string) {
		Must(t, os.RemoveAll(dir))
		Must(t, os.CopyFS(dir, os.DirFS(saved)))
	})
	second.reg = second.server.Connect(t)
	second.idle(200)
	var writers []*Writer
	for _, r := range []*rig{first, second} {
		w, _ := r.idleWriter()
		if r.RefuseLiveWriter(r.ctx, r.state()) == nil {
			writers = append(writers, w)
		}
	}
	ctx, stop := context.WithCancel(first.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, w := range writers {
		running.Go(func() { _ = w.Run(ctx) })
		_ = w.Registry.AwaitCatalog(ctx, 0, true)
	}
	confirmed := 0
	for i, w := range writers {
		_, err := w.Registry.Agree(ctx, fmt.Sprint("key-", i), "value")
		if err == nil && w.Registry.AwaitCatalog(ctx, 0, true) == nil {
			confirmed++
		}
	}
	if confirmed > 1 {
		t.Error("both have confirmed a change")
	}
}
