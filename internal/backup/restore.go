package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// ErrHasCluster means that a store cannot be filled, because it has a data key.
var ErrHasCluster = errors.New("the store has a cluster already: a restore needs an empty one")

var errPruned = errors.New("a prune has deleted this backup meanwhile: restore another, into the same place")

// Restore fills an empty store from a backup, so that an empty registry can be rebuilt from that store.
// It goes on past checkpoints that are damaged, and says which those are. If it is interrupted, it can be run again.
func (d Destination) Restore(ctx context.Context, s Summary, to store.ObjectStore, p *Progress) (damaged []string, err error) {
	defer d.keepPrunesOut(ctx)()
	if d.hasFilled(ctx, s, to) {
		return d.copyOut(ctx, s, newCopier(to, nil, d.Key, p))
	}
	others, _ := d.floorSummaries(ctx) // A summary that cannot be read must not stop the restore of another backup.
	now := time.Now()
	floor := floorAfter(slices.AppendSeq([]Summary{s}, maps.Values(others)), now)
	s.Generation = floor / registry.GenerationSpan // The first start begins the next one, which has the floor.
	restored := registry.Restored{Name: nameOf(uint64(now.Unix())) + "-" + strings.ToLower(rand.Text()[:4]), Held: true}
	keys := func(ctx context.Context, each func(kv.Change) error) error {
		if err := each(restored.Key()); err != nil {
			return err
		}
		restore := registry.Restoring(floor, s.Began, now)
		return d.catalog().Pages(s.Pages)(ctx, func(c kv.Change) error {
			c, err := restore(c)
			if err != nil || c.Deleted {
				return err
			}
			if c, err = registry.WithoutFallbacks(c, s.lacksFallback); err != nil {
				return err
			}
			return each(c)
		})
	}
	if err := clearTarget(ctx, to); err != nil {
		return nil, err
	}
	c := newCopier(d.Store, to, d.Key, p)
	if damaged, err = c.fill(ctx, func() ([]string, error) { return d.copyOut(ctx, s, c) }); err != nil {
		return nil, err
	}
	if len(damaged) > 0 {
		if err := d.checkNotPruned(ctx, s); err != nil {
			return nil, err
		}
	}
	return damaged, c.complete(ctx, d.Store, to, d.keys, s, keys)
}

// checkNotPruned finds out a prune that began before a restore, or that was not kept out. It deletes the summary before any pack.
func (d Destination) checkNotPruned(ctx context.Context, s Summary) error {
	objects, err := d.Store.Objects(ctx)
	if err == nil && !slices.Contains(objects, s.object()) {
		return errPruned
	}
	return err
}

// hasFilled reports whether an earlier call has filled a store from this backup, and no registry has been rebuilt from that since.
func (d Destination) hasFilled(ctx context.Context, s Summary, st store.ObjectStore) bool {
	st = store.Under(st, store.Quorum{HearAll: true})
	key, err := datakey.Load(ctx, st, d.keys)
	if err != nil || *key != *d.Key {
		return false
	}
	found, err := catalog.Catalog{Store: st, Key: key}.Read(ctx)
	return err == nil && found.Revision == s.Revision && found.Generation >= s.Generation+leastLeap &&
		len(ofKinds(found.Objects, store.KindSegment)) == 0
}

// clearTarget refuses a store that has a cluster, and deletes any catalog that an interrupted call has left.
func clearTarget(ctx context.Context, to store.ObjectStore) error {
	objects, err := store.Under(to, store.Quorum{HearAll: true}).Objects(ctx)
	if len(ofKinds(objects, store.KindKey, store.KindSegment)) > 0 {
		return ErrHasCluster
	}
	if err != nil {
		return err
	}
	for _, o := range ofKinds(objects, store.KindSnapshot, store.KindPart) {
		err = errors.Join(err, store.DeleteObject(ctx, to, o))
	}
	return err
}

// complete gives a store that has its packs a catalog, and last the data key. No node starts on a store that has data and no key.
func (c *copier) complete(ctx context.Context, from, to store.ObjectStore, secret *trust.Keys, s Summary, keys catalog.Keys) error {
	wrappings, err := datakey.Wrappings(ctx, from, secret, c.key)
	if err == nil {
		err = adoptFormat(ctx, keys)
	}
	if err == nil {
		err = store.MarkFormat(ctx, to)
	}
	if err == nil {
		err = catalog.Catalog{Store: to, Key: c.key}.Seed(ctx, s.Cluster, s.Generation, s.Revision, keys)
	}
	if err != nil {
		return err
	}
	if len(wrappings) == 0 { // The source is under an earlier secret, which must not open the new store.
		_, err := datakey.Repair(ctx, to, secret, c.key)
		return err
	}
	return inParallel(ctx, packsHolding(wrappings), 1, c.copyPack)
}

// adoptFormat has this process write the format of the cluster that some keys come from, since it has no registry to ask.
func adoptFormat(ctx context.Context, keys catalog.Keys) error {
	errFound := errors.New("the format has been found")
	err := keys(ctx, func(c kv.Change) error {
		if c.Key != schema.FormatKey {
			return nil
		}
		_, err := kv.FormatIn(&mvccpb.KeyValue{Value: c.Value})
		return cmp.Or(err, errFound)
	})
	if errors.Is(err, errFound) {
		return nil
	}
	return err
}

// ErrNotStopped means that a cluster's node may have requests in its log or its registry, of which the catalog knows nothing.
var ErrNotStopped = errors.New("its node was not stopped in order")

// ReadStopped returns the catalog of a cluster whose nodes have all stopped. The error may be ErrNotStopped.
func ReadStopped(ctx context.Context, st store.ObjectStore, keys *trust.Keys) (*catalog.Copy, *pack.Key, error) {
	key, err := datakey.Load(ctx, st, keys)
	if err != nil {
		return nil, nil, err
	}
	found, err := catalog.Catalog{Store: st, Key: key}.Read(ctx)
	if err != nil {
		return nil, nil, err
	}
	return found, key, found.Each(ctx, func(c kv.Change) error {
		if registry.NamesALog(c) {
			return ErrNotStopped
		}
		return nil
	})
}

// CheckCaughtUp returns ErrNotStopped unless a stopped cluster's catalog has every step that its registry has.
// A node of format 3 has no log, and answers before its catalog has the request.
func CheckCaughtUp(ctx context.Context, reg *registry.Registry, st store.ObjectStore, keys *trust.Keys) error {
	found, _, err := ReadStopped(ctx, st, keys)
	for after, more := actor.ID(""), true; more && err == nil; {
		var recs []actor.Record
		recs, more, err = reg.Actors().List(ctx, after, recordsPerPage)
		for _, rec := range recs {
			if rec.Revision > found.Revision {
				return ErrNotStopped
			}
			after = rec.ID
		}
	}
	return err
}

// Move fills an empty store with all that a stopped cluster has in a folder. It says what was damaged there, and can be run again.
func Move(ctx context.Context, from store.Scanner, to store.ObjectStore, keys *trust.Keys, p *Progress) (damaged []string, _ error) {
	if err := clearTarget(ctx, to); err != nil {
		return nil, err
	}
	found, key, err := ReadStopped(ctx, from, keys)
	if err != nil {
		return nil, err
	}
	var packs []actor.PackID
	err = from.Scan(ctx, func(id actor.PackID) error {
		packs = append(packs, id)
		return nil
	})
	if err != nil {
		return nil, err
	}
	c := newCopier(from, to, key, p)
	c.needsDisk = true // A growth cannot be repeated once it is complete.
	damaged, err = c.fill(ctx, func() ([]string, error) {
		err := errors.Join(c.copyPacks(ctx, "a checkpoint", packs), c.copyBuilds(ctx, from))
		return c.takeDamage(), err
	})
	if err != nil {
		return nil, err
	}
	s := Summary{Cluster: found.Cluster, Generation: found.Generation, Revision: found.Revision}
	return damaged, c.complete(ctx, from, to, keys, s, found.Each)
}
