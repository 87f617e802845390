package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// At each checkKeyEvery, up to keyCheckers nodes list the store's objects and read the wrapped data key. A listing reads
// the list of all store servers, so if every node made one, the cost would grow as the square of the cluster. Both are judgements.
const (
	checkKeyEvery = time.Minute
	keyCheckers   = 16
)

// checksKey reports whether a node has its turn in a round. nodes has the sorted names of the live nodes.
func checksKey(nodes []string, node string, round int) bool {
	place, _ := slices.BinarySearch(nodes, node)
	rounds := max(1, (len(nodes)+keyCheckers-1)/keyCheckers)
	return (place+round)%rounds == 0
}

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
	for round := 0; ; round++ {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if nodes := d.nodeNames.Load(); nodes != nil && !checksKey(*nodes, d.Name, round) {
			continue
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
