package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// ErrNotTold is returned by Reinstate, which may be called again.
var ErrNotTold = errors.New("it may have missed a move of the catalog, and cannot be told now")

// Reinstate calls unmark, which ends a server's retirement, once that server knows of each move that may have done without it.
// Only its mark keeps it from hiding such a move: see small_set.go.
func (s *Store) Reinstate(ctx context.Context, name string, unmark func() error) error {
	if err := s.tellOfMoves(ctx, name); err != nil {
		return fmt.Errorf("%s is still retiring: %w: %w", name, ErrNotTold, err)
	}
	if err := unmark(); err != nil {
		return err
	}
	if err := s.tellOfMoves(ctx, name); err != nil { // A move may have come in between.
		return fmt.Errorf("%s is no longer retiring, but %w: %w", name, ErrNotTold, err)
	}
	return nil
}

// tellOfMoves gives a server the names of all sets, if it lacks the flag of a set of three or four that it was in.
func (s *Store) tellOfMoves(ctx context.Context, name string) error {
	named, _ := s.Servers().named([]string{name})
	if len(named) == 0 || !s.mayHaveSets() {
		return nil
	}
	server := named[0]
	found, err := s.list(ctx, store.Quorum{})
	if err != nil {
		return err
	}
	objects := found.ofKind(store.KindServerSet)
	type step struct {
		set  store.ServerSet
		step store.SetStep
	}
	var names, flags []step
	for _, o := range objects {
		_, kind := o.SetStep()
		if kind == store.SetSucceeded {
			continue
		}
		set, err := readSet(ctx, o, found.holdersOf(o))
		if isVerdict(err) {
			continue
		}
		if err != nil {
			return err
		}
		names = append(names, step{set, kind})
		flag := set.Object(store.SetSucceeded)
		lacksFlag := slices.Contains(objects, flag) && !slices.Contains(found.holdersOf(flag), server)
		if lacksFlag && len(set.Names) < setSize && slices.Contains(set.Names, name) {
			flags = append(flags, step{set, store.SetSucceeded})
		}
	}
	if len(flags) == 0 {
		return nil
	}
	for _, news := range slices.Concat(names, flags) {
		id := news.set.Object(news.step).ID()
		if err := server.put(ctx, id, pack.Wrap(id, news.set.Payload(news.step))); err != nil {
			return err
		}
	}
	return nil
}
