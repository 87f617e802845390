package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements. Only a build makes the cache grow, so it is each build that trims it, at its end.
const (
	// DefaultCacheSize and mostSteps bound the build cache.
	DefaultCacheSize = 20 << 30
	mostSteps        = 500
	// A build reports its steps once in reportEvery. Those that have not been reported for abandonedAfter are no running build's.
	reportEvery    = 20 * time.Second
	abandonedAfter = 2 * time.Minute
)

// keepUsed keeps other builds from trimming this one's steps, and from taking its actor for abandoned, until stop is called.
func (b *build) keepUsed(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	keeping.Go(func() {
		for wait.Sleep(ctx, reportEvery) == nil {
			_ = b.reportUsed(ctx) // The next report makes up for one that fails.
		}
	})
	return func() {
		cancel()
		keeping.Wait()
	}
}

func (b *build) reportUsed(ctx context.Context) error {
	for some := range slices.Chunk(b.usedSteps(), mostSteps) {
		if _, err := b.API.UseCachedSteps(ctx, some...); err != nil {
			return err
		}
	}
	return nil
}

// tidy deletes the build's actor, and trims the cache. What fails here is left for the next build, and does not fail this one.
func (b *build) tidy(ctx context.Context) {
	err := b.dropWorker(ctx)
	if err == nil && ctx.Err() == nil {
		err = b.trim(ctx)
	}
	if err != nil {
		fmt.Fprintf(b.Log, "==> The build cache could not be tidied: %v\n", err)
	}
}

func (b *build) trim(ctx context.Context) error {
	// With one time for all of them, a step is never older than those that follow from it.
	if err := b.reportUsed(ctx); err != nil {
		return err
	}
	cache, err := deleteAbandonedActors(ctx, b.API)
	if err != nil {
		return err
	}
	mine := b.usedSteps()
	excess := slices.DeleteFunc(beyondBounds(cache.Steps, cmp.Or(b.CacheSize, DefaultCacheSize)), func(s client.CachedStep) bool {
		return mayBeInUse(s, cache.Now) && !hasStep(mine, s.Name)
	})
	_, err = deleteSteps(ctx, b.API, excess)
	return err
}

func mayBeInUse(s client.CachedStep, now time.Time) bool { return now.Sub(s.Used) < abandonedAfter }

// SortByUse puts the steps that were used last first, and those of one build in their order.
func SortByUse(steps []client.CachedStep) {
	slices.SortFunc(steps, func(a, b client.CachedStep) int { return cmp.Or(b.Used.Compare(a.Used), a.Created.Compare(b.Created)) })
}

// beyondBounds returns the steps that must go for the cache to fit. A step goes no sooner than those that follow from it,
// since they keep its packs, and cannot be found without it.
func beyondBounds(steps []client.CachedStep, size int64) []client.CachedStep {
	SortByUse(steps)
	for i, s := range steps {
		size -= s.Bytes
		if size < 0 || i == mostSteps {
			return steps[i:]
		}
	}
	return nil
}

// deleteAbandonedActors deletes the actors of builds that were killed, and returns the cache.
func deleteAbandonedActors(ctx context.Context, api *client.Client) (client.BuildCache, error) {
	prefix, err := api.BuildCachePrefix(ctx)
	if err != nil {
		return client.BuildCache{}, err
	}
	// The actors are read first: a build reports a step before it makes an actor of it.
	workers, _, err := api.ActorsWithPrefix(ctx, prefix, "", 1000)
	if err != nil {
		return client.BuildCache{}, err
	}
	cache, err := api.BuildCache(ctx)
	for _, w := range workers {
		isAbandoned := func(s client.CachedStep) bool { return s.Name == w.Template && !mayBeInUse(s, cache.Now) }
		if slices.ContainsFunc(cache.Steps, isAbandoned) {
			err = errors.Join(err, deleteActor(ctx, api, w.ID))
		}
	}
	return cache, err
}

// deleteSteps returns those that it has left, because an actor uses them.
func deleteSteps(ctx context.Context, api *client.Client, steps []client.CachedStep) (left []client.CachedStep, _ error) {
	for _, s := range slices.Backward(steps) {
		err := api.DeleteTemplate(ctx, s.Name)
		if client.Code(err) == client.Conflict {
			left = append(left, s)
		} else if err != nil && client.Code(err) != client.NotFound {
			return nil, err
		}
	}
	return left, nil
}

// ClearCache deletes all cached steps but those that a build's actor uses. Templates keep what they share with them.
func ClearCache(ctx context.Context, api *client.Client) (deleted, left int, _ error) {
	cache, err := deleteAbandonedActors(ctx, api)
	if err != nil {
		return 0, 0, err
	}
	inUse, err := deleteSteps(ctx, api, cache.Steps)
	return len(cache.Steps) - len(inUse), len(inUse), err
}
