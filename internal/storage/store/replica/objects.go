package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// All the objects (see store.Object) are in one group, so they prefer the same three servers.
//
// A listing asks every server, because servers that were added since a put may have pushed its holders
// far down the order. It fails if three of the servers that could have been given an object do not answer.
// In a cluster of a thousand, some three servers are often down, so puts keep to the front of the order,
// and only silence near the front counts. Both bounds are chosen, not measured.
//
// One machine may run three servers or more. In a cluster of three machines or more, no put leaves all the
// copies of an object on one, so a listing does without any number of servers that share a machine.
const (
	// objectPutSpan is how far down the order an object may be put. It lets a put skip five servers.
	objectPutSpan = 8
	// objectListSpan is how far down the order a server that does not answer counts against a listing.
	// A holder gets further than this only if 25 new servers come before it, and repair has not yet moved its copies.
	objectListSpan = 32
	// smallObject is the most that is put without waiting for a turn on the link. It is 2 ms of a gigabit link.
	smallObject = 256 << 10
	// listers bounds how many servers one listing asks at once.
	listers = 64
)

// Objects implements store.ObjectStore.
func (s *Store) Objects(ctx context.Context) ([]store.Object, error) {
	servers := s.Servers()
	if len(servers) < Copies {
		return nil, fmt.Errorf("list the store's objects: %w: only %d are known", ErrTooFew, len(servers))
	}
	order := servers.Order(seaweed.CatalogGroup)
	holders := make(map[seaweed.Key]Servers)
	failed := listObjects(ctx, order, 0, holders)

	// Repair may have copied an object to a server that had already answered, and removed it from one that had not.
	// It moves copies only towards the front of the order, so a second look there finds the object.
	var front Servers
	for _, server := range order[:min(objectPutSpan, len(order))] {
		if failed[server] == nil {
			front = append(front, server)
		}
	}
	failedAgain := listObjects(ctx, front, len(failed), holders)

	var (
		failures, unheard []error
		absent            Servers
	)
	for i, server := range order {
		err := failed[server]
		if err == nil {
			err = failedAgain[server]
		}
		// A retiring server is last in the order, wherever it was when it took its copies.
		if err != nil && (i < objectListSpan || server.Retiring) {
			failures = append(failures, fmt.Errorf("%s: %w", server.Name, err))
			absent = append(absent, server)
			if store.MustHear(ctx, server.StoreServer) {
				unheard = append(unheard, failures[len(failures)-1])
			}
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if err := CheckOneCluster(holders); err != nil {
		return nil, err
	}
	var objects []store.Object
	for key := range holders {
		objects = append(objects, key.Object())
	}
	objects = store.SortObjects(objects)
	// The data key is the oldest object. Without it, the others may be new machines that repair has yet to fill.
	hasKey := slices.ContainsFunc(objects, func(o store.Object) bool { return o.Kind == store.KindKey })
	oneMachineIsAbsent := absent.machines() == 1 && servers.machines() >= Copies && hasKey
	if len(failures) >= Copies && !oneMachineIsAbsent {
		return nil, fmt.Errorf("list the store's objects: %w: %v", ErrTooFew, failures)
	}
	if store.HearsOneOfTwo(ctx) && servers.mayHideTwoCopies(absent) {
		unheard = failures
	}
	unnamed := slices.DeleteFunc(slices.Clone(absent), func(s *Server) bool { return !store.CountsAsAbsent(ctx, s.StoreServer) })
	if servers.isMoreThanOneLoss(unnamed) {
		unheard = failures
	}
	if len(unheard) > 0 {
		return nil, fmt.Errorf("list the store's objects: %w: %v", store.ErrUnheard, unheard)
	}
	current, err := s.Current(ctx, servers)
	if !current {
		return nil, fmt.Errorf("list the store's objects: the list of store servers may be out of date (%v)", err)
	}
	return objects, nil
}

// isMoreThanOneLoss reports whether more is absent than one server, or one machine among several.
func (all Servers) isMoreThanOneLoss(absent Servers) bool {
	return len(absent) > 1 && (absent.machines() > 1 || all.machines() == 1)
}

// mayHideTwoCopies reports whether the absent servers may be the only ones that have an object with two copies.
//
// A node's start must bear the absence of one machine among several, and may bear that of two servers while the rest are
// enough for three copies. So no put settles for two copies on such servers. Puts and listings share this rule, and so always meet.
func (all Servers) mayHideTwoCopies(absent Servers) bool {
	if len(absent) < Copies-1 || absent.machines() == 1 && all.machines() > 1 {
		return false
	}
	present := slices.DeleteFunc(slices.Clone(all), func(s *Server) bool { return slices.Contains(absent, s) })
	if all.machines() >= Copies {
		present = present.atMostPerMachine(Copies - 1)
	}
	return len(present) < Copies
}

// machines counts the machines of the servers. A server whose machine is not known counts for one.
func (all Servers) machines() int {
	seen := make(map[string]bool)
	for _, s := range all {
		seen[cmp.Or(s.Machine, s.Addr)] = true
	}
	return len(seen)
}

// atMostPerMachine returns the first n servers of each machine, in the same order.
func (all Servers) atMostPerMachine(n int) (kept Servers) {
	seen := make(map[string]int)
	for _, s := range all {
		machine := cmp.Or(s.Machine, s.Addr)
		seen[machine]++
		if seen[machine] <= n {
			kept = append(kept, s)
		}
	}
	return kept
}

// errLagging is the failure of a server that a listing has left behind.
var errLagging = errors.New("it takes far longer than the others, so its disk may be stuck")

// listObjects adds each server to the holders of its objects, and returns the error of each server that did not say.
// absent counts the servers that the listing already does without.
//
// A server with a stuck disk answers pings, and its call would take a minute to fail. So if the listing can do without
// the last servers, they are left behind once they lag as they would in a put. They then count as down.
func listObjects(ctx context.Context, servers Servers, absent int, holders map[seaweed.Key]Servers) map[*Server]error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	maxSilence := giveUpAfter
	if store.SkipsSilent(ctx) {
		maxSilence = silentAfter
	}
	type answer struct {
		server *Server
		keys   map[seaweed.Key]bool
		err    error
	}
	answers := make(chan answer, len(servers))
	began := time.Now()
	var asking errgroup.Group
	asking.SetLimit(listers)
	for _, server := range servers {
		asking.Go(func() error {
			a := answer{server: server}
			a.err = server.callUnlessSilent(ctx, maxSilence, func(ctx context.Context) (err error) {
				a.keys, err = server.List(ctx, seaweed.CatalogVolume)
				return err
			})
			answers <- a
			return nil
		})
	}

	failed := make(map[*Server]error)
	for awaited := slices.Clone(servers); len(awaited) > 0; {
		var lagging <-chan time.Time
		mustHear := slices.ContainsFunc(awaited, func(s *Server) bool { return store.MustHear(ctx, s.StoreServer) })
		if absent+len(failed)+len(awaited) < Copies && !mustHear {
			lagging = time.After(2*time.Since(began) + slowPut)
		}
		select {
		case <-lagging:
			for _, server := range awaited {
				failed[server] = errLagging
			}
			return failed
		case a := <-answers:
			awaited = slices.DeleteFunc(awaited, func(s *Server) bool { return s == a.server })
			if a.err != nil {
				failed[a.server] = a.err
			}
			for key := range a.keys {
				holders[key] = append(holders[key], a.server)
			}
		}
	}
	return failed
}
