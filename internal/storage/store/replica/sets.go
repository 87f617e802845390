package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Once a cluster has five servers, its objects are kept by a named set of them, and no other server's death can stop a call.
// A put needs three of the set, and a listing does without two. The set's name is itself an object (see store.ServerSet),
// and stays on every server that has had it. So it is found with no registry, and an old set leads to the next.
//
// The goal is that a listing finds every object whose put has ended, whichever sets the two processes knew. A move has four steps:
//
//  1. Propose the new set, on every set that is in use and on the new one. Whoever knows of a proposal uses both sets.
//  2. Put the flag of each older set, which says that it has a successor.
//  3. List the objects, and give each three copies in the new set. Start again if that shows another proposal, or give up if it is later.
//  4. Establish the new set. Whoever knows of that uses the older ones no more.
//
// A put looks for its set's flag once it has made its copies. So either it learns of the move, or the move's listing finds the object.
// Moves need no agreement, since sets are ordered by their ids, and of two moves at least one finds the other's proposal.
// test/model/catalog_sets.pml is a model of this, and journal/catalog-servers.md has the reasons.

// A layout is what a process knows of the sets. It does not change. Its zero value is that of a store which has never had a
// named set. The zero set stands for the servers at the front of the order: see objects.go.
type layout struct {
	established store.ServerSet
	proposed    []store.ServerSet // proposed has the sets with higher ids, in the order of those.
}

// sets returns the sets that every call must use. The last has the highest id.
func (l *layout) sets() []store.ServerSet {
	return append([]store.ServerSet{l.established}, l.proposed...)
}

// names returns the servers of all the named sets.
func (l *layout) names() (names []string) {
	for _, set := range l.sets() {
		names = append(names, set.Names...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// lacks reports whether a step of a set would change the layout.
func (l *layout) lacks(id store.SetID, step store.SetStep) bool {
	isProposed := slices.ContainsFunc(l.proposed, func(set store.ServerSet) bool { return set.ID == id })
	return id > l.established.ID && (step == store.SetEstablished || step == store.SetProposed && !isProposed)
}

// note adds a step of a set to what this process knows.
func (s *Store) note(set store.ServerSet, step store.SetStep) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := *s.layout.Load()
	if !next.lacks(set.ID, step) {
		return
	}
	if step == store.SetEstablished {
		next.established = set
	}
	next.proposed = append(slices.Clone(next.proposed), set)
	next.proposed = slices.DeleteFunc(next.proposed, func(p store.ServerSet) bool { return p.ID <= next.established.ID })
	slices.SortFunc(next.proposed, func(a, b store.ServerSet) int { return cmp.Compare(a.ID, b.ID) })
	s.layout.Store(&next)
}

// learn reads the sets of a listing that are news to this process. It takes the latest first, which makes most others old.
func (s *Store) learn(ctx context.Context, found listing) error {
	for _, o := range slices.Backward(found.ofKind(store.KindServerSet)) {
		id, step := o.SetStep()
		if !s.layout.Load().lacks(id, step) {
			continue
		}
		set, err := readSet(ctx, o, found.holdersOf(o))
		if err == nil {
			s.note(set, step)
		} else if !errors.Is(err, store.ErrNotFound) {
			return err
		}
	}
	return nil
}

// readSet returns the first sound copy of a set's name. A server whose copy is damaged counts as one that has lost it.
func readSet(ctx context.Context, o store.Object, holders Servers) (store.ServerSet, error) {
	failure := store.ErrNotFound
	for _, server := range holders {
		a := server.read(ctx, o.ID(), []store.Range{{N: -1}})
		if a.err != nil && !isVerdict(a.err) {
			failure = fmt.Errorf("read the names of the catalog's servers: %w: %s: %v", ErrTooFew, server.Name, a.err)
		}
		payload, _ := pack.Unwrap(o.ID(), a.data) // A damaged copy has no payload, and that is no set.
		if set, ok := store.DecodeServerSet(o, payload); ok {
			return set, nil
		}
	}
	return store.ServerSet{}, failure
}

// mayHaveSets reports false for a cluster that is too small to have had a named set. Its calls need no look for one.
func (s *Store) mayHaveSets() bool {
	return len(s.Servers()) >= setSize || len(s.layout.Load().names()) > 0
}

// knownLayout returns the layout for a call. Only a listing can find a set that is far from the front of the order.
func (s *Store) knownLayout(ctx context.Context, q store.Quorum) *layout {
	if !s.hasListed.Load() && s.mayHaveSets() {
		_, _ = s.list(ctx, q.SkippingSilent()) // It learns of the sets even if it fails.
	}
	return s.layout.Load()
}

// stands reports whether l is still the layout. If so, any other move has yet to make its listing.
func (s *Store) stands(ctx context.Context, q store.Quorum, l *layout) (bool, error) {
	if len(l.proposed) == 0 && s.lacksFlag(ctx, l.established) {
		return true, nil
	}
	_, err := s.list(ctx, q.SkippingSilent())
	return s.layout.Load() == l, err
}

// lacksFlag reports whether a set is known to have no flag.
func (s *Store) lacksFlag(ctx context.Context, set store.ServerSet) bool {
	if !s.mayHaveSets() {
		return true
	}
	found, sure := s.Servers().lookIn(ctx, set, set.Object(store.SetSucceeded))
	return sure && !found
}

// named returns the servers with these names, and the names that no server has.
func (all Servers) named(names []string) (found Servers, unknown []string) {
	for _, name := range names {
		if i := slices.IndexFunc(all, func(s *Server) bool { return s.Name == name }); i >= 0 {
			found = append(found, all[i])
		} else {
			unknown = append(unknown, name)
		}
	}
	return found, unknown
}

// CatalogServers returns the sorted names of the servers that should each have every object, as far as this process knows.
// It returns nil if there is no named set, so that objects belong on the first three servers of their order.
func (s *Store) CatalogServers() []string { return s.layout.Load().names() }

// CatalogRestsOn reports whether names is still the result of CatalogServers, and no move is under way. It asks the servers.
func (s *Store) CatalogRestsOn(ctx context.Context, names []string) bool {
	l := s.knownLayout(ctx, store.Quorum{})
	stands, err := s.stands(ctx, store.Quorum{}, l)
	return err == nil && stands && len(l.proposed) == 0 && slices.Equal(l.names(), names)
}

// NamedFirst returns the servers in the same order, but for those with these names, which come first.
func (all Servers) NamedFirst(names []string) Servers {
	return all.by(func(s *Server) int { return count(!slices.Contains(names, s.Name)) })
}
