package daemon

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

const aheadProblem = "it has a part of the catalog that a rebuild went without, so confirmed work has been lost. " +
	`Stop it, and keep its folder: see "A server that is ahead" in docs/recovery.md`

// withStoresAhead gives a problem to each store server that has reported itself ahead of a rebuild: see storelist.Gap.
// listed is the result of stores. A server that is not among them is added, for as long as it runs.
func (d *daemon) withStoresAhead(ctx context.Context, listed []actor.Member) ([]actor.Member, error) {
	ahead, err := d.registry.Stores().Ahead(ctx)
	unlisted := make([]actor.Member, len(ahead))
	var asking errgroup.Group
	for i, s := range ahead {
		m := actor.Member{Role: "store", Name: s.Name, Addr: s.Addr, State: "ignored", Problem: aheadProblem}
		if at := slices.IndexFunc(listed, func(l actor.Member) bool { return l.Name == s.Name }); at >= 0 {
			listed[at].Problem = aheadProblem
			continue
		}
		if slices.ContainsFunc(listed, func(l actor.Member) bool { return l.Addr == s.Addr }) {
			continue // Another server has taken its address.
		}
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			if seaweed.Serves(ctx, s.Addr, d.Keys) == nil {
				unlisted[i] = m
			}
			return nil
		})
	}
	_ = asking.Wait()
	return append(listed, slices.DeleteFunc(unlisted, func(m actor.Member) bool { return m.Name == "" })...), err
}
