// Package upkeep checks the whole store, and retires its servers: when an operator asks, and by itself when one has long been down.
// It also carries the nodes' claims to the room of a full store.
package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/storecheck"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/builds"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/cold"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Cluster is what a check or a retirement needs.
type Cluster struct {
	Registry *registry.Registry
	Keys     *trust.Keys
	// Tell is given news of the progress, and often the same news again.
	Tell func(news string)
	// Pace is as in storecheck.Helper. It is nil in a command, which reads as fast as it can.
	Pace func(store.Counter) store.Counter
	// Since and MinPart are as in storecheck.Leader.
	Since   time.Time
	MinPart int
}

// CheckableStore is a store of any kind.
type CheckableStore interface {
	store.Counter
	store.ObjectStore
}

// Check reads the catalog, every template and every head from a store that keeps storeCopies copies. The nodes help.
func (c Cluster) Check(ctx context.Context, st CheckableStore, storeCopies int, check storelist.SharedCheck) (storecheck.Summary, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	key, err := datakey.Load(ctx, st, c.Keys)
	if err != nil {
		return storecheck.Summary{}, err
	}
	timed := storecheck.Timed{Counter: cold.Tiered(st, c.Registry), Limit: storecheck.ReadLimit, GiveUp: giveUp}
	leader := storecheck.Leader{Registry: c.Registry, Store: timed, Key: key, Check: check, Tell: c.Tell, MinPart: c.MinPart}
	leader.Since = c.Since
	if c.Pace != nil {
		leader.Store, leader.InNode = c.Pace(timed), true
	}
	summary, err := leader.Run(ctx)
	if err := cmp.Or(context.Cause(ctx), err); err != nil {
		return storecheck.Summary{}, err
	}
	summary.Copies = min(summary.Copies, storeCopies)
	count := countAuthentic(timed, c.Keys, key)
	want := min(check.Want, storeCopies)
	ofBuilds := storecheck.Builds(ctx, builds.Shelf{Store: st, Key: key}, summary.Builds, want, count)
	for _, f := range append(ofBuilds, checkObjects(ctx, c.Registry, st, count, c.Keys, key, want)...) {
		summary.Add(f)
	}
	return summary, context.Cause(ctx)
}

// countAuthentic returns a function that counts those copies of an object that this cluster has written.
func countAuthentic(counter store.Counter, keys *trust.Keys, key *checkpoint.Key) storecheck.CountObject {
	authentic := datakey.Authenticator(keys, key)
	return func(ctx context.Context, o store.Object) (int, error) {
		return counter.Copies(ctx, o.ID(), func(data []byte) error {
			if id, _ := checkpoint.CheckPack(data); id != o.ID() || !authentic(data) {
				return actor.ErrDamaged
			}
			return nil
		})
	}
}

// checkObjects returns the findings for the catalog and the data key.
func checkObjects(
	ctx context.Context, reg *registry.Registry, st store.ObjectStore, count storecheck.CountObject,
	keys *trust.Keys, key *checkpoint.Key, want int,
) []storecheck.Finding {
	ofCatalog := storecheck.Finding{Kind: "catalog", Name: "of the registry"}
	least, err := catalog.Catalog{Store: st, Key: key}.VerifyCopies(ctx, reg, want, count)
	ofCatalog.Copies = min(least, want)
	switch {
	case err == nil:
		ofCatalog.Copies = least
	case least < want:
		ofCatalog.Problem = "can be read, but " + err.Error()
	default:
		ofCatalog.Problem = "could not rebuild the registry: " + err.Error()
	}

	ofKey := storecheck.Finding{Kind: "key", Name: "of the data"}
	wrappings, err := datakey.Wrappings(ctx, st, keys, key)
	for _, o := range wrappings {
		n, countErr := count(ctx, o)
		ofKey.Copies = max(ofKey.Copies, n)
		err = cmp.Or(err, countErr)
	}
	if ofKey.Copies < want {
		ofKey.Problem = errors.Join(fmt.Errorf("it has %d of %d good copies", ofKey.Copies, want), err).Error()
	}
	return []storecheck.Finding{ofCatalog, ofKey}
}
