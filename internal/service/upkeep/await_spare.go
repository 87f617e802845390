package upkeep

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// BeginRetirement marks a server as retiring. That mark keeps all puts off the server, so it first waits
// while the server is one of the last three that answer. Its retirement would stop every save, and could not end before another is back.
func (c Cluster) BeginRetirement(ctx context.Context, name string) error {
	for {
		listed, err := c.Registry.Stores().List(ctx)
		if err != nil {
			return err
		}
		needed, err := c.savesNeed(ctx, name, listed)
		if err != nil {
			return err
		}
		if !needed {
			err := c.Registry.Stores().MarkRetiringAmong(ctx, name, listed, replica.Copies)
			if errors.Is(err, storelist.ErrStoresChanged) { // Another retirement may have taken the spare.
				continue
			}
			return err
		}
		c.Tell(fmt.Sprintf("waiting: saves need %s while other servers are down, so start one of those, or add one first", name))
		if wait.Sleep(ctx, time.Second) != nil {
			return fmt.Errorf("%s has not begun to retire", name)
		}
	}
}

func (c Cluster) savesNeed(ctx context.Context, name string, listed []actor.StoreServer) (bool, error) {
	staying := slices.DeleteFunc(slices.Clone(listed), func(s actor.StoreServer) bool { return s.Retiring })
	if len(staying) <= replica.Copies { // The registry refuses that retirement.
		return false, nil
	}
	all := roster.Open(c.Keys, staying, slog.New(slog.DiscardHandler))
	defer all.Close()
	serving := OpenStaying(ctx, all, nil, c.Keys)
	defer serving.Close()
	up := serving.Servers()
	return len(up) == replica.Copies && slices.ContainsFunc(up, func(s *replica.Server) bool { return s.Name == name }), ctx.Err()
}
