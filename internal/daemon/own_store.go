package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements.
const (
	// checkPlaceEvery is how often a node looks whether its folders are still at their paths, and its store still its own.
	checkPlaceEvery = 250 * time.Millisecond
	// storeLockTimeout lets a process that has just been killed finish dying.
	storeLockTimeout = 3 * time.Second
)

// holdFolders opens the node's own folder, and its store if that is a folder or a bucket. It makes nothing in the store.
// All the later steps use this one client, so that what they check is what the node then writes to.
func (d *daemon) holdFolders(ctx context.Context) (err error) {
	if d.Dir != "" { // A lone router has no folder, and nor has a node of test/fleet.
		if d.dir, err = os.Open(d.Dir); err != nil {
			return err
		}
		d.atExit(d.dir.Close)
	}
	if d.Store == "" {
		return nil
	}
	if d.single, err = store.Find(ctx, d.Store); err != nil {
		return err
	}
	if bucket, ok := d.single.(*store.S3); ok {
		d.Log.Info("the store is a bucket", "endpoint", bucket.Endpoint())
		bucket.TakesSaves = true
	}
	d.atExit(d.single.Close)
	return nil
}

// keepPlace stops the node at once if checkPlace fails. Nothing waits for that check, since a dead mount may block it.
func (d *daemon) keepPlace(context.Context) error {
	if err := d.checkPlace(); err != nil {
		return err
	}
	ctx, started := d.watching(d.lifetime)
	started()
	go func() {
		for wait.Tick(ctx, checkPlaceEvery) == nil {
			if err := d.checkPlace(); err != nil && ctx.Err() == nil {
				d.registry.Disown(err)
				return
			}
		}
	}()
	return nil
}

// checkPlace returns an error if the store has another writer, or if a disk that came late hides a folder that this node
// uses. The node would go on in the hidden folder and harm nothing, but its next start would not find what it had saved.
func (d *daemon) checkPlace() error {
	held, heldErr := d.dir.Stat()
	now, err := os.Stat(d.Dir)
	if heldErr == nil && err == nil && !os.SameFile(held, now) {
		return fmt.Errorf("%s is no longer the folder in which this node started: mount its disk before the node starts", d.Dir)
	}
	if folder, ok := d.single.(*store.Folder); ok && folder.Hidden() {
		return fmt.Errorf("%s now leads to another store than the one on which this node started: mount its disk before the node starts",
			d.Store)
	}
	if d.single == nil {
		return nil
	}
	return d.single.Contested()
}

// claimStore keeps a node that stands alone from running beside a copy of itself. Such a copy has a registry that is
// level with the catalog, so it needs no rebuild, and nothing else would refuse it.
//
// A folder has a lock for each generation, because a registry that is rebuilt must be able to supersede a frozen node.
// A bucket has no locks, so there the node asks whether the catalog still has a writer, and later takes a tenure.
func (d *daemon) claimStore(ctx context.Context, c catalog.Catalog) error {
	if len(d.Registry) > 0 || d.single == nil {
		return nil
	}
	state, err := d.registry.Catalog().State(ctx)
	if err != nil {
		return err
	}
	folder, ok := d.single.(*store.Folder)
	if !ok {
		return c.RefuseLiveWriter(ctx, state)
	}
	deadline := time.Now().Add(storeLockTimeout)
	for {
		lock, err := folder.Lock(int64(state.Generation))
		switch {
		case err == nil:
			d.atExit(lock.Close)
			return nil
		case !errors.Is(err, store.ErrLocked):
			return err
		case time.Now().After(deadline):
			return catalog.ErrInUse
		}
		if err := wait.Sleep(ctx, checkRetry); err != nil {
			return err
		}
	}
}
