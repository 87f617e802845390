package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/store/seaweed"
)

// Names calls fn, one at a time, with every pack that has a good copy. The servers read one copy of
// each to say its name, so this is slow. It can do without as many of them as a pack can.
func (s *Store) Names(ctx context.Context, fn func(actor.PackID) error) error {
	var mu sync.Mutex
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(16)
	for volume := 1; volume < seaweed.CatalogVolume; volume++ {
		work.Go(func() error {
			return s.namesIn(ctx, volume, func(id actor.PackID) error {
				mu.Lock()
				defer mu.Unlock()
				return fn(id)
			})
		})
	}
	return work.Wait()
}

func (s *Store) namesIn(ctx context.Context, volume int, fn func(actor.PackID) error) error {
	named := map[seaweed.Key]bool{}
	var failures []error
	for _, server := range s.Servers() {
		var keys map[seaweed.Key]bool
		err := server.Do(ctx, func(ctx context.Context) (err error) {
			keys, err = server.List(ctx, volume)
			return err
		})
		for key := range keys {
			if named[key] {
				continue
			}
			var id actor.PackID
			err = server.Do(ctx, func(ctx context.Context) (err error) {
				id, err = server.Identify(ctx, volume, key)
				return err
			})
			if final(err) || errors.Is(err, seaweed.ErrMisfiled) {
				err = nil
				continue
			} else if err != nil {
				break
			}
			named[key] = true
			if err := fn(id); err != nil {
				return err
			}
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", server.Name, err))
		}
	}
	if len(failures) >= min(Copies, len(s.Servers())) {
		return fmt.Errorf("list the store's packs: %w", errors.Join(append(failures, ErrTooFew)...))
	}
	return nil
}
