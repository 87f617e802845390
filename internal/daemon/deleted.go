package daemon

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// This file takes the packs of deleted actors out of the node's disk cache. A DELETE tells every node. A sweep finds what
// that leaves: the deletions that the node has missed, and the packs that forks used then and use no more.

// These are judgements. After its first sweep, a node asks the registry about some owners in each sweepEvery.
// All the nodes together ask about sweptByAll, and one node about leastSwept to mostSwept.
const (
	sweepEvery = 10 * time.Second
	sweptByAll = 1000
	leastSwept = 10
	mostSwept  = 250
)

// Drop implements peer.Node. Of a deleted actor's packs, it leaves those on the disk that a fork or a snapshot uses.
func (n localNode) Drop(ctx context.Context, order peer.Drop) error {
	if !order.Deleted || n.d.runtime == nil {
		return n.Node.Drop(ctx, order)
	}
	order.Disk = false
	// The router waits only so long, and the packs must go even if it has given up.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), registryTimeout)
	defer cancel()
	if err := n.Node.Drop(ctx, order); err != nil {
		return err
	}
	return n.d.dropUnpinned(ctx, order.UID)
}

// dropUnpinned drops the cached packs of a deleted owner, but for those that are pinned.
func (d *daemon) dropUnpinned(ctx context.Context, owner actor.UID) error {
	free, err := d.registry.Garbage().Unpinned(ctx, owner, d.runtime.Engine.CachedPacks(owner))
	d.runtime.Engine.DropPacks(owner, free)
	return err
}

// sweepCache goes round the owners of the cached packs until ctx ends. Its first round does not rest, since the node has been down.
func (d *daemon) sweepCache(ctx context.Context) {
	for first := true; ctx.Err() == nil; first = false {
		owners := slices.Collect(maps.Keys(d.runtime.Engine.CachedOwners(func(actor.UID) bool { return true })))
		atOnce := min(max(sweptByAll/max(len(*d.nodeNames.Load()), 1), leastSwept), mostSwept)
		for i, owner := range owners {
			// An owner about which the registry cannot be asked is left to the next round.
			if now, err := d.registry.Garbage().Owner(ctx, owner); err == nil && now.Actor == nil && now.Template == nil && !now.Building {
				_ = d.dropUnpinned(ctx, owner)
			}
			if !first && (i+1)%atOnce == 0 && wait.Sleep(ctx, sweepEvery) != nil {
				return
			}
		}
		_ = wait.Sleep(ctx, sweepEvery)
	}
}
