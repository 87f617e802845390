package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// spared is a destination's store. It keeps a second copy, the spare, of each object whose loss would cost a whole backup.
// A pack has a spare only if a prune that never ended may still delete it: see victims.go.
type spared struct{ store.Scanner }

// An object's spare has the same number, and a kind that is higher by spareKinds.
const spareKinds = 32

func isVital(kind store.Kind) bool {
	return slices.Contains([]store.Kind{store.KindKey, store.KindPart, kindSummary, kindFloor}, kind)
}

// spareOf returns the name of a pack's spare, and reports whether it always has one.
func spareOf(id actor.PackID) (spare actor.PackID, always bool) {
	if store.IsObject(id) && isVital(store.ObjectIn(id).Kind) {
		o := store.ObjectIn(id)
		o.Kind += spareKinds
		return o.ID(), true
	}
	return store.Object{Kind: kindSparePack, Number: hashOf(id)}.ID(), false
}

// Put implements store.Store.
func (s spared) Put(ctx context.Context, id actor.PackID, data []byte) error {
	err := s.Scanner.Put(ctx, id, data)
	if spare, always := spareOf(id); always && err == nil {
		err = s.Scanner.Put(ctx, spare, data)
	}
	return err
}

// Read implements store.Store.
func (s spared) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	data, err := s.Scanner.Read(ctx, id, off, n, check)
	if !isLost(err) && !errors.Is(err, store.ErrUnreadable) {
		return data, err
	}
	spare, _ := spareOf(id)
	if data, spareErr := s.Scanner.Read(ctx, spare, off, n, check); !isLost(spareErr) {
		return data, spareErr
	}
	return nil, err
}

// Delete implements store.Store.
func (s spared) Delete(ctx context.Context, id actor.PackID) (found bool, _ error) {
	if spare, always := spareOf(id); always {
		if _, err := s.Scanner.Delete(ctx, spare); err != nil {
			return false, err
		}
	}
	return s.Scanner.Delete(ctx, id)
}

// Objects implements store.ObjectStore. It lists an object of which either copy is there.
func (s spared) Objects(ctx context.Context) ([]store.Object, error) {
	objects, err := s.Scanner.Objects(ctx)
	for i, o := range objects {
		if isVital(o.Kind - spareKinds) {
			objects[i].Kind -= spareKinds
		}
	}
	return store.SortObjects(objects), err
}

// keepTwice returns once a pack and its spare are both sound. It takes what they lack from a store.
func (d Destination) keepTwice(ctx context.Context, from store.Store, id actor.PackID) error {
	check := func(data []byte) error { return d.Key.CheckWhole(id, data, store.IsObject(id)) }
	st := d.Store.Scanner
	read := func(ctx context.Context, st store.Store, name actor.PackID) (data []byte, err error) {
		err = patiently(ctx, func() error {
			data, err = st.Read(ctx, name, 0, -1, check)
			return err
		})
		return data, err
	}
	spare, _ := spareOf(id)
	return inParallel(ctx, []actor.PackID{id, spare}, 1, func(ctx context.Context, name actor.PackID) error {
		_, err := read(ctx, st, name)
		if !isLost(err) {
			return err
		}
		isDamaged := !errors.Is(err, store.ErrNotFound)
		data, err := read(ctx, from, id)
		if err != nil {
			return err
		}
		return patiently(ctx, func() error {
			if isDamaged {
				if _, err := st.Delete(ctx, name); err != nil {
					return err
				}
			}
			return st.Put(ctx, name, data)
		})
	})
}
