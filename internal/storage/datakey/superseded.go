package datakey

import (
	"context"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Superseded reports whether o is a wrapping or a proposal that a change of the secret has replaced. An old disk can bring one back.
//
// It is true only if the store now has a good wrapping under this secret, which names o's secret as an earlier one and has
// a higher generation. So, as in ChangeSecret, the highest wrapping is never erased, nor that of a change which is under way.
func Superseded(ctx context.Context, st store.ObjectStore, keys *trust.Keys, key *pack.Key, o store.Object) (bool, error) {
	w := newWrapper(keys)
	isWrapping := o.Kind == store.KindKey && o.DataKeyID() == w.wrapping(key, 0).DataKeyID()
	if w.owns(o) || !isWrapping && o.Kind != store.KindKeyProposal {
		return false, nil
	}
	objects, err := st.Objects(ctx)
	if err != nil {
		return false, err
	}
	for _, own := range w.wrappingsOf(key, objects) {
		_, earlier, err := w.unwrap(ctx, st, own)
		if err != nil && !isLost(err) {
			return false, err
		}
		for _, id := range earlier {
			if (wrapper{secretID: id}).generationOf(o) < w.generationOf(own) {
				return hasAllCopies(ctx, st, Authenticator(keys, key), own)
			}
		}
	}
	return false, nil
}

// hasAllCopies returns an error while a wrapping lacks copies, as it may after a change that was interrupted in its put.
func hasAllCopies(ctx context.Context, st store.ObjectStore, authentic func([]byte) bool, wrapping store.Object) (bool, error) {
	servers, ok := st.(interface {
		store.Counter
		store.Replicated
	})
	if !ok {
		return true, nil
	}
	copies, err := servers.Copies(ctx, wrapping.ID(), func(data []byte) error {
		if !authentic(data) {
			return actor.ErrDamaged
		}
		return nil
	})
	if copies < actor.Copies {
		return false, fmt.Errorf("the data key has only %d good copies under the present secret (%v)", copies, err)
	}
	return true, nil
}

// earlierSecrets returns the names of the secrets that a change from before to after leaves behind: before itself,
// and all that the wrappings under either secret name.
func earlierSecrets(ctx context.Context, st store.Store, objects []store.Object, key *pack.Key, before, after wrapper) ([]uint32, error) {
	all := []uint32{before.secretID}
	for _, w := range []wrapper{before, after} {
		for _, o := range w.wrappingsOf(key, objects) {
			_, earlier, err := w.unwrap(ctx, st, o)
			if err != nil && !isLost(err) {
				return nil, err
			}
			all = append(all, earlier...)
		}
	}
	slices.Sort(all)
	return slices.Compact(all), nil
}
