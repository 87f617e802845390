package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// Package datakey needs these methods of the store's servers.

// HasPacks reports whether any server holds part of a checkpoint. It tolerates as many failed servers as a pack does.
func (s *Store) HasPacks(ctx context.Context) (bool, error) {
	var found atomic.Bool
	failures := s.askAll(ctx, func(ctx context.Context, server *Server) error {
		status, err := server.Status(ctx)
		for i, v := range status.Volumes {
			if !v.Open() {
				err = fmt.Errorf("volume %d is not open", i+1)
			}
			if v.ID != seaweed.CatalogVolume && v.Puts > v.Deletes {
				found.Store(true)
			}
		}
		return err
	})
	if !found.Load() && len(failures) >= min(Copies, len(s.Servers())) {
		return false, fmt.Errorf("look for packs: %w: %v", ErrTooFew, failures)
	}
	return found.Load(), nil
}

// EraseObjects deletes the chosen objects, and has their bytes removed from the servers' files.
// It fails unless every server has done so, because repair would bring an object back from a single copy.
func (s *Store) EraseObjects(ctx context.Context, chosen func(store.Object) bool) error {
	failures := s.askAll(ctx, func(ctx context.Context, server *Server) error { return eraseOn(ctx, server, chosen) })
	if len(failures) > 0 {
		return fmt.Errorf("erase objects, which needs every store server: %v", failures)
	}
	return nil
}

// eraseOn does EraseObjects on one server, and checks that it worked.
func eraseOn(ctx context.Context, server *Server, chosen func(store.Object) bool) error {
	const volume = seaweed.CatalogVolume
	keys, err := server.List(ctx, volume)
	if err != nil {
		return err
	}
	for key := range keys {
		if !chosen(key.Object()) {
			continue
		}
		if err := server.Erase(ctx, volume, key); err != nil {
			return err
		}
	}
	// A deletion only marks the bytes as garbage. An earlier call may have left such garbage, so the vacuum is unconditional.
	if err := server.Vacuum(ctx, volume, 0); err != nil {
		return err
	}

	// Neither Erase nor Vacuum says whether it worked.
	if keys, err = server.List(ctx, volume); err != nil {
		return err
	}
	for key := range keys {
		if chosen(key.Object()) {
			return fmt.Errorf("object %s is still there", key.Object())
		}
	}
	status, err := server.Status(ctx)
	if err != nil {
		return err
	}
	if v := status.Volumes[volume-1]; !v.Open() || v.Deletes > 0 {
		return errors.New("its catalog volume has not been vacuumed")
	}
	return nil
}

// askAll calls every server at once, and returns the errors.
func (s *Store) askAll(ctx context.Context, call func(context.Context, *Server) error) (failures []error) {
	var mu sync.Mutex
	s.Servers().Each(func(server *Server) {
		err := server.callUnlessSilent(ctx, giveUpAfter, func(ctx context.Context) error { return call(ctx, server) })
		if err != nil {
			mu.Lock()
			defer mu.Unlock()
			failures = append(failures, fmt.Errorf("%s: %w", server.Name, err))
		}
	})
	return failures
}
