package daemon

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// members examines every process of the cluster, so that an operator knows when the next may be restarted.
func (d *daemon) members(ctx context.Context) ([]actor.Member, error) { return d.examineAll(ctx, true) }

// examineAll is members. Unless it is patient, it does not wait for repair to look whether a server is still filling.
func (d *daemon) examineAll(ctx context.Context, patient bool) ([]actor.Member, error) {
	registry, err := d.registry.Members(ctx)
	if err != nil {
		return nil, err
	}
	stores, starts, err := d.stores(ctx)
	if err == nil && len(starts) > 0 {
		err = d.noteFilling(ctx, stores, starts, patient)
	}
	if err == nil && len(starts) > 0 {
		stores, err = d.withStoresAhead(ctx, stores)
	}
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

// stores examines each store server, or the store's folder. It also returns the start of each server that answers.
func (d *daemon) stores(ctx context.Context) (_ []actor.Member, starts []string, _ error) {
	if folder, ok := d.store.(*store.Folder); ok {
		return []actor.Member{d.examineFolder(folder)}, nil, nil
	}
	servers, err := d.registry.Stores().List(ctx)
	members, starts := d.examineServers(ctx, servers)
	return members, starts, err
}

// examineServers is stores for a list of servers.
func (d *daemon) examineServers(ctx context.Context, servers []actor.StoreServer) (_ []actor.Member, starts []string) {
	members := make([]actor.Member, len(servers))
	starts = make([]string, len(servers))
	var asking errgroup.Group
	asking.SetLimit(512) // Each server of a zone that is cut off takes its full two seconds.
	for i, s := range servers {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			members[i] = actor.Member{Role: "store", Name: s.Name, Addr: s.Addr, State: "serving"}
			status, err := seaweed.Examine(ctx, s.Addr, d.Keys)
			if err == nil {
				err = d.census.Load().NoteStatus(ctx, s.Name, status)
			}
			starts[i] = status.Start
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
	_, ignored := replica.OnePerAddress(servers)
	for _, s := range ignored {
		m := &members[slices.Index(servers, s)]
		if m.State != "down" {
			m.State = "ignored"
			m.Problem = "another store server is listed at its address: retire the one that is gone"
		}
	}
	return members, starts
}

// noteFilling gives a problem to each server that may lack copies. members and starts are the results of stores.
// In a small store a look at the copies takes a moment, so it has repair look before it says that the cluster must wait.
func (d *daemon) noteFilling(ctx context.Context, members []actor.Member, starts []string, patient bool) error {
	problems, err := d.whyFilling(ctx, members, starts)
	allAnswer := !slices.ContainsFunc(members, func(m actor.Member) bool { return m.State == "down" })
	if len(problems) > 0 && allAnswer && patient {
		d.awaitLookAtFills(ctx)
		problems, err = d.whyFilling(ctx, members, starts)
	}
	for i, problem := range problems {
		members[i].State = "filling"
		members[i].Problem = problem
	}
	return err
}

// whyFilling returns the reason why each server may lack copies, by its index. It leaves out those that have another problem.
// A server marks itself before it answers, so this must be called after the answers.
func (d *daemon) whyFilling(ctx context.Context, members []actor.Member, starts []string) (map[int]string, error) {
	servers, err := d.registry.Stores().List(ctx)
	if err != nil {
		return nil, err
	}
	filled, err := d.registry.Stores().FilledStarts(ctx)
	if err != nil {
		return nil, err
	}
	marked := map[string]bool{}
	for _, s := range servers {
		marked[s.Name] = s.Filling != ""
	}
	problems := map[int]string{}
	for i, m := range members {
		switch {
		case m.Problem != "":
		case marked[m.Name]:
			problems[i] = "it started with an empty disk, and repair has yet to replace the copies that it had"
		case filled[m.Addr] != starts[i]:
			problems[i] = "repair has yet to find three copies of every pack, since a store server started or was retired"
		}
	}
	return problems, nil
}

// awaitLookAtFills has this node's repair look whether the servers are filled, and waits a little for that.
func (d *daemon) awaitLookAtFills(ctx context.Context) {
	patience := 2 * time.Second
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2) // The rest is for the answer.
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	looked := make(chan struct{})
	select {
	case d.askRepair <- looked:
	case <-ctx.Done():
	}
	select {
	case <-looked:
	case <-ctx.Done():
	}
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
