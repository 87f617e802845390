package checkpoint

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

var errStoreFull = &actor.StoreError{Cause: actor.StoreFull, Err: errors.New("the store is full")}

func TestLargeSavesThatFoundTheStoreFullAreRetriedOneAtATime(t *testing.T) {
	t.Parallel()
	r, rng := newRig(t, 0, 64*mib), newRand(1)
	first, second, small := r.open(actor.UID{1}, actor.Root{}), r.open(actor.UID{2}, actor.Root{}), r.open(actor.UID{3}, actor.Root{})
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
	uploading, proceed := make(chan struct{}), make(chan struct{})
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
