package checkpoint

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

var errStoreFull = &actor.StoreError{Cause: actor.StoreFull, Err: errors.New("the store is full")}

func TestLargeSavesThatFoundTheStoreFullAreRetriedOneAtATime(t *testing.T) {
	t.Parallel()
	r, rng := newRig(t, 0, 64*mib), newRand(1)
	first := r.open(actor.UID{1}, actor.Root{})
	second := r.open(actor.UID{2}, actor.Root{})
	small := r.open(actor.UID{3}, actor.Root{})
	want := noise(rng, 2500) // three packs
	r.write(first.Memory, 0, want)
	r.write(second.Memory, 0, want)
	r.write(small.Memory, 0, noise(rng, 1))
	r.st.setHook(func(context.Context, string, actor.PackID) error { return errStoreFull })
	for _, im := range []*Image{first, second, small} {
		if _, err := im.Cut().Save(t.Context(), r.fence); !errors.Is(err, errStoreFull) {
			t.Fatalf("a save with no room: %v", err)
		}
	}

	// Now there is room, and the first is in the middle of its retry.
	uploading := make(chan struct{})
	proceed := make(chan struct{})
	var once sync.Once
	var putsOfSecond atomic.Int64
	r.st.setHook(func(_ context.Context, _ string, id actor.PackID) error {
		switch id.Owner {
		case actor.UID{1}:
			once.Do(func() { close(uploading) })
			<-proceed
		case actor.UID{2}:
			putsOfSecond.Add(1)
		}
		return nil
	})
	saved := make(chan error)
	go func() {
		_, err := first.Cut().Save(t.Context(), r.fence)
		saved <- err
	}()
	<-uploading
	if _, err := second.Cut().Save(t.Context(), r.fence); !errors.Is(err, errStoreFull) || putsOfSecond.Load() > 0 {
		t.Errorf("the second did not wait for its turn: %v", err)
	}
	_, err := small.Cut().Save(t.Context(), r.fence)
	r.must(err)

	close(proceed)
	r.must(<-saved)
	last, err := second.Cut().Save(t.Context(), r.fence)
	r.must(err)
	r.expect(r.open(actor.UID{2}, last.Root).Memory, 0, want)
}

// A server may finish a put that was cancelled, after the failed save has deleted that pack. Repair would then make two more copies.
func TestAPackThatArrivesAfterItsSaveHasFailedIsDeleted(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 64*mib)
	im := r.open(alice, actor.Root{})
	r.write(im.Memory, 0, noise(newRand(1), 1))
	var late actor.PackID
	r.st.setHook(func(_ context.Context, _ string, id actor.PackID) error {
		late = id
		return errStoreFull
	})
	mustFail := func() {
		if _, err := im.Cut().Save(t.Context(), r.fence); !errors.Is(err, errStoreFull) {
			t.Fatalf("a save with no room: %v", err)
		}
	}
	mustFail()
	first := late
	for range 2 { // the second time, it is repair's copy
		r.st.packs[first] = []byte("late")
		mustFail()
		if packs, _ := r.st.held(alice); packs > 0 {
			t.Fatal("the late pack still takes room")
		}
	}
}

// smallStore refuses the packs that would take it past its size. It is nearly full once two thirds of that are used.
type smallStore struct {
	*memStore
	size int64
}

func (s smallStore) room() int64 {
	_, held := s.held(alice)
	return s.size - held
}

func (s smallStore) NearlyFull() (room int64, nearlyFull bool) { return s.room(), s.room() < s.size/3 }

func (s smallStore) Put(ctx context.Context, id actor.PackID, data []byte) error {
	if int64(len(data)) > s.room() {
		return errStoreFull
	}
	return s.memStore.Put(ctx, id, data)
}

// rewriter is an actor of 32 MiB on a store of 56 MiB. That is less than cleaning would let it hold on a large store.
type rewriter struct {
	*rig
	image *Image
	rng   *rand.Rand
	want  []byte
}

func newRewriter(t *testing.T) *rewriter {
	r := newRig(t, 0, 64*mib)
	r.cfg.Store = smallStore{r.st, 56 * mib}
	r.restart()
	w := &rewriter{rig: r, image: r.open(alice, actor.Root{}), rng: newRand(1)}
	w.want = noise(w.rng, 32*mib/pageSize)
	r.write(w.image.Memory, 0, w.want)
	return w
}

// rewrite changes 512 KiB, in small runs all over the memory.
func (w *rewriter) rewrite() {
	const runs, pages = 16, 8
	for range runs {
		first := w.rng.IntN(len(w.want)/pageSize - pages)
		data := noise(w.rng, pages)
		copy(w.want[first*pageSize:], data)
		w.write(w.image.Memory, uint32(first), data)
	}
}

func TestDeadPagesDoNotFillTheStore(t *testing.T) {
	t.Parallel()
	w := newRewriter(t)
	root := w.save(w.image)
	for range 200 {
		w.rewrite()
		root = w.save(w.image)
	}
	w.expect(w.open(alice, root).Memory, 0, w.want)
}

func TestLentPacksAreNotCopiedToFreeRoom(t *testing.T) {
	t.Parallel()
	w := newRewriter(t)
	lent := w.save(w.image).Pack
	lentPacks, _ := w.st.held(alice)
	for range 32 { // The store is nearly full after 11.
		w.rewrite()
		cut := w.image.Cut()
		cut.Lent = lent
		saved, err := cut.Save(t.Context(), w.fence)
		w.must(err)
		for _, id := range saved.Dropped {
			// The last of them is small, so it may be merged with others.
			if id.Compare(lent) < 0 {
				t.Fatalf("pack %v, one of the %d that a snapshot keeps, was copied", id, lentPacks)
			}
		}
		w.collect(saved)
		cut.Committed()
	}
}

func TestAStoreIsShortOfRoomOnlyOnceItHasRefusedASave(t *testing.T) {
	w := newRewriter(t)
	w.write(w.image.Disk, 0, noise(w.rng, 8*mib/pageSize))
	cut := w.image.Cut()
	if _, err := cut.Save(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	cut.Committed()
	engine := w.image.engine
	if _, nearlyFull := engine.nearlyFull(); !nearlyFull || engine.ShortOfRoom() {
		t.Fatalf("before a refusal: nearly full is %v, and short of room is %v", nearlyFull, engine.ShortOfRoom())
	}
	w.write(w.image.Disk, 0, noise(w.rng, 24*mib/pageSize))
	if _, err := w.image.Cut().Save(t.Context(), 1); err == nil || !engine.ShortOfRoom() {
		t.Errorf("after a save that gave %v, short of room is %v", err, engine.ShortOfRoom())
	}
}
