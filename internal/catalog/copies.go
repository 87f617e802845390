package catalog

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A CopyCounter counts the good copies of an object.
type CopyCounter func(context.Context, store.Object) (int, error)

// VerifyCopies is Verify, and also fails if the catalog needs an object that has fewer than want good copies.
// It returns the least count among the objects that it needs, or math.MaxInt if it has counted none.
//
// In a sound catalog some objects lack copies: those that are being put or pruned, those whose put failed, and interim segments.
// The mark rests on none of them. So it hides each object that lacks copies, and verifies the catalog again without those.
func (c Catalog) VerifyCopies(ctx context.Context, reg *registry.Registry, want int, count CopyCounter) (least int, _ error) {
	counts := map[store.Object]int{}
	for {
		hidden := maps.Clone(counts)
		maps.DeleteFunc(hidden, func(_ store.Object, n int) bool { return n >= want })
		found, broken := Catalog{Store: hiding{c.Store, hidden}, Key: c.Key}.Verify(ctx, reg)
		var due []store.Object
		switch {
		case broken != nil && len(hidden) > 0:
			// A put may have ended since its object was counted, and the mark may have risen.
			due = slices.Collect(maps.Keys(hidden))
		case broken != nil || found == nil:
			return math.MaxInt, broken
		default:
			due = slices.DeleteFunc(slices.Clone(found.Objects), func(o store.Object) bool { return counts[o] >= want })
		}
		latest, err := countEach(ctx, due, count)
		if err != nil {
			return math.MaxInt, err
		}
		maps.Copy(counts, latest)
		if broken != nil {
			if !maps.Equal(latest, hidden) {
				continue
			}
			worst := fewest(due, counts)
			return counts[worst], fmt.Errorf("%s has %d of %d good copies", describe(worst), counts[worst], want)
		}
		if least := counts[fewest(found.Objects, counts)]; least >= want {
			return least, nil
		}
	}
}

func fewest(objects []store.Object, counts map[store.Object]int) store.Object {
	return slices.MinFunc(objects, func(a, b store.Object) int { return counts[a] - counts[b] })
}

func countEach(ctx context.Context, objects []store.Object, count CopyCounter) (map[store.Object]int, error) {
	each := make([]int, len(objects))
	var counting errgroup.Group
	counting.SetLimit(objectsAtOnce)
	for i, o := range objects {
		counting.Go(func() (err error) {
			each[i], err = count(ctx, o)
			return err
		})
	}
	err := counting.Wait()
	counts := map[store.Object]int{}
	for i, o := range objects {
		counts[o] = each[i]
	}
	return counts, err
}

// hiding is a store that seems not to have some objects.
type hiding struct {
	store.ObjectStore
	hidden map[store.Object]int
}

func (h hiding) hides(o store.Object) bool {
	_, found := h.hidden[o]
	return found
}

func (h hiding) Objects(ctx context.Context) ([]store.Object, error) {
	objects, err := h.ObjectStore.Objects(ctx)
	return slices.DeleteFunc(objects, h.hides), err
}

func (h hiding) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	if h.hides(store.ObjectIn(id)) {
		return nil, store.ErrNotFound
	}
	return h.ObjectStore.Read(ctx, id, off, n, check)
}
