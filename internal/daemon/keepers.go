package daemon

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// findKeepers follows the store servers, each of which has a keeper. A node that stands alone on a folder runs its own.
// A bucket and a shared folder have none.
//
// It comes after startCatalog, since only the node that has claimed a folder may take over its keeper.
func (d *daemon) findKeepers(ctx context.Context) error {
	d.keepers.Store(&d.Keepers)
	switch {
	case d.Store == "":
		watch, started := d.watching(ctx)
		defer started()
		return d.registry.WatchStores(watch, func(servers []actor.StoreServer) { d.keepers.Store(new(nodelog.KeepersOf(servers))) })
	case d.hasOwnKeeper():
		place, stop, err := nodelog.HostInFolder(d.Store, d.Keys.TLS(), d.Log)
		if err != nil {
			return err
		}
		d.atExit(func() error {
			stop()
			return nil
		})
		d.keepers.Store(&[]nodelog.Place{place})
	}
	return nil
}

func (d *daemon) hasOwnKeeper() bool {
	_, onFolder := d.single.(*store.Folder)
	return onFolder && len(d.Registry) == 0
}

// logPlaces is nodelog.Config.Cluster.
func (d *daemon) logPlaces() nodelog.Cluster {
	return nodelog.Cluster{Keepers: *d.keepers.Load(), Anchors: d.registry.Anchors(), Lone: d.hasOwnKeeper()}
}
