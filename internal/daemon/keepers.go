package daemon

import (
	"context"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// findKeepers makes the client of the keepers. Each store server has a keeper, and a node that stands alone on a folder runs its own.
// A bucket and a shared folder have none.
//
// It comes after startCatalog, since only the node that has claimed a folder may take over its keeper.
func (d *daemon) findKeepers(ctx context.Context) error {
	var servers atomic.Pointer[[]actor.StoreServer]
	servers.Store(new([]actor.StoreServer))
	switch {
	case d.Store == "":
		watch, started := d.watching(ctx)
		defer started()
		if err := d.registry.Stores().Watch(watch, func(listed []actor.StoreServer) { servers.Store(&listed) }); err != nil {
			return err
		}
	case d.hasOwnKeeper():
		d.registry.HostKeeperIn(d.Store)
	default:
		return nil
	}
	d.logClient = nodelog.NewClient(nodelog.Config{
		Node:    d.Name,
		Machine: d.Machine,
		TLS:     d.Keys.TLS(),
		Cluster: func() nodelog.Cluster { return d.registry.LogPlaces(*servers.Load()) },
		Logger:  d.Log,
	})
	return nil
}

func (d *daemon) hasOwnKeeper() bool {
	_, onFolder := d.single.(*store.Folder)
	return onFolder && len(d.Registry) == 0
}
