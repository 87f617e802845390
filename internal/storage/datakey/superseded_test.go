package datakey

import (
	"context"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestOnlyWhatAChangeOfSecretHasReplacedIsSuperseded(t *testing.T) {
	ctx := t.Context()
	st := newFolder(t)
	a := newKeys(t)
	b := newKeys(t)
	c := newKeys(t)
	key := create(t, st, a)
	storetest.Must(t, ChangeSecret(ctx, st, a, b, quiet))
	storetest.Must(t, ChangeSecret(ctx, st, b, c, quiet))
	wrapping := func(keys *trust.Keys, generation uint32) store.Object {
		return newWrapper(keys).wrapping(key, generation)
	}
	expect := func(what string, node *trust.Keys, o store.Object, want bool) {
		t.Helper()
		if got, err := Superseded(ctx, st, node, key, o); got != want || err != nil {
			t.Errorf("%s: superseded is %v, with the error %v", what, got, err)
		}
	}
	expect("the first wrapping", c, wrapping(a, 0), true)
	expect("the first proposal", c, newWrapper(a).object(store.KindKeyProposal, key.Name()), true)
	expect("the second wrapping", c, wrapping(b, 1), true)
	expect("the present wrapping", c, wrapping(c, 2), false)
	expect("the present wrapping, to a node with an old secret", b, wrapping(c, 2), false)
	expect("a change back that is under way", c, wrapping(a, 3), false)
	expect("a change to a new secret that is under way", c, wrapping(newKeys(t), 3), false)
	expect("a segment", c, store.Object{Kind: store.KindSegment, Number: wrapping(a, 0).Number}, false)

	storetest.Must(t, store.DeleteObject(ctx, st, wrapping(c, 2)))
	expect("an old wrapping that is the only one left", c, wrapping(a, 0), false)
}

// withCopies is a folder that passes for store servers, on which each object has so many copies.
type withCopies struct {
	store.Scanner
	copies int
}

func (s withCopies) Under(store.Quorum) store.ObjectStore { return s }

func (s withCopies) Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (int, error) {
	n, err := s.Scanner.Copies(ctx, id, check)
	return n * s.copies, err
}

func TestAnOldWrappingStaysUntilTheNewOneHasAllItsCopies(t *testing.T) {
	st := newFolder(t)
	before, after := newKeys(t), newKeys(t)
	key := create(t, st, before)
	storetest.Must(t, ChangeSecret(t.Context(), st, before, after, quiet))
	for copies := 1; copies <= actor.Copies; copies++ {
		got, err := Superseded(t.Context(), withCopies{st.(store.Scanner), copies}, after, key, newWrapper(before).wrapping(key, 0))
		if got != (copies == actor.Copies) {
			t.Errorf("with %d copies, superseded is %v, with the error %v", copies, got, err)
		}
	}
}
