package daemon

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/service/cooling"
	"github.com/torpor-dev/torpor/internal/service/gc"
	"github.com/torpor-dev/torpor/internal/storage/cold"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements. A node is calm while at most one worker in calmShare is in use.
const (
	calmShare   = 5
	warmTimeout = 5 * time.Second
)

// bucketTimes are judgements. The collector misses few packs, and each listing costs money.
type bucketTimes struct {
	beat, retry time.Duration // These are the rests after a beat, and after a first beat that has failed.
	sweep       time.Duration // sweep is the time between two sweeps.
	grace       time.Duration // grace is how long a dead pack stays, for a copy of the cluster that has yet to show itself.
}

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
		Warm:     d.isWarm,
		Stats:    stats,
		Log:      d.Log,
		Busy: func() bool {
			load, _ := d.node.Load(d.lifetime) // A node's own load has no error.
			return len(load.Running) > 0
		},
		Calm: func() bool {
			load, _ := d.node.Load(d.lifetime)
			return len(load.Running) <= load.Workers/calmShare
		},
	}
	var err error
	if cfg.Passed, err = crashPoint(); err != nil {
		return err
	}
	d.background(func(ctx context.Context) { cooling.Run(ctx, cfg) })
	if d.ColdStore != "" {
		d.background(d.beatInBucket)
		d.background(d.sweepBucket)
	}
	m := d.metrics
	m.Counter("torpor_cold_moves_total", "Sleepers that this node has moved to the bucket, compacted or tidied.", stats.Moved.Load)
	m.Counter("torpor_cold_live_bytes_total", "Live compressed bytes of those actors.", stats.Live.Load)
	m.Counter("torpor_cold_move_failures_total", "Such moves that failed, other than by a wake.", stats.Failed.Load)
	m.Gauge("torpor_cold_bucket_unusable", "1 if this node's last look at the cold tier's bucket failed.", stats.Stalled.Load)
	m.Gauge("torpor_cold_bucket_shared", "1 if this node deletes no cold pack, since a copy of the cluster may need it.", stats.Shared.Load)
	return nil
}

// isWarm asks an actor's last node whether it has anything of it. A node that is live, and does not say, is taken to.
func (d *daemon) isWarm(ctx context.Context, rec actor.Record) bool {
	ctx, cancel := context.WithTimeout(ctx, warmTimeout)
	defer cancel()
	for _, n := range d.router.Nodes() {
		if n.Node == rec.LastNode {
			warm, err := peer.WarmQuestion.Ask(ctx, d.dialer, n.Addr, rec.UID)
			return warm || err != nil
		}
	}
	return false
}

// hasWarm answers peer.WarmQuestion.
func (d *daemon) hasWarm(uid actor.UID) (bool, error) {
	if d.board.Load() == nil {
		return false, errStarting
	}
	return d.node.Has(uid) || d.runtime != nil && len(d.runtime.Engine.CachedPacks(uid)) > 0, nil
}

// bucketTimes returns the pace of the work in the bucket.
func (d *daemon) bucketTimes() bucketTimes {
	if d.Hurry {
		return bucketTimes{beat: time.Second, retry: time.Second, sweep: time.Second, grace: 3 * time.Second}
	}
	return bucketTimes{beat: time.Hour, retry: 15 * time.Second, sweep: 12 * time.Hour, grace: 7 * 24 * time.Hour}
}

// beatInBucket puts a beat now, and takes part in the later ones until ctx ends. The looks of package cooling report a bucket that fails.
func (d *daemon) beatInBucket(ctx context.Context) {
	times := d.bucketTimes()
	for d.tiered.Beat(ctx, 0, 0) != nil {
		if wait.Sleep(ctx, times.retry) != nil {
			return
		}
	}
	for ctx.Err() == nil {
		served, err := d.tiered.Served(ctx)
		if wait.Sleep(ctx, times.beat) == nil && err == nil {
			_ = d.tiered.Beat(ctx, served, times.beat) // A beat that fails only puts deletions off.
		}
	}
}

// sweepBucket frees the bucket's garbage until ctx ends. One node does it all, because each would have to list it all.
// It goes by the time that the beats count, so that nodes which are often restarted sweep too.
func (d *daemon) sweepBucket(ctx context.Context) {
	times := d.bucketTimes()
	detector := gc.NewDetector(d.registry, d.tiered, d.packKey)
	detector.Proof = &gc.Proof{Check: d.checkBeforeDeleting}
	for ctx.Err() == nil {
		before, err := d.tiered.Served(ctx)
		for now := before; wait.Sleep(ctx, times.beat/4) == nil && err == nil && now/times.sweep == before/times.sweep; {
			now, err = d.tiered.Served(ctx)
		}
		if err == nil && d.isSteward() {
			err = d.tiered.Sweep(ctx, detector, times.grace)
		}
		if err != nil && ctx.Err() == nil {
			d.Log.Warn("cannot sweep all of the cold tier", "error", err)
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
