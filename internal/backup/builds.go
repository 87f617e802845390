package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/builds"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A node puts its builds in the first seconds after its start, which a backup that follows an upgrade must allow for.
const (
	buildPatience = 10 * time.Second
	buildPause    = 250 * time.Millisecond
)

// copyBuilds copies the sandbox builds that a listing of the source has.
func (c *copier) copyBuilds(ctx context.Context, source store.ObjectStore) error {
	objects, err := source.Objects(ctx)
	if err != nil {
		return err
	}
	return c.copyPacks(ctx, "a sandbox build", packsHolding(ofKinds(objects, store.KindBuild)))
}

// completeBuilds is checkBuilds for a new backup. It first gives the destination whatever the source has of a build that is not whole.
//
// Preconditions: no other call of c is in progress.
func (c *copier) completeBuilds(ctx context.Context, source store.ObjectStore, d Destination, all []registry.Named) error {
	for began := time.Now(); time.Since(began) < buildPatience; {
		broken, err := c.brokenBuilds(ctx, d, all)
		if err != nil || len(broken) == 0 {
			return err
		}
		c.reread = true
		if err := errors.Join(wait.Sleep(ctx, buildPause), c.copyBuilds(ctx, source)); err != nil {
			return err
		}
	}
	return c.checkBuilds(ctx, d, all)
}

// checkBuilds notes as damaged each checkpoint whose sandbox build is not whole in the destination.
func (c *copier) checkBuilds(ctx context.Context, d Destination, all []registry.Named) error {
	broken, err := c.brokenBuilds(ctx, d, all)
	for _, n := range all {
		if broken[n.Build] {
			c.noteDamage(n.What, fmt.Errorf("its memory needs sandbox build %s, which the backup does not have whole", n.Build))
		}
	}
	return err
}

// brokenBuilds returns the sandbox builds that some checkpoints need, and that are not whole in the destination.
func (c *copier) brokenBuilds(ctx context.Context, d Destination, all []registry.Named) (map[string]bool, error) {
	broken := map[string]bool{}
	seen := map[string]bool{"": true}
	for _, n := range all {
		if seen[n.Build] {
			continue
		}
		seen[n.Build] = true
		whole, err := c.hasBuild(ctx, d, n.Build)
		if err != nil {
			return nil, err
		}
		if !whole {
			broken[n.Build] = true
		}
	}
	return broken, nil
}

func (c *copier) hasBuild(ctx context.Context, d Destination, build string) (bool, error) {
	var copies []builds.Listing
	err := patiently(ctx, func() (err error) {
		copies, err = builds.Shelf{Store: d.Store, Key: d.Key}.Find(ctx, build)
		if errors.Is(err, builds.ErrNotStored) {
			return nil
		}
		return err
	})
	for _, listing := range copies {
		if err := inParallel(ctx, packsHolding(listing.Objects()), 1, c.copyPack); !isLost(err) {
			return err == nil, err
		}
	}
	return false, err
}
