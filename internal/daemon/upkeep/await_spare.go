package upkeep

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// AwaitSpare comes before a server is marked as retiring. That mark keeps all puts off the server, so AwaitSpare waits
// while it is one of the last three that answer. Its retirement would stop every save, and could not end before another is back.
func (c Cluster) AwaitSpare(ctx context.Context, name string) error {
	for {
		if needed, err := c.savesNeed(ctx, name); err != nil || !needed {
			return err
		}
		c.Tell(fmt.Sprintf("waiting: saves need %s while other servers are down, so start one of those, or add one first", name))
		if wait.Sleep(ctx, time.Second) != nil {
			return fmt.Errorf("%s has not begun to retire", name)
		}
	}
}

func (c Cluster) savesNeed(ctx context.Context, name string) (bool, error) {
	listed, err := c.Registry.Stores().List(ctx)
	staying := slices.DeleteFunc(listed, func(s actor.StoreServer) bool { return s.Retiring })
	if err != nil || len(staying) <= replica.Copies { // The registry refuses that retirement.
		return false, err
	}
	all := roster.Open(c.Keys, staying, slog.New(slog.DiscardHandler))
	defer all.Close()
	serving := OpenStaying(ctx, all, nil, c.Keys)
	defer serving.Close()
	up := serving.Servers()
	return len(up) == replica.Copies && slices.ContainsFunc(up, func(s *replica.Server) bool { return s.Name == name }), ctx.Err()
}
