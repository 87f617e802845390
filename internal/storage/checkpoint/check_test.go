package checkpoint

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// storeWithout is a store that lacks one pack.
type storeWithout struct {
	store.Store
	missing actor.PackID
}

func (s storeWithout) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	if id == s.missing {
		return nil, store.ErrNotFound
	}
	return s.Store.Read(ctx, id, off, n, check)
}

// The packs of a save are put at once, so a copy of the store may have the last and lack another.
func TestFindSaveMissesEachPackOfTheSaveAndNoOther(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 64*mib)
	ctx, st := r.Context(), r.cfg.Store
	image := r.open(alice, actor.Root{})
	save := func(first uint32) (actor.Root, []actor.PackID) {
		r.write(image.Memory, first, noise(newRand(uint64(first)), 5*mib/pageSize))
		cut := image.Cut()
		saved, err := cut.Save(ctx, r.fence)
		r.must(err)
		cut.Committed()
		packs, err := Packs(ctx, st, r.cfg.Key, saved.Root)
		r.must(err)
		return saved.Root, packs
	}
	_, earlier := save(0)
	root, packs := save(5 * mib / pageSize)
	r.must(FindSave(ctx, st, r.cfg.Key, root))
	for _, id := range packs {
		err := FindSave(ctx, storeWithout{st, id}, r.cfg.Key, root)
		if errors.Is(err, store.ErrNotFound) == slices.Contains(earlier, id) {
			t.Errorf("without %s, the error is %v; the earlier save wrote %v", id, err, earlier)
		}
	}
}
