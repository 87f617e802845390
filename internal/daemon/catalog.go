package daemon

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A node that cannot yet read the catalog tries again after checkRetry, and says so in its log at each checkWarning.
const (
	checkRetry   = 100 * time.Millisecond
	checkWarning = 5 * time.Second
)

// rebuildIfOld rebuilds the registry of a node that stands alone, if its folder is old or empty.
func (d *daemon) rebuildIfOld(ctx context.Context, addrs []string) error {
	if d.Store == "" {
		return nil
	}
	st := d.single
	key, err := datakey.Load(ctx, st, d.Keys)
	if errors.Is(err, datakey.ErrNone) {
		return nil // The store is new.
	}
	if err != nil {
		return fmt.Errorf("load the data key: %w", err)
	}
	reg, err := registry.ConnectToRebuild(ctx, addrs, d.Keys)
	if err != nil {
		return err
	}
	defer reg.Close()
	if d.hasOwnKeeper() {
		reg.HostKeeperIn(d.Store)
	}
	return catalog.Rebuild{Catalog: catalog.Catalog{Store: st, Key: key}, Registry: reg, Log: d.Log}.RunIfNeeded(ctx)
}

// startCatalog makes sure that the registry is not old, and then takes this node's part in writing the catalog.
// It comes before the node joins, serves or collects.
func (d *daemon) startCatalog(ctx context.Context) error {
	w := d.newCatalogWriter()
	if err := d.untilChecked(ctx, w, w.Begin); err != nil {
		return err
	}
	if err := d.claimStore(ctx, w.Catalog); err != nil {
		return err
	}
	if err := d.checkSharedStore(ctx, w); err != nil {
		return err
	}
	if w.SharesStore {
		d.registry.Catalog().HoldMarks()
	}
	d.background(func(ctx context.Context) {
		if err := w.Run(ctx); err != nil {
			d.registry.Disown(err)
		}
	})

	m := d.metrics
	stats := &w.Stats
	m.Seconds("torpor_catalog_age_seconds", "Time since this node saw the store's catalog advance.", d.registry.Catalog().MarkAge)
	m.Gauge("torpor_catalog_writer", "1 while this node writes the store's catalog.", func() int64 { return min(stats.Writing.Load(), 1) })
	m.Gauge("torpor_catalog_broken", "1 while this node knows a part of the catalog to be missing or damaged.",
		func() int64 { return boolToInt(stats.Broken.Load()) })
	m.Counter("torpor_catalog_segments_total", "Segments of the catalog that this node put.", stats.Segments.Load)
	m.Counter("torpor_catalog_snapshots_total", "Snapshots of the registry that this node put.", stats.Snapshots.Load)
	m.Counter("torpor_catalog_stored_bytes_total", "Bytes of both, for one copy.", stats.Bytes.Load)
	m.Counter("torpor_catalog_failures_total", "Segments and snapshots that this node failed to put.", stats.Failures.Load)
	m.Counter("torpor_catalog_takeovers_total", "Times that this node became the catalog's writer.", stats.Takeovers.Load)
	return nil
}

// liveNames returns the sorted names of the live nodes, or nil until the router has started.
func (d *daemon) liveNames() []string {
	if names := d.nodeNames.Load(); names != nil {
		return *names
	}
	return nil
}

// untilChecked repeats a check until it passes or fails for good. Without the store, nobody can tell whether the registry is old.
func (d *daemon) untilChecked(ctx context.Context, w *catalog.Writer, check func(context.Context) error) error {
	warned := time.Now()
	for {
		err := check(ctx)
		switch {
		case err == nil, ctx.Err() != nil, w.IsFinal(err):
			return err
		case time.Since(warned) >= checkWarning:
			d.Log.Warn("waiting to check the registry against the store's catalog", "error", err)
			warned = time.Now()
		}
		time.Sleep(checkRetry)
	}
}

// recordStart waits for the catalog to record that this node has joined, so that any earlier copy of the registry is seen to be old.
// A node starts even if the store refuses, because it may be needed to delete actors.
func (d *daemon) recordStart(ctx context.Context) error {
	err := d.registry.AwaitCatalog(ctx, 0, true)
	if errors.Is(err, kv.ErrCatalogStuck) {
		d.Log.Warn("this node starts, though the store's catalog is behind", "error", err)
		return nil
	}
	return err
}

func (d *daemon) newCatalogWriter() *catalog.Writer {
	w := &catalog.Writer{
		Catalog:  catalog.Catalog{Store: d.store.(store.ObjectStore), Key: d.packKey},
		Registry: d.registry,
		Node:     d.Name,
		Nodes:    d.liveNames,
		Log:      d.Log,
		Without:  d.Without,
	}
	_, onBucket := d.single.(*store.S3)
	w.StandsAlone = len(d.Registry) == 0
	w.NeedsTenure = onBucket && w.StandsAlone
	w.SharesStore = d.sharesStore()
	if !w.StandsAlone {
		w.MemoDir = d.Dir
	}
	return w
}
