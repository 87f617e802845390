package daemon

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// checkKeyEvery is how often a node lists the store's objects and reads the wrapped data key. A listing asks every store
// server, so with a thousand nodes each server is asked 17 times a second.
const checkKeyEvery = time.Minute

// loadDataKey sets d.packKey, and sees to it that the store keeps a copy. Only a node that stands alone makes one: see requireFounded.
func (d *daemon) loadDataKey(ctx context.Context) (err error) {
	d.packKey, err = datakey.LoadOrCreate(ctx, d.store.(datakey.Store), d.Keys, d.registry, d.Log)
	if err != nil {
		return fmt.Errorf("load the data key: %w", err)
	}
	d.background(d.keepDataKey)
	return nil
}

func (d *daemon) keepDataKey(ctx context.Context) {
	tick := time.NewTicker(checkKeyEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		repaired, err := datakey.Repair(ctx, d.store.(store.ObjectStore), d.Keys, d.packKey)
		if errors.Is(err, datakey.ErrDisplaced) {
			d.registry.Disown(err)
			return
		}
		if repaired {
			d.Log.Error("the store had lost the wrapped data key, and this node has put it back")
		} else if err != nil && ctx.Err() == nil {
			d.Log.Warn("cannot check the wrapped data key", "error", err)
		}
	}
}
