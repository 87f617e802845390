package daemon

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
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
		m := actor.Member{Role: "node", Name: load.Node.Node, Addr: load.Addr, State: load.State(), Problem: load.Problem}
		if !load.Reachable {
			m.State = "down"
			m.Problem = cmp.Or(load.Problem, "it has a lease, but does not answer")
		}
		nodes = append(nodes, m)
	}
	return slices.Concat(registry, stores, nodes), err
}

// stores examines each store server, or the store's folder.
func (d *daemon) stores(ctx context.Context) ([]actor.Member, error) {
	if folder, ok := d.store.(*store.Folder); ok {
		return []actor.Member{d.examineFolder(folder)}, nil
	}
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
				members[i].Size = status.Disks[0].All
				members[i].Free = max(0, status.Room())
			}
			if err != nil {
				members[i].State = "down"
				members[i].Problem = err.Error()
			} else if s.Retiring {
				members[i].State = "retiring"
			} else {
				noteIfFull(&members[i])
			}
			return nil
		})
	}
	_ = asking.Wait()
	if err != nil {
		return members, err
	}
	// A server marks itself before it answers, so the marks are read after the answers.
	servers, err = d.registry.Stores(ctx)
	for _, s := range slices.DeleteFunc(servers, func(s actor.StoreServer) bool { return s.Filling == "" }) {
		i := slices.IndexFunc(members, func(m actor.Member) bool { return m.Name == s.Name })
		if i >= 0 && members[i].Problem == "" {
			members[i].State = "filling"
			members[i].Problem = "it started with an empty disk, and repair has yet to replace the copies that it had"
		}
	}
	return members, err
}

// examineFolder describes a store that is one folder as if it were a server.
func (d *daemon) examineFolder(folder *store.Folder) actor.Member {
	m := actor.Member{Role: "store", Name: actor.FolderStore, Addr: d.Store, State: "serving"}
	disk, err := folder.Disk()
	if err != nil {
		m.State = "down"
		m.Problem = err.Error()
		return m
	}
	m.Size = disk.Size
	m.Free = max(0, disk.ForPacks())
	noteIfFull(&m)
	return m
}

// noteIfFull marks a store that has no room for one more pack.
func noteIfFull(m *actor.Member) {
	if m.Free < store.UsualPack {
		m.State = "full"
		m.Problem = "its disk is full: delete actors, or add disk"
	}
}
