package daemon

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/store/seaweed"
)

// members examines every process of the cluster, so that an operator knows when the next may be restarted.
func (d *daemon) members(ctx context.Context) ([]actor.Member, error) {
	registry, err := d.registry.Members(ctx)
	if err != nil {
		return nil, err
	}
	stores, err := d.stores(ctx)
	var nodes []actor.Member
	for _, load := range d.router.Loads(ctx, func(actor.Holder) bool { return true }) {
		m := actor.Member{Role: "node", Name: load.Node.Node, Addr: load.Addr, State: load.State()}
		if !load.Reachable {
			m.State, m.Problem = "down", "it has a lease, but does not answer"
		}
		nodes = append(nodes, m)
	}
	return slices.Concat(registry, stores, nodes), err
}

func (d *daemon) stores(ctx context.Context) ([]actor.Member, error) {
	servers, err := d.registry.Stores(ctx)
	members := make([]actor.Member, len(servers))
	var asking errgroup.Group
	asking.SetLimit(64)
	for i, s := range servers {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			members[i] = actor.Member{Role: "store", Name: s.Name, Addr: s.Addr, State: "serving"}
			status, err := seaweed.Examine(ctx, s.Addr, d.Keys)
			if len(status.Disks) > 0 {
				members[i].Size, members[i].Free = status.Disks[0].All, max(0, status.Room())
			}
			if err != nil {
				members[i].State, members[i].Problem = "down", err.Error()
			} else if s.Retiring {
				members[i].State = "retiring"
			}
			return nil
		})
	}
	_ = asking.Wait()
	return members, err
}
