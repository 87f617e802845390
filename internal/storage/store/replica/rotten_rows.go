package replica

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// rowChecks bounds how many rows one listing has a server check at once.
const rowChecks = 8

// dropRottenRows takes out of a listing the names that nobody has put. It reports false if the listing must be made again,
// because a row went before it could be judged.
//
// An object's bare name can stop a node or a rebuild, and a rotten bit in a server's index makes a name. So a name that only one
// server lists counts only once that server has shown its needle. If the server cannot tell, the name stays, since it may be true.
func (s *Store) dropRottenRows(ctx context.Context, found listing) (settled bool) {
	earlier := s.provedNames.Load()
	proved := make(map[seaweed.Key]bool, len(found))
	doubtful := make(map[*Server][]seaweed.Key)
	var asked Servers
	for key, holders := range found {
		if len(holders) > 1 || earlier != nil && (*earlier)[key] {
			proved[key] = true
			continue
		}
		if doubtful[holders[0]] == nil {
			asked = append(asked, holders[0])
		}
		doubtful[holders[0]] = append(doubtful[holders[0]], key)
	}
	var mu sync.Mutex
	settled = true
	asked.Each(func(server *Server) {
		server.checkRows(ctx, doubtful[server], func(key seaweed.Key, err error) {
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err == nil:
				proved[key] = true
			case errors.Is(err, store.ErrNotFound):
				settled = false
			case errors.Is(err, seaweed.ErrRottenRow):
				s.log.Warn("ignoring a rotten row in the index of a store server", "server", server.Name, "volume", seaweed.CatalogVolume)
				delete(found, key)
			}
		})
	})
	s.provedNames.Store(&proved)
	return settled
}

// checkRows gives report the result of CheckRow for each key. It gives up on the rest once the server fails to answer.
func (s *Server) checkRows(ctx context.Context, keys []seaweed.Key, report func(seaweed.Key, error)) {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(rowChecks)
	for _, key := range keys {
		checks.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
			defer cancel()
			err := s.Do(ctx, func(ctx context.Context) error { return s.CheckRow(ctx, seaweed.CatalogVolume, key) })
			report(key, err)
			return ctx.Err()
		})
	}
	checks.Wait()
}
