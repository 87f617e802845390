package daemon

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/service/gc"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/cold"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

// checkBeforeDeleting checks the registry against the store's catalog. If either is old, the node stops.
func (d *daemon) checkBeforeDeleting(ctx context.Context) error {
	c := catalog.Catalog{Store: store.Under(d.store.(store.ObjectStore), store.Quorum{SkipSilent: true}), Key: d.packKey}
	err := c.Check(ctx, d.registry)
	if errors.Is(err, catalog.ErrBehind) {
		d.registry.Disown(fmt.Errorf("%w: run `torpor registry rebuild`, and start this node again", err))
	} else if errors.Is(err, catalog.ErrStoreBehind) && d.sharesStore() {
		d.registry.Disown(err) // This node may never be the catalog's writer, which would notice that by itself.
	}
	return err
}

// startRepair takes on this node's share of keeping the store whole and small.
func (d *daemon) startRepair(context.Context) error {
	nodes := func() []string { return *d.nodeNames.Load() }
	collected := new(gc.Stats)
	stats := new(repair.Stats)
	proof := &gc.Proof{Check: d.checkBeforeDeleting}
	detector := gc.NewDetector(d.registry, cold.Impatient(d.tiered), d.packKey)
	detector.Proof = proof
	detector.StandIn, _ = d.nodeRuntime.(gc.StandIn)
	collecting := gc.Config{
		Registry: d.registry,
		Store:    d.store,
		Key:      d.packKey,
		Proof:    proof,
		StandIn:  detector.StandIn,
		Self:     d.Name,
		Nodes:    nodes,
		Stats:    collected,
		Log:      d.Log,
	}
	d.askRepair = make(chan chan<- struct{})
	repairing := repair.Config{
		Store: d.store,
		Link:  &d.link,
		Self:  d.Name,
		Nodes: nodes,
		Check: checkpoint.CheckPack,
		Dead:  detector.Dead,
		Stats: stats,
		Log:   d.Log,

		Filled:     d.registry.Stores().MarkFilled,
		Starts:     d.registry.Stores(),
		Asked:      d.askRepair,
		Census:     d.startUpkeep(nodes),
		NodesOn:    d.nodesByMachine(),
		Bookmarks:  d.registry.Stores(),
		Authentic:  datakey.Authenticator(d.Keys, d.packKey),
		TrueFrames: d.packKey.HasOnlyTrueFrames,
		Superseded: func(ctx context.Context, o store.Object) (bool, error) {
			return datakey.Superseded(ctx, d.store.(store.ObjectStore), d.Keys, d.packKey, o)
		},
	}
	if d.Hurry {
		collecting.Every = 20 * time.Millisecond
		collecting.Linger = 2 * time.Second
		repairing.Every = 500 * time.Millisecond
		repairing.Grace = time.Second
		repairing.ScrubRate = 64 << 20
		repairing.ScrubPause = 500 * time.Millisecond
	}
	collectedCold := new(gc.Stats)
	d.background(func(ctx context.Context) { gc.RunTiered(ctx, collecting, d.tiered, collectedCold) })
	d.background(func(ctx context.Context) { repair.Run(ctx, repairing) })
	if d.runtime != nil {
		d.background(d.sweepCache)
	}

	m := d.metrics
	m.Counter("torpor_collected_packs_total", "Dead packs that the collector deleted.",
		func() int64 { return collected.Packs.Load() + collectedCold.Packs.Load() })
	m.Gauge("torpor_garbage_notes", "Notes of garbage that wait for this node's collector.", collected.Waiting.Load)
	m.Counter("torpor_repair_dead_packs_total", "Dead packs that the collector had missed, and repair deleted.", stats.DeadDeleted.Load)
	copies, ok := d.store.(*replica.Store)
	if !ok {
		return nil
	}
	m.Counter("torpor_repair_copies_total", "Copies that repair made.", stats.Copied.Load)
	m.Counter("torpor_repair_damaged_total", "Damaged copies that repair met.", stats.Damaged.Load)
	m.Counter("torpor_repair_hopeless_total", "Times that a pack had no good copy to mend from.", stats.Unrepairable.Load)
	m.Counter("torpor_repair_trimmed_total", "Spare copies removed.", stats.Trimmed.Load)
	m.Counter("torpor_repair_scrubbed_bytes_total", "Bytes that the scrubber has verified.", stats.ScrubbedBytes.Load)
	m.Counter("torpor_repair_reviewed_rows_total", "Rows of the servers' indexes that reviews have read.", stats.ReviewedRows.Load)
	m.Counter("torpor_repair_vacuums_total", "Volumes rewritten without their garbage.", stats.Vacuums.Load)
	m.Gauge("torpor_repair_unsettled_packs", "Packs that the last review could not put in order.", stats.Unsettled.Load)
	m.Counter("torpor_store_direct_reads_total", "Reads served from the files of a store server on this machine.",
		func() int64 { return copies.Stats().Direct })
	m.Counter("torpor_store_hedges_total", "Reads sent to a second server because the first was slow.",
		func() int64 { return copies.Stats().Hedges })
	m.Counter("torpor_store_detours_total", "Copies put on a server that their pack does not prefer.",
		func() int64 { return copies.Stats().Detours })
	m.Counter("torpor_store_bad_copies_total", "Reads that met a damaged copy.", func() int64 { return copies.Stats().BadCopies })
	m.Gauge("torpor_store_silent_servers", "Store servers that do not answer this node.", func() int64 { return int64(copies.Stats().Silent) })
	return nil
}
