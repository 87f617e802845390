package catalog

import (
	"context"
	"errors"
	"hash/maphash"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// checkKeys is checkReplacement for a snapshot that names no segment. A snapshot of this registry has exactly the keys that the
// registry had at its end, so all of both are read. That takes seconds for millions of actors, and is needed until the next segment.
func (c Catalog) checkKeys(ctx context.Context, reg *registry.Registry, o store.Object, snapshot header, mark kv.Mark) error {
	seed := maphash.MakeSeed()
	var ours, theirs uint64 // These are sums of hashes, so the order of the keys does not matter.
	add := func(sum *uint64, change kv.Change) {
		if schema.MarkCovers(change.Key) {
			*sum += maphash.Comparable(seed, [2]string{change.Key, string(change.Value)})
		}
	}
	err := reg.Catalog().KeysAsOf(ctx, max(snapshot.To, mark.Reached), func(last kv.Change) error {
		// A snapshot of format 3 does not say when its latest change was.
		if snapshot.Changed != 0 && snapshot.Changed < last.Revision && last.Revision <= snapshot.To {
			return storeIsBehind("its catalog lacks the change of revision %d", last.Revision)
		}
		add(&ours, last)
		return nil
	})
	if errors.Is(err, kv.ErrCompacted) {
		return storeIsBehind("its snapshot of revision %d cannot be checked, since the registry has compacted that history", snapshot.To)
	}
	if err != nil {
		return err
	}

	stored := &Copy{catalog: c, newer: changeSet{}}
	err = stored.readSnapshot(ctx, o)
	if err == nil {
		err = stored.Each(ctx, func(change kv.Change) error {
			add(&theirs, change)
			return nil
		})
	}
	switch {
	case isLost(err): // The registry is then the only whole copy. Its writer puts a new snapshot, as after any damage.
		return nil
	case err != nil:
		return err
	case ours != theirs:
		return storeIsBehind("its catalog has other keys than the registry had at revision %d", snapshot.To)
	}
	return nil
}
