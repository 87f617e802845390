package daemon

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/node/instance"
	"github.com/torpor-dev/torpor/internal/storage/builds"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements.
const (
	// buildsStagger spreads out the first looks of nodes that start together. A put takes about half a second, so most of them
	// then find that another has made it.
	buildsStagger = 2 * time.Second
	// mendBuildsEvery is the time between later looks, and retryBuildsAfter the time after one that has failed.
	mendBuildsEvery  = 10 * time.Minute
	retryBuildsAfter = 10 * time.Second
)

func (d *daemon) newBuildKeeper() *builds.Keeper {
	return &builds.Keeper{
		Shelf:     builds.Shelf{Store: d.store.(store.ObjectStore), Key: d.packKey},
		Installed: filepath.Join(d.Bin, "sandbox"),
		Fetched:   filepath.Join(d.Dir, "builds"),
	}
}

// fetchingRuntime implements node.BuildFetcher.
type fetchingRuntime struct {
	*instance.Runtime
	keeper *builds.Keeper
}

func (rt fetchingRuntime) FetchBuild(ctx context.Context, build string) (bool, error) {
	err := rt.keeper.Obtain(ctx, build)
	if errors.Is(err, builds.ErrNotStored) {
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("fetch sandbox build %s: %w", build, err)
	}
	return true, nil
}

// keepNewestBuild returns once the store has the build that guests boot on. A new template waits for that, so that
// the first saves of its actors need not.
func (d *daemon) keepNewestBuild(ctx context.Context) error {
	return d.nodeRuntime.(fetchingRuntime).keeper.Keep(ctx, d.runtime.NewestBuild())
}

// keepBuilds sees to it that the store has each build that this node has, unless that is retired. It runs until ctx ends.
// A folder that appears later may still be being copied, so its build is put only when a guest of it is saved.
func (d *daemon) keepBuilds(ctx context.Context, keeper *builds.Keeper) {
	atStart := keeper.Local()
	keep := keeper.Keep
	var pause time.Duration
	if len(d.Registry) > 0 {
		pause = rand.N(buildsStagger)
	}
	for wait.Sleep(ctx, pause) == nil {
		retired, err := d.registry.SandboxBuilds().Retired(ctx)
		if err == nil {
			for _, build := range keeper.Local() {
				if slices.Contains(retired, build) {
					err = errors.Join(err, keeper.Forget(ctx, build))
				} else if slices.Contains(atStart, build) {
					err = errors.Join(err, keep(ctx, build))
				}
			}
		}
		if err == nil {
			keep, pause = keeper.Mend, mendBuildsEvery
		} else if ctx.Err() == nil {
			d.Log.Warn("cannot keep this node's sandbox builds in the store", "error", err)
			pause = retryBuildsAfter
		}
	}
}
