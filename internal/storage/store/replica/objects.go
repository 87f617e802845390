package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// Until a store has a named set of servers for its objects (see sets.go), they are in one group, and so prefer the same three.
//
// A listing then asks every server, because servers that were added since a put may have pushed its holders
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

// A listing says which servers have each object.
type listing map[seaweed.Key]Servers

func (l listing) objects() (objects []store.Object) {
	for key := range l {
		objects = append(objects, key.Object())
	}
	return store.SortObjects(objects)
}

func (l listing) holdersOf(o store.Object) Servers { return l[seaweed.PlaceOf(o.ID()).Key] }

// ofKind returns the objects of one kind, in order.
func (l listing) ofKind(kind store.Kind) (objects []store.Object) {
	for key := range l {
		if o := key.Object(); o.Kind == kind {
			objects = append(objects, o)
		}
	}
	return store.SortObjects(objects)
}

// Objects implements store.ObjectStore.
func (s *Store) Objects(ctx context.Context) ([]store.Object, error) {
	return s.objectsUnder(ctx, store.Quorum{})
}

func (s *Store) objectsUnder(ctx context.Context, q store.Quorum) ([]store.Object, error) {
	servers := s.Servers()
	found, err := s.list(ctx, q)
	if err != nil {
		return nil, err
	}
	current, err := s.Current(ctx, servers)
	if !current {
		return nil, fmt.Errorf("list the store's objects: the list of store servers may be out of date (%v)", err)
	}
	return found.objects(), nil
}

// list lists every set that is in use, until it learns of no other. It asks the rest of the servers too if the sets that it
// knows have failed, or may have old disks. The catalog may have left those, and any server may know where it has gone.
func (s *Store) list(ctx context.Context, q store.Quorum) (listing, error) {
	servers := s.Servers()
	if len(servers) < Copies {
		return nil, fmt.Errorf("list the store's objects: %w: only %d are known", ErrTooFew, len(servers))
	}
	defer s.hasListed.Store(true)
	r := &lister{quorum: q, order: servers.Order(seaweed.CatalogGroup), found: listing{}}
	for {
		l := s.layout.Load()
		var failure error
		for _, set := range l.sets() { // The oldest must come first, or an object could move past the listing.
			failure = cmp.Or(failure, r.listSet(ctx, set))
		}
		if failure != nil || q.DoubtsDisks() {
			failure = cmp.Or(failure, r.listRest(ctx, l.names()))
		}
		if !s.dropRottenRows(ctx, r.found) && ctx.Err() == nil {
			r = &lister{quorum: q, order: r.order, found: listing{}}
			continue
		}
		if err := cmp.Or(ctx.Err(), r.found.checkOneCluster()); err != nil {
			return nil, err
		}
		failure = cmp.Or(failure, s.learn(ctx, r.found))
		switch {
		case s.layout.Load() != l:
		case failure != nil:
			return nil, fmt.Errorf("list the store's objects: %w", failure)
		default:
			return r.found, nil
		}
	}
}

// A lister is one listing in progress.
type lister struct {
	quorum store.Quorum
	order  Servers
	found  listing
	// failed has the errors of the servers that did not answer when all were asked. It is nil until then.
	failed map[*Server]error
}

// absence has the servers that a listing has not heard from, and that count against it.
type absence struct {
	servers  Servers
	failures []error
}

func (a *absence) add(server *Server, err error) {
	if err != nil {
		a.servers = append(a.servers, server)
		a.failures = append(a.failures, fmt.Errorf("%s: %w", server.Name, err))
	}
}

// checkExcused returns store.ErrUnheard if q demands the answer of one of the servers.
func (a absence) checkExcused(q store.Quorum) error {
	var unheard []error
	for i, server := range a.servers {
		if q.MustHear(server.StoreServer) {
			unheard = append(unheard, a.failures[i])
		}
	}
	if len(unheard) > 0 {
		return fmt.Errorf("%w: %v", store.ErrUnheard, unheard)
	}
	return nil
}

// checkHeard returns store.ErrUnheard if q demands more answers from a set.
func (a absence) checkHeard(q store.Quorum, set Servers) error {
	unnamed := slices.DeleteFunc(slices.Clone(a.servers), func(s *Server) bool { return !q.CountsAsAbsent(s.StoreServer) })
	if q.HearOneOfTwo && set.mayHideTwoCopies(a.servers) || set.isMoreThanOneLoss(unnamed) || q.HearEach && len(unnamed) > 0 {
		unheard := &store.UnheardError{Failures: a.failures}
		for _, server := range a.servers {
			unheard.Names = append(unheard.Names, server.Name)
		}
		return unheard
	}
	return a.checkExcused(q)
}

var errUnlisted = errors.New("it is one of the catalog's servers, and is not in the list of store servers")

// listSet returns an error if it may have missed one of a set's objects.
func (r *lister) listSet(ctx context.Context, set store.ServerSet) error {
	members, unknown := r.order.named(set.Names)
	// A rebuild may know a server only by its address, and that may be any of the set's.
	nameless := slices.ContainsFunc(r.order, func(s *Server) bool { return s.Name == s.Addr })
	if set.ID == 0 || len(unknown) > 0 && nameless {
		return r.listFront(ctx)
	}
	// The servers that stay may always be the slowest, and mayHideMove needs one of them.
	mayNeedSlowest := len(set.Names) < setSize && slices.ContainsFunc(members, func(s *Server) bool { return s.Retiring })
	failed := listObjects(ctx, r.quorum, members, len(unknown), !r.quorum.DoubtsDisks() && !mayNeedSlowest, r.found)
	var absent absence
	for _, server := range members {
		absent.add(server, failed[server])
	}
	heard := slices.DeleteFunc(slices.Clone(members), func(s *Server) bool { return failed[s] != nil })
	isInDoubt := mayHideMove(set, members, heard)
	for _, name := range unknown {
		standIn := &Server{StoreServer: actor.StoreServer{Name: name, Addr: name}}
		members = append(members, standIn)
		absent.add(standIn, errUnlisted)
	}
	if len(absent.servers) >= Copies || isInDoubt {
		return fmt.Errorf("%w: %v", ErrTooFew, absent.failures)
	}
	return absent.checkHeard(r.quorum, members)
}

// listRest asks the servers that have none of these names. Only a rebuild needs their answers.
func (r *lister) listRest(ctx context.Context, names []string) error {
	if r.failed == nil {
		rest := slices.DeleteFunc(slices.Clone(r.order), func(s *Server) bool { return slices.Contains(names, s.Name) })
		asking, q := ctx, r.quorum
		if !slices.ContainsFunc(rest, func(s *Server) bool { return q.MustHear(s.StoreServer) }) {
			var cancel func()
			asking, cancel = context.WithTimeout(ctx, slowPut)
			defer cancel()
			q.SkipSilent = true
		}
		r.failed = listObjects(asking, q, rest, 0, false, r.found)
	}
	return r.absentNearFront(r.failed).checkExcused(r.quorum)
}

func (r *lister) absentNearFront(failed map[*Server]error) (absent absence) {
	for i, server := range r.order {
		// A retiring server is last in the order, wherever it was when it took its copies.
		if i < objectListSpan || server.Retiring {
			absent.add(server, failed[server])
		}
	}
	return absent
}

// listFront is listSet for a store that has no named set.
func (r *lister) listFront(ctx context.Context) error {
	r.failed = listObjects(ctx, r.quorum, r.order, 0, false, r.found)

	// Repair may have copied an object to a server that had already answered, and removed it from one that had not.
	// It moves copies only towards the front of the order, so a second look there finds the object.
	front := slices.DeleteFunc(slices.Clone(r.order[:min(objectPutSpan, len(r.order))]), func(s *Server) bool { return r.failed[s] != nil })
	maps.Copy(r.failed, listObjects(ctx, r.quorum, front, len(r.failed), false, r.found))

	absent := r.absentNearFront(r.failed)
	// The data key is the oldest object. Without it, the others may be new machines that repair has yet to fill.
	oneMachineIsAbsent := absent.servers.machines() == 1 && r.order.machines() >= Copies && len(r.found.ofKind(store.KindKey)) > 0
	if len(absent.servers) >= Copies && !oneMachineIsAbsent {
		return fmt.Errorf("%w: %v", ErrTooFew, absent.failures)
	}
	return absent.checkHeard(r.quorum, r.order)
}

// isMoreThanOneLoss reports whether more is absent than one server, or one machine or zone among several.
func (all Servers) isMoreThanOneLoss(absent Servers) bool {
	oneMachine := absent.machines() == 1 && all.machines() > 1
	oneZone := absent.InOneZone() && !all.InOneZone()
	return len(absent) > 1 && !oneMachine && !oneZone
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

// machine names the server's machine. One whose machine is not known has its own.
func (s *Server) machine() string { return cmp.Or(s.Machine, s.Addr) }

// machines counts the machines of the servers.
func (all Servers) machines() int {
	seen := make(map[string]bool)
	for _, s := range all {
		seen[s.machine()] = true
	}
	return len(seen)
}

// atMostPerMachine returns the first n servers of each machine, in the same order.
func (all Servers) atMostPerMachine(n int) (kept Servers) {
	seen := make(map[string]int)
	for _, s := range all {
		machine := s.machine()
		seen[machine]++
		if seen[machine] <= n {
			kept = append(kept, s)
		}
	}
	return kept
}

// errLagging is the failure of a server that a listing or a deletion has left behind.
var errLagging = errors.New("it takes far longer than the others, so its disk may be stuck")

// listObjects adds each server to the holders of its objects, and returns the error of each server that did not say.
// absent counts the servers that the listing already does without.
//
// A server with a stuck disk answers pings, and its call would take a minute to fail. So if the listing can do without
// the last servers, they are left behind once they lag as they would in a put. They then count as down.
// A brisk listing gives them only a moment, if it skips silent servers or they are silent already.
func listObjects(ctx context.Context, q store.Quorum, servers Servers, absent int, brisk bool, holders listing) map[*Server]error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	maxSilence := giveUpAfter
	if q.SkipSilent {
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
		mustHear := slices.ContainsFunc(awaited, func(s *Server) bool { return q.MustHear(s.StoreServer) })
		if absent+len(failed)+len(awaited) < Copies && !mustHear {
			patience := slowPut
			if brisk && (q.SkipSilent || !slices.ContainsFunc(awaited, func(s *Server) bool { return !s.Silent() })) {
				patience = tick
			}
			lagging = time.After(2*time.Since(began) + patience)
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
				if !slices.Contains(holders[key], a.server) {
					holders[key] = append(holders[key], a.server)
				}
			}
		}
	}
	return failed
}
