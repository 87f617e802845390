package catalog

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// onLastBallast is a store that, once it is full, has room only for the puts that may borrow.
type onLastBallast struct {
	store.Scanner
	full atomic.Bool
}

func (s *onLastBallast) Put(ctx context.Context, id actor.PackID, data []byte) error {
	if s.full.Load() && !store.MayBorrow(ctx) {
		return &actor.StoreError{Cause: actor.StoreFull, Err: errors.New("no room")}
	}
	return s.Scanner.Put(ctx, id, data)
}

func TestADeletionIsRecordedOnAFullStore(t *testing.T) {
	r := newRig(t)
	st := &onLastBallast{Scanner: r.Store.(store.Scanner)}
	r.Store = st
	r.create("doomed")
	r.start("node")
	r.await()

	st.full.Store(true)
	r.change("other work")
	revision := r.state().Revision
	r.awaitTrouble(revision)
	if r.state().Reached >= revision {
		t.Error("other work has used the last of the ballast")
	}
	_, err := r.reg.Actors().Delete(r.ctx, "doomed")
	Must(t, err)
	r.await()
}
