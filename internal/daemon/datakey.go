package daemon

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// checkKeyEvery is how often a node lists the store's objects and reads the wrapped data key. A listing asks every store
// server, so with a thousand nodes each server is asked 17 times a second.
const checkKeyEvery = time.Minute

// loadDataKey sets d.packKey, and sees to it that the store keeps a copy.
func (d *daemon) loadDataKey(ctx context.Context) (err error) {
	var picker datakey.Registry = d.registry
	if d.Store == "" {
		picker = &unlessEmptied{Registry: d.registry, patience: d.announceWait}
	}
	d.packKey, err = datakey.LoadOrCreate(ctx, d.store.(datakey.Store), d.Keys, picker, d.Log)
	if err != nil {
		return fmt.Errorf("load the data key: %w", err)
	}
	d.background(d.keepDataKey)
	return nil
}

// announceWait is how long a node that has found the store servers empty gives others to announce their data. It is a judgement.
// A server that runs does so within half a second of the registry's start.
const announceWait = 2 * time.Second

// unlessEmptied keeps a node from proposing a data key to a registry that has been emptied for a rebuild.
type unlessEmptied struct {
	*registry.Registry
	patience time.Duration // patience is what is left of announceWait.
}

// refusedByKey is where a node that has served leaves its name in an empty registry, so that no other node founds a cluster there.
const refusedByKey = "refused-as-empty-by"

// rebuildAdvice ends the error of a node that refuses an emptied registry.
const rebuildAdvice = "Run `torpor registry rebuild`, and start this node again. " +
	"To begin a new cluster instead, stop every member, store server and node, and empty their folders"

// Agreed fails with datakey.ErrNone, in place of the empty answer that lets a node propose a key, if there has been a cluster before.
func (r *unlessEmptied) Agreed(ctx context.Context, key string) (string, error) {
	for {
		// The sign is read first, so it cannot come from a cluster that another node has founded meanwhile.
		sign, err := r.signOfEarlierCluster(ctx)
		if err != nil {
			return "", err
		}
		agreed, err := r.Registry.Agreed(ctx, key)
		if err != nil || agreed != "" {
			return agreed, err
		}
		if sign != "" {
			return "", fmt.Errorf("%w, but %s, so the registry has been emptied. %s", datakey.ErrNone, sign, rebuildAdvice)
		}
		if r.patience <= 0 {
			return "", nil
		}
		r.patience -= checkRetry
		if err := wait.Sleep(ctx, checkRetry); err != nil {
			return "", err
		}
	}
}

// signOfEarlierCluster says what other processes have told the registry of an earlier cluster. It returns "" if they have told it nothing.
func (r *unlessEmptied) signOfEarlierCluster(ctx context.Context) (string, error) {
	unlisted, err := r.UnlistedStores(ctx)
	if err != nil {
		return "", err
	}
	if len(unlisted) > 0 {
		return fmt.Sprintf("the registry omits store servers that hold data (%s)", strings.Join(unlisted, ", ")), nil
	}
	// A server keeps a list only from a cluster that has a catalog, so a first start that was interrupted leaves none.
	_, announced, err := r.StoreLists(ctx)
	if err != nil {
		return "", err
	}
	if len(announced) > 0 {
		return "a store server has kept the list of servers of an earlier cluster", nil
	}
	node, err := r.Registry.Agreed(ctx, refusedByKey)
	if err != nil || node == "" {
		return "", err
	}
	return fmt.Sprintf("the node %s has served in an earlier cluster", node), nil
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
