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

// Agreed fails with datakey.ErrNone, in place of the empty answer that lets a node propose a key, if an unlisted server holds data.
func (r *unlessEmptied) Agreed(ctx context.Context, key string) (string, error) {
	for {
		agreed, err := r.Registry.Agreed(ctx, key)
		if err != nil || agreed != "" {
			return agreed, err
		}
		unlisted, err := r.UnlistedStores(ctx)
		if err != nil {
			return "", err
		}
		if len(unlisted) > 0 {
			return "", fmt.Errorf("%w, but the registry omits store servers that hold data (%s), so it has been emptied: "+
				"run `torpor registry rebuild`, and start this node again. To begin a new cluster instead, give it a new secret",
				datakey.ErrNone, strings.Join(unlisted, ", "))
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
