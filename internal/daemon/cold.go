package daemon

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/daemon/cooling"
	"github.com/torpor-dev/torpor/internal/daemon/gc"
	"github.com/torpor-dev/torpor/internal/storage/cold"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// bucketSweepPause is the rest between two sweeps of the cold tier. The collector misses few packs, and each listing costs money.
const bucketSweepPause = 12 * time.Hour

// joinTiers makes the store of both tiers. It does not call the bucket, so a node starts while that is away.
func (d *daemon) joinTiers(context.Context) (err error) {
	d.tiered = cold.Tiered(d.store.(store.Counter), d.registry)
	d.tiered.URL = d.ColdStore
	if d.ColdStore != "" {
		d.tiered.Ledger = d.registry.ColdClaims()
		d.tiered.Home, d.tiered.FormerHome, err = cold.HomeOf(d.Dir)
	}
	return err
}

// startCooling takes on this node's share of moving the actors that have slept for long.
func (d *daemon) startCooling(context.Context) error {
	stats := new(cooling.Stats)
	cfg := cooling.Config{
		Registry: d.registry,
		Store:    d.store,
		Tiered:   d.tiered,
		Key:      d.packKey,
		After:    d.ColdAfter,
		Self:     d.self.Holder,
		Alive:    d.router.Alive,
		Close:    d.router.CloseSleeper,
		Stats:    stats,
		Log:      d.Log,
		Busy: func() bool {
			load, _ := d.node.Load(d.lifetime) // A node's own load has no error.
			return len(load.Running) > 0
		},
	}
	var err error
	if cfg.Passed, err = crashPoint(); err != nil {
		return err
	}
	d.background(func(ctx context.Context) { cooling.Run(ctx, cfg) })
	if d.ColdStore != "" {
		d.background(d.sweepBucket)
	}
	m := d.metrics
	m.Counter("torpor_cold_moves_total", "Cold actors that this node has moved to the bucket, or compacted.", stats.Moved.Load)
	m.Counter("torpor_cold_live_bytes_total", "Live compressed bytes of those actors.", stats.Live.Load)
	m.Counter("torpor_cold_move_failures_total", "Such moves that failed, other than by a wake.", stats.Failed.Load)
	m.Gauge("torpor_cold_bucket_unusable", "1 if this node's last look at the cold tier's bucket failed.", stats.Stalled.Load)
	m.Gauge("torpor_cold_bucket_shared", "1 if this node deletes no cold pack, since a copy of the cluster may need it.", stats.Shared.Load)
	return nil
}

// sweepBucket deletes the dead cold packs that the collector has missed, until ctx ends.
func (d *daemon) sweepBucket(ctx context.Context) {
	pause := bucketSweepPause
	if d.Hurry {
		pause = time.Second
	}
	detector := gc.NewDetector(d.registry, d.tiered, d.packKey)
	detector.Proof = &gc.Proof{Check: d.checkBeforeDeleting}
	nodes := func() []string { return *d.nodeNames.Load() }
	dead := func(ctx context.Context, id actor.PackID) (bool, error) {
		if dead, err := detector.Dead(ctx, id); !dead {
			return false, err
		}
		return d.tiered.MayDelete(ctx)
	}
	for wait.Sleep(ctx, pause) == nil {
		if bucket, _ := d.tiered.Bucket(ctx); bucket != nil { // Otherwise the cluster's folder has yet to be made, or found.
			repair.Run(ctx, repair.Config{Store: bucket, Self: d.Name, Nodes: nodes, Dead: dead, ScrubPause: pause, Log: d.Log})
		}
	}
}

// fetchCold is Fetch for an actor that needs the cold tier. If it has no head, it starts from a snapshot of a cold actor.
func (l link) fetchCold(ctx context.Context, rec actor.Record) error {
	root := rec.Head.Root
	if root.IsZero() {
		t, err := l.d.registry.Templates().Of(ctx, rec)
		if err != nil {
			return err
		}
		root = t.Root
	}
	return l.d.runtime.Engine.FetchCold(ctx, rec.UID, root)
}
