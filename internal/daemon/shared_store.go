package daemon

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry/kv"
)

// The nodes of a cluster may share a folder or a bucket as their store. A fresh copy of such a store passes the ordinary
// check, and so does a fresh copy of the registry, because an idle cluster puts nothing in the catalog. So a node that
// starts has a running writer put a new segment, and then checks again. A copy of the store lacks that segment, and
// a copy of the registry has never claimed it. That refuses the copy, and spares the original.
// If no writer answers, the start goes on, and catalog/shared.go sees to it that only one of the two confirms anything.

// peersWait is how long a node that starts leaves the catalog to the nodes that have leases. It is a judgement.
const peersWait = 30 * time.Second

// sharesStore reports whether this node belongs to a cluster whose store is a folder or a bucket.
func (d *daemon) sharesStore() bool { return len(d.Registry) > 0 && d.single != nil }

// checkSharedStore refuses a copy of the store, and a copy of the registry.
//
// Preconditions: w does not run yet. Otherwise it could put the new segment in the copy itself.
func (d *daemon) checkSharedStore(ctx context.Context, w *catalog.Writer) error {
	if !d.sharesStore() {
		return nil
	}
	withPeers, cancel := context.WithTimeout(ctx, peersWait)
	defer cancel()
	var sawLease atomic.Bool
	err := d.registry.Nodes().Watch(withPeers, func(nodes []actor.Node) {
		if len(nodes) > 0 {
			sawLease.Store(true)
		}
		if !slices.ContainsFunc(nodes, func(n actor.Node) bool { return n.Node != d.Name }) {
			cancel()
		}
	})
	if err == nil {
		err = d.registry.Nodes().NoteStart(withPeers, d.Name)
	}
	if err == nil {
		err = d.registry.AwaitCatalog(withPeers, 0, true)
	}
	switch {
	case err == nil, errors.Is(err, kv.ErrCatalogStuck):
		return d.untilChecked(ctx, w, func(ctx context.Context) error { return w.Check(ctx, d.registry) })
	case withPeers.Err() == nil:
		return err
	}

	// No other node of this cluster runs. If the last one did not stop in good order, this registry may be a copy.
	state, err := d.registry.Catalog().State(ctx)
	if err != nil || state.Writer == "" && !sawLease.Load() {
		return err
	}
	return d.untilChecked(ctx, w, func(ctx context.Context) error { return w.RefuseForeignWriter(ctx, d.inquiryWait) })
}
