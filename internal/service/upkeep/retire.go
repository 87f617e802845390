package upkeep

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/storecheck"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/cold"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A server may go once two things are shown. Its mark of retiring keeps new packs off it, so both stay true.
//
//  1. No pack that can be seen lacks copies on the servers that stay. The reviewers know that.
//  2. No pack that a head or a template names is hidden, with its only copies on servers that cannot be seen. The packs of the
//     server's own groups are read in full from the others. The rest need only be found there.

// A Retirement is the wait until some retiring servers are not needed.
type Retirement struct {
	Cluster
	// Census has a store whose list of servers follows the registry's.
	Census *repair.Census
	// Servers has their entries. What the wait shows holds only for the retirements that those name.
	Servers []actor.StoreServer
	// AcceptLoss leaves out the second step.
	AcceptLoss bool

	groups []byte // groups has the servers' groups, once they have been worked out.
}

// Await returns once the servers are not needed, or one is no longer in its retirement.
//
// Two looks must find no pack that needs them, because the second catches puts that were under way during the first.
// The others must then prove that they have everything. They must even if a server is empty, since its real disk may only be unmounted.
// In an operator's retirement they are asked for that proof too if the count stands still, because a server whose disk has failed
// cannot delete its dead packs.
func (r *Retirement) Await(ctx context.Context) error {
	const stalled = time.Minute
	var (
		emptyLooks, lastLeft int
		failedProofs         int
		movedAt              = time.Now()
		nextProof            time.Time
	)
	departure := &repair.Departure{Census: r.Census}
	for _, s := range r.Servers {
		departure.Names = append(departure.Names, s.Name)
	}
	names := strings.Join(departure.Names, ", ")
	for wait.Sleep(ctx, time.Second) == nil {
		if err := r.checkStillRetiring(ctx); err != nil {
			return err
		}
		left, err := departure.Remaining(ctx)
		isEmpty := left == 0 && err == nil
		if isEmpty {
			emptyLooks++
		}
		unneeded := isEmpty && emptyLooks >= 2
		if left != lastLeft {
			lastLeft, movedAt = left, time.Now()
		}
		switch {
		case err != nil:
			r.Tell("waiting: " + err.Error())
		case !unneeded:
			r.Tell(fmt.Sprintf("%d packs still need %s", left, names))
		case r.AcceptLoss:
			return nil
		}
		standsStill := time.Since(movedAt) > stalled && r.Servers[0].Abandoned == 0
		if began := time.Now(); (unneeded || standsStill) && began.After(nextProof) {
			err := r.prove(ctx)
			if err == nil {
				return nil
			}
			if cold.BlamesBucket(err) {
				r.Tell(fmt.Sprintf("waiting for the bucket, which alone says what an actor needs of %s: %v", names, err))
			} else if unneeded && ctx.Err() == nil {
				r.Tell(fmt.Sprintf("waiting: %s may have the last copy of a pack, so start it on its own disk, or use --accept-loss: %v", names, err))
			}
			// A proof may fail only because a copy is on its way. One that keeps failing gets a fifth of the time.
			nextProof = time.Now().Add(time.Duration(min(failedProofs, 4)) * time.Since(began))
			failedProofs++
		}
		// Each look has every reviewer ask every server.
		_ = wait.Sleep(ctx, time.Duration(len(r.Census.Store.Servers()))*10*time.Millisecond)
	}
	return fmt.Errorf("%s is still retiring: run this again to finish, or with --cancel", names)
}

func (r *Retirement) checkStillRetiring(ctx context.Context) error {
	listed, err := r.Registry.Stores().List(ctx)
	for _, s := range r.Servers {
		isStill := func(l actor.StoreServer) bool { return l.Name == s.Name && l.Retiring && l.Retirement == s.Retirement }
		if err == nil && !slices.ContainsFunc(listed, isStill) {
			err = fmt.Errorf("%s is no longer retiring", s.Name)
		}
	}
	return err
}

// prove checks the servers' groups on those that are up and staying, and looks there for every other pack.
func (r *Retirement) prove(ctx context.Context) error {
	others := OpenStaying(ctx, r.Census.Store, r.Servers, r.Keys)
	defer others.Close()
	state, err := r.Registry.Catalog().State(ctx)
	if err != nil {
		return err
	}
	check := storelist.SharedCheck{Want: replica.Copies, Leaving: r.Servers, ColdOnServers: registry.MayBeRestored(state)}
	if r.groups == nil {
		r.groups = r.groupsAmong(others.Servers())
	}
	check.Groups = r.groups
	summary, err := r.Check(ctx, others, replica.Copies, check)
	if err == nil && len(summary.Problems) > 0 {
		f := summary.Problems[0]
		err = fmt.Errorf("%s %s: %s", f.Kind, f.Name, f.Problem)
	}
	return err
}

// groupsAmong returns the groups in whose order a leaving server would come early enough to be given copies, beside the others.
func (r *Retirement) groupsAmong(others replica.Servers) []byte {
	list := others.Entries()
	leaving := map[string]bool{}
	for _, s := range r.Servers {
		list = append(list, s.WithRetirementOf(actor.StoreServer{}))
		leaving[s.Name] = true
	}
	all := replica.Unconnected(list)
	if len(all) == len(all.Likely()) {
		return nil // That stands for all the groups.
	}
	return storecheck.Groups(func(group seaweed.Group) bool {
		return slices.ContainsFunc(all.Order(group).Likely(), func(s *replica.Server) bool { return leaving[s.Name] })
	})
}

// OpenStaying returns a new client of those servers of a store that serve, and are neither retiring nor among leaving.
func OpenStaying(ctx context.Context, st *replica.Store, leaving []actor.StoreServer, keys *trust.Keys) *replica.Store {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var mu sync.Mutex
	var staying []actor.StoreServer
	st.Servers().Each(func(s *replica.Server) {
		var status seaweed.Status
		err := s.Do(ctx, func(ctx context.Context) (err error) {
			status, err = s.Status(ctx)
			return err
		})
		mu.Lock()
		defer mu.Unlock()
		leaves := s.Retiring || slices.ContainsFunc(leaving, func(l actor.StoreServer) bool { return l.Name == s.Name })
		if err == nil && status.AllOpen() && !leaves {
			staying = append(staying, s.StoreServer)
		}
	})
	others := replica.New(keys, "", slog.New(slog.DiscardHandler))
	others.SetServers(staying)
	return others
}
