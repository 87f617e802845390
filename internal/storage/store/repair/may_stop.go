package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

// MayStop returns nil if the named servers may stop for a while, and otherwise says why not. They may if saves can go on
// without them, and each of their packs has two copies on other servers that answer. full names the servers that have no room.
//
// Preconditions: the servers are on one machine, or in one zone.
func (c *Census) MayStop(ctx context.Context, names, full []string) error {
	servers := c.Store.Servers()
	q := actor.ShortageQuery{Need: replica.Copies - 1, Without: names, HeldBy: names}
	short, err := c.take(ctx, servers, q)
	// One that runs, and could not be listed, may hold any pack.
	runs := func(s *replica.Server) bool { return !s.Silent() && s.Do(ctx, s.Ping) == nil }
	if err == nil && slices.ContainsFunc(among(among(servers, names), short.Unheard), runs) {
		q.HeldBy = nil
		short, err = c.take(ctx, servers, q)
	}
	if err != nil {
		return fmt.Errorf("the copies of its packs cannot be counted: %w", err)
	}
	away := slices.Concat(names, short.Unheard)
	rest := slices.DeleteFunc(slices.Clone(servers), func(s *replica.Server) bool { return slices.Contains(away, s.Name) })
	takers := slices.DeleteFunc(slices.Clone(rest), func(s *replica.Server) bool { return s.Retiring || slices.Contains(full, s.Name) })
	// This also shows that there are three machines or zones, so that no pack's home has two of these servers.
	if !servers.CanDoWith(takers) {
		return fmt.Errorf("saves need %d store servers that have room, on two machines and in two zones, and %d would be left",
			replica.Copies, len(takers))
	}
	if packs := short.Packs(); packs > 0 {
		return fmt.Errorf("%d packs would have fewer than two copies, until repair has replaced those that are missing", packs)
	}
	set := c.Store.CatalogServers()
	if !c.Store.CatalogRestsOn(ctx, set) {
		set = c.Store.CatalogServers() // That call has learnt of any move.
		if !c.Store.CatalogRestsOn(ctx, set) {
			return errors.New("the catalog is moving to other servers")
		}
	}
	if left := len(among(rest, set)); set != nil && left < replica.Copies {
		return fmt.Errorf("the catalog needs %d of its servers (%s), and %d would be left", replica.Copies, strings.Join(set, ", "), left)
	}
	return nil
}
