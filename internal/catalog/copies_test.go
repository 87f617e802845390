package catalog

import (
	"context"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestOnlyTheObjectsThatTheMarkRestsOnNeedAllTheirCopies(t *testing.T) {
	r := newRig(t)
	writer := r.start("one")
	r.await()
	r.create("a")
	r.await()
	marked, _ := r.stored()

	// The writer puts one more segment, and stops before it can raise the mark.
	put := make(chan store.Object, 1)
	writer.store.setFault(func(o store.Object, done bool) error {
		if o.Kind != kindSegment {
			return errRefused
		}
		if !done {
			return nil
		}
		select {
		case put <- o:
		default:
		}
		return errRefused
	})
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	go r.reg.Actors().Create(ctx, "b", "shell")
	unmarked := <-put

	verify := func(short store.Object) (int, error) {
		return r.VerifyCopies(r.ctx, r.reg, 3, func(_ context.Context, o store.Object) (int, error) {
			if o == short {
				return 2, nil
			}
			return 3, nil
		})
	}
	least, err := verify(unmarked)
	Must(t, err)
	if least != 3 {
		t.Errorf("the least count is %d, though only a failed put lacks a copy", least)
	}
	for _, o := range marked.Objects {
		if least, err := verify(o); err == nil || least != 2 {
			t.Errorf("%s has two copies, and the result is %d, %v", describe(o), least, err)
		}
	}
}
