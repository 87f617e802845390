package datakey

import (
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// markers are the kinds of object that say something just by being there.
var markers = []store.Kind{store.KindClosure, store.KindEra, store.KindFormat, store.KindInquiry, store.KindTenure}

// Authenticator returns the test of whether a whole pack or object was written by this cluster, for repair.Config.Authentic.
// A key that is wrapped under another secret fails it, and so does a marker that holds a name, which is not sealed.
func Authenticator(keys *trust.Keys, key *pack.Key) func(data []byte) bool {
	w := newWrapper(keys)
	return func(data []byte) bool {
		id, err := pack.Check(data)
		if err != nil {
			return false
		}
		if !store.IsObject(id) {
			return key.Authentic(data)
		}
		payload, err := pack.Unwrap(id, data)
		o := store.ObjectIn(id)
		// An object's own tag covers its kind, its number and its payload. The comparison covers the rest of its header.
		if err != nil || !pack.IsWrap(data, o.ID(), payload) {
			return false
		}
		if len(payload) == 0 && slices.Contains(markers, o.Kind) {
			return true // Its name fixes every byte of it.
		}
		if o.Kind == store.KindServerSet { // Its name has a hash of it.
			_, ok := store.DecodeServerSet(o, payload)
			return ok
		}
		if w.owns(o) {
			_, err = w.aead.Open(nil, nil, payload, []byte(o.String()))
		} else {
			_, err = Unseal(key, o, payload)
		}
		return err == nil
	}
}

// Wrappings returns the objects that hold the data key under this secret. Any one of them is enough.
func Wrappings(ctx context.Context, st store.ObjectStore, keys *trust.Keys, key *pack.Key) ([]store.Object, error) {
	objects, err := st.Objects(ctx)
	return newWrapper(keys).wrappingsOf(key, objects), err
}
