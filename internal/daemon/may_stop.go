package daemon

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/service/upkeep"
)

// mayStop examines every process, and returns the reasons why a machine or a zone may not stop now.
func (d *daemon) mayStop(ctx context.Context, machine, zone string) ([]actor.Member, []string, error) {
	members, err := d.examineAll(ctx, false)
	if err != nil {
		return nil, nil, err
	}
	if members, err = d.withStoreRefusal(ctx, members); err != nil {
		return nil, nil, err
	}
	servers, err := d.registry.Stores().List(ctx)
	if err != nil {
		return nil, nil, err
	}
	stop := upkeep.Stop{Machine: machine, Zone: zone, Members: members, Nodes: d.router.Nodes(), Servers: servers, Census: d.census.Load()}
	obstacles, err := stop.Obstacles(ctx)
	return members, obstacles, err
}

// checkCopies counts the copies on the store servers. A folder or a bucket keeps its own.
func (d *daemon) checkCopies(ctx context.Context) error {
	if census := d.census.Load(); census != nil {
		return census.CheckWhole(ctx)
	}
	return nil
}
