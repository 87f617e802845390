package catalog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// copyRegistry copies the registry's disk, and returns the function that puts the copy back.
func (r *rig) copyRegistry() (putBack func()) {
	saved := r.TempDir()
	r.server.Restart(r.T, func(dir string) { Must(r, os.CopyFS(saved, os.DirFS(dir))) })
	return func() {
		r.server.Restart(r.T, func(dir string) {
			Must(r, os.RemoveAll(dir))
			Must(r, os.CopyFS(dir, os.DirFS(saved)))
		})
		r.reg = r.server.Connect(r)
	}
}

// copyStore returns a new store with the catalog as it is now.
func (r *rig) copyStore() Catalog {
	folder, err := store.Open(r.ctx, r.TempDir())
	Must(r, err)
	for _, o := range r.everything() {
		data, err := r.Store.Read(r.ctx, o.ID(), 0, -1, nil)
		Must(r, err)
		Must(r, folder.Put(r.ctx, o.ID(), data))
	}
	return Catalog{Store: folder, Key: r.Key}
}

func (r *rig) everything() []store.Object {
	objects, err := r.Store.Objects(r.ctx)
	Must(r, err)
	return objects
}

// record has the catalog take one more change, and leaves it with no writer.
func (r *rig) record(key string) {
	n := r.start("node")
	r.change(key)
	r.await()
	Must(r, n.stop())
	n.kill()
}

// idleWriter returns a writer that has passed its first check, and does not run.
func (r *rig) idleWriter() (*Writer, *faultyStore) {
	st := &faultyStore{Scanner: r.Store.(store.Scanner)}
	w := &Writer{Catalog: Catalog{Store: st, Key: r.Key}, Registry: r.server.Connect(r), Node: "idle", Log: quiet}
	Must(r, w.Begin(r.ctx))
	return w, st
}

// awaitTrouble returns once a writer has reported trouble, or the mark has passed a revision.
func (r *rig) awaitTrouble(revision int64) {
	Eventually(r, func() error {
		if s := r.state(); s.Trouble == "" && s.Reached < revision {
			return errors.New("no writer has reported anything")
		}
		return nil
	})
}

func TestAWriterPutsNothingUntilACheckHasPassed(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	w, st := r.idleWriter()
	st.unlisted.Store(true)
	r.change("key")
	before, objects := r.state(), r.everything()
	ctx, stop := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { _ = w.Run(ctx) })

	r.awaitTrouble(before.Revision)
	wantError(t, "a caller that gives up", w.Registry.AwaitCatalog(r.ctx, 0, true), kv.ErrCatalogStuck)
	if r.state().Mark != before.Mark || !slices.Equal(r.everything(), objects) {
		t.Fatal("a writer that could not check the registry has raised the mark, or put something")
	}
	st.unlisted.Store(false)
	r.await()
	r.isCurrent()
}

func TestTheMarkRisesOnlyWithProofThatThereIsNoSuccessor(t *testing.T) {
	r := newRig(t)
	n := r.start("node")
	r.await()
	n.store.unread.Store(true)
	r.change("key")
	revision := r.state().Revision
	r.awaitTrouble(revision)
	if r.state().Reached >= revision {
		t.Fatal("the mark has risen while the writer could not look for a successor")
	}
	n.store.unread.Store(false)
	r.await()
	r.isCurrent()
}

// The writer is cut off for as long as the rebuild takes.
func TestASupersededWriterConfirmsAndPrunesNothing(t *testing.T) {
	r := newRig(t)
	n := r.start("node")
	r.await()
	putting, link := make(chan struct{}), make(chan struct{})
	announce := sync.OnceFunc(func() { close(putting) })
	n.store.setFault(func(store.Object, bool) error {
		announce()
		<-link
		return nil
	})
	r.change("key")
	revision := r.state().Revision
	<-putting
	_, err := emptyRig(t, r.Catalog).rebuilder().Run(r.ctx)
	close(link)
	Must(t, err)

	<-n.done
	if err := n.stop(); !errors.Is(err, ErrSuperseded) && !errors.Is(err, ErrBehind) {
		t.Errorf("the writer ended with %v", err)
	}
	if r.state().Reached >= revision {
		t.Error("the mark has passed a change that the new registry lacks")
	}
	objects := r.everything()
	wantError(t, "a prune", r.prune(r.ctx, snapshot{number: numberOf(1, 1<<40)}), ErrSuperseded)
	if !slices.Equal(r.everything(), objects) {
		t.Error("a generation that is over has been pruned")
	}
}

// A segment that comes after the rebuild's last look is not in the new registry, though nothing of that is in the store yet.
func TestARebuildEndsTheOldGenerationBeforeItsLastLook(t *testing.T) {
	old := newRig(t)
	old.fill(1)
	st := &faultyStore{Scanner: old.Store.(store.Scanner)}
	st.setFault(func(o store.Object, done bool) error {
		if generationOf(o) == 2 && !done {
			wantError(t, "a writer's proof", old.checkNoSuccessor(old.ctx, 1), ErrSuperseded)
			wantError(t, "a node's start", old.Check(old.ctx, old.reg), ErrBehind)
		}
		return nil
	})
	b := emptyRig(t, old.Catalog).rebuilder()
	b.Store = st
	_, err := b.Run(old.ctx)
	Must(t, err)
}

// Each of two rebuilds has chosen its generation, and the first has taken its last look, when the second runs to its end.
func TestTwoRebuildsAtOncePutNoNameTwice(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	chosen := make(chan struct{})
	looked := make(chan struct{})
	finished := make(chan struct{})
	second := emptyRig(t, r.Catalog).rebuilder()
	second.Loaded = func(context.Context) error {
		close(chosen)
		<-looked
		return nil
	}
	go func() {
		defer close(finished)
		_, err := second.Run(r.ctx)
		wantError(t, "the second rebuild", err, errRival)
	}()
	<-chosen

	giveWay := sync.OnceFunc(func() {
		close(looked)
		<-finished
	})
	defer giveWay()
	st := &faultyStore{Scanner: r.Store.(store.Scanner)}
	st.setFault(func(o store.Object, _ bool) error {
		if o.Kind == kindPart {
			giveWay()
		}
		return nil
	})
	r = emptyRig(t, r.Catalog)
	first := r.rebuilder()
	first.Store = st
	_, err := first.Run(r.ctx)
	Must(t, err)
	r.reg = r.server.Connect(t)
	r.record("key")
	r.isCurrent()
}

func TestCheckRefusesAStoreThatIsBehindTheRegistry(t *testing.T) {
	r := newRig(t)
	empty := r.copyStore()
	r.fill(1)
	old := r.copyStore()
	Must(t, old.Check(r.ctx, r.reg))
	r.record("key")
	wantError(t, "an empty store", empty.Check(r.ctx, r.reg), ErrStoreBehind)
	wantError(t, "an old copy", old.Check(r.ctx, r.reg), ErrStoreBehind)

	// The real store is of an earlier generation than a registry that was rebuilt from the copy.
	mistaken := emptyRig(t, old)
	_, err := mistaken.rebuilder().Run(r.ctx)
	Must(t, err)
	mistaken.reg = mistaken.server.Connect(t)
	mistaken.record("mistake")
	wantError(t, "an earlier generation", r.Check(r.ctx, mistaken.reg), ErrStoreBehind)

	// Then both have a second generation.
	r = emptyRig(t, r.Catalog)
	_, err = r.rebuilder().Run(r.ctx)
	Must(t, err)
	r.reg = r.server.Connect(t)
	r.record("right")
	wantError(t, "the copy's second generation", old.Check(r.ctx, r.reg), ErrStoreBehind)
	wantError(t, "the real second generation", r.Check(r.ctx, mistaken.reg), ErrStoreBehind)
}

// A registry and its store were copied together, and both pairs have gone on.
func TestCheckRefusesAStoreWithAnotherHistory(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	first, second := r.Catalog, r.copyStore()
	putBack := r.copyRegistry()
	for i := range 50 { // This history gets further, so it would otherwise be taken for the newer.
		_, err := r.reg.Catalog().ClaimNumber(r.ctx)
		Must(t, err)
		r.change(fmt.Sprint(i))
	}
	r.record("first")
	putBack()
	r.Catalog = second
	r.record("second")
	wantError(t, "the other history", first.Check(r.ctx, r.reg), ErrStoreBehind)
}

// Nothing tells this from an old copy of the store, so it is for the operator to say.
func TestAStoreThatHasLostItsLastSegmentIsUsedOnlyIfTheLossIsAccepted(t *testing.T) {
	r := newRig(t)
	r.fill(3)
	segments := r.objects(kindSegment)
	Must(t, store.DeleteObject(r.ctx, r.Store, segments[len(segments)-1]))
	objects := r.everything()
	w := &Writer{Catalog: r.Catalog, Registry: r.reg, Node: "node", Log: quiet}
	wantError(t, "a node's start", w.Begin(r.ctx), ErrStoreBehind)
	b := r.rebuilder()
	wantError(t, "a rebuild", b.RunIfNeeded(r.ctx), ErrStoreBehind)
	if !slices.Equal(r.everything(), objects) {
		t.Fatal("the store has changed")
	}
	b.AcceptLoss = true
	Must(t, b.RunIfNeeded(r.ctx))
	if n := len(r.actors()); n != 12 {
		t.Errorf("there are %d actors", n)
	}
	r.record("key")
	r.isCurrent()
}

// A last segment that is there, but damaged, shows that the store has not gone back.
func TestAWriterMendsACatalogWhoseLastSegmentIsDamaged(t *testing.T) {
	r := newRig(t)
	r.fill(3)
	segments := r.objects(kindSegment)
	last := segments[len(segments)-1]
	Must(t, store.DeleteObject(r.ctx, r.Store, last))
	Must(t, r.Store.Put(r.ctx, last.ID(), []byte("damaged")))
	n := r.start("node")
	Eventually(t, func() error {
		if n.Stats.Snapshots.Load() == 0 {
			return errors.New("it has put no snapshot")
		}
		return nil
	})
	r.isCurrent()
}

// The node has made no call since before the copy, so it has seen nothing that the old registry lacks.
func TestANodeThatLostTouchGetsNoAnswerFromAnOldRegistry(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	w, _ := r.idleWriter()
	putBack := r.copyRegistry()
	r.record("key")
	putBack()
	_, _, err := w.Registry.Actors().Get(r.ctx, "early-0")
	wantError(t, "a read", err, kv.ErrReplaced)
	wantError(t, "the reason", w.Registry.WhyReplaced(), ErrBehind)
}

func TestANodeThatLostTouchWaitsUntilItCanCheck(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	w, st := r.idleWriter()
	st.unlisted.Store(true)
	r.server.Restart(t, func(string) {})
	r.state() // The registry serves again.
	brief, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	_, _, err := w.Registry.Actors().Get(brief, "early-0")
	wantError(t, "a read while the store is away", err, context.DeadlineExceeded)
	st.unlisted.Store(false)
	_, _, err = w.Registry.Actors().Get(r.ctx, "early-0")
	Must(t, err)
}

// A registry and its store were copied together, and both pairs have gone on, and have then been idle.
func TestCheckRefusesAStoreWhoseOtherHistoryHasBeenPruned(t *testing.T) {
	checkOtherHistory(t, (*Writer).writeSnapshot, changeKeys)
}

// A term's first snapshot names no segment, and nor does one from before format 9.
func TestCheckRefusesAStoreWhoseOtherHistoryEndsInAFirstSnapshot(t *testing.T) {
	checkOtherHistory(t, writeFirst, changeKeys)
}

// Collecting garbage deletes a key, and changes no other. A whole page of keys comes before it.
func TestCheckRefusesAFirstSnapshotThatLacksADeletion(t *testing.T) {
	r := newRig(t)
	ids := make([]actor.ID, 5000)
	for i := range ids {
		ids[i] = actor.ID(fmt.Sprint("a", i))
	}
	Must(t, r.reg.Actors().CreateAll(r.ctx, ids, "shell"))
	r.addTemplate("gone")
	Must(t, r.reg.Templates().Delete(r.ctx, "gone"))
	r.fill(1)
	r.checkOtherHistory(writeFirst, func(r *rig, name string, _ int) {
		notes, _, err := r.reg.Garbage().Notes(r.ctx, 0, 1, "", 10)
		Must(t, err)
		if name == "second" {
			Must(t, r.reg.Garbage().Collected(r.ctx, notes[0]))
		}
	})
}

func writeFirst(w *Writer, ctx context.Context) (snapshot, error) {
	return w.writeSnapshotIf(ctx, w.newOutput(), w.checkClustersTenure)
}

func changeKeys(r *rig, name string, changes int) {
	for i := range changes {
		r.change(fmt.Sprint(name, i))
	}
}

// No key of the registry shows its own history.
func TestCheckRefusesAStoreWhoseOtherHistoryLacksADeletion(t *testing.T) {
	checkOtherHistory(t, (*Writer).writeSnapshot, func(r *rig, name string, _ int) {
		if name == "first" {
			return
		}
		_, err := r.reg.Actors().Delete(r.ctx, "early-0")
		Must(r, err)
	})
}

func checkOtherHistory(
	t *testing.T, write func(*Writer, context.Context) (snapshot, error), change func(r *rig, name string, changes int),
) {
	r := newRig(t)
	r.fill(1)
	r.checkOtherHistory(write, change)
}

func (r *rig) checkOtherHistory(write func(*Writer, context.Context) (snapshot, error), change func(r *rig, name string, changes int)) {
	t := r.T
	first, second := r.Catalog, r.copyStore()
	putBack := r.copyRegistry()
	work := func(name string, changes, idleClaims int) *node {
		n := r.start("node")
		change(r, name, changes)
		r.await()
		for range idleClaims {
			_, err := r.reg.Catalog().ClaimNumber(r.ctx)
			Must(t, err)
		}
		s, err := write(n.Writer, r.ctx)
		Must(t, err)
		Must(t, r.prune(r.ctx, s))
		r.markPasses()
		return n
	}
	work("first", 1, 100).kill()
	Must(t, first.Check(r.ctx, r.reg))
	putBack()
	r.Catalog = second
	work("second", 20, 200).kill()
	Must(t, second.Check(r.ctx, r.reg))
	wantError(t, "the other history", first.Check(r.ctx, r.reg), ErrStoreBehind)
}
