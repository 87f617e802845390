package replica

import (
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

var _ store.DirectReader = (*Store)(nil)

// ReadInto implements store.DirectReader. It tries one of the copies that a pack should have: this machine's, or else that of the
// server to which this process has the fewest calls open. So a sweep draws on all of them, and a slow one gets little of it.
func (s *Store) ReadInto(ctx context.Context, id actor.PackID, off, n int, buf []byte) (data []byte, err error) {
	copies := s.Servers().First(seaweed.GroupOfPack(id))
	if i := slices.IndexFunc(copies, func(server *Server) bool { return server.files != nil }); i >= 0 {
		if data, err = copies[i].files.ReadInto(id, off, n, buf); err == nil {
			s.direct.Add(1)
		}
		return data, err
	}
	err = s.Link.Do(ctx, n, func() error {
		copies = slices.DeleteFunc(copies, func(server *Server) bool { return server.Silent() })
		if len(copies) == 0 {
			return errSilent
		}
		idlestFirst(copies)
		return copies[0].call(ctx, func(ctx context.Context) (err error) {
			data, err = copies[0].GetInto(seaweed.CallerChecks(ctx), id, off, n, buf)
			return err
		})
	})
	return data, err
}
