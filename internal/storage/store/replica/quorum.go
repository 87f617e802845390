package replica

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// underQuorum is a Store whose calls for objects use another quorum than the zero one.
type underQuorum struct {
	*Store
	quorum store.Quorum
}

var _ store.Replicated = (*Store)(nil)

// Under implements store.Replicated.
func (s *Store) Under(q store.Quorum) store.ObjectStore { return underQuorum{s, q} }

func (u underQuorum) Put(ctx context.Context, id actor.PackID, data []byte) error {
	return u.putUnder(ctx, u.quorum, id, data)
}

func (u underQuorum) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	return u.Gather(ctx, id, []store.Range{{Off: off, N: n}}, check)
}

func (u underQuorum) Gather(ctx context.Context, id actor.PackID, ranges []store.Range, check func([]byte) error) ([]byte, error) {
	return u.gatherUnder(ctx, u.quorum, id, ranges, check)
}

func (u underQuorum) Objects(ctx context.Context) ([]store.Object, error) {
	return u.objectsUnder(ctx, u.quorum)
}

func (u underQuorum) HasObject(ctx context.Context, o store.Object) (bool, error) {
	return u.hasObjectUnder(ctx, u.quorum, o)
}
