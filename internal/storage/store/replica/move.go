package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// movesAtOnce is how many objects a move copies at a time. It is a judgement.
const movesAtOnce = 16

var errOvertaken = errors.New("another process is moving the catalog too")

// MoveCatalog makes the named servers the set that keeps the objects. sets.go explains the steps. Other calls go on meanwhile.
// After a failure both sets may be in use, until a later move has ended.
//
// Preconditions: there are from Copies to setSize names.
func (s *Store) MoveCatalog(ctx context.Context, names []string) error {
	if _, err := s.list(ctx, store.Quorum{}); err != nil {
		return err
	}
	known := s.layout.Load().sets()
	next := known[len(known)-1].Next(names)
	s.note(next, store.SetProposed)
	found, err := s.propose(ctx, next)
	if err != nil {
		return err
	}
	copying, copyCtx := errgroup.WithContext(ctx)
	copying.SetLimit(movesAtOnce)
	for key, holders := range found {
		// Most objects have enough copies on the servers that stay. Repair gives them the rest.
		if inside, _ := holders.named(names); len(inside) < Copies {
			copying.Go(func() error { return s.copyInto(copyCtx, next, key.Object(), holders) })
		}
	}
	if err := copying.Wait(); err != nil {
		return err
	}
	if err := s.putStep(ctx, next, store.SetEstablished); err != nil {
		return err
	}
	s.note(next, store.SetEstablished)
	return nil
}

func (s *Store) putStep(ctx context.Context, set store.ServerSet, step store.SetStep) error {
	return store.PutObject(ctx, s, set.Object(step), set.Payload(step))
}

// propose returns a listing, after which no put can end without copies in next.
func (s *Store) propose(ctx context.Context, next store.ServerSet) (listing, error) {
	for {
		l := s.layout.Load()
		sets := l.sets()
		if sets[len(sets)-1].ID != next.ID {
			return nil, errOvertaken
		}
		if err := s.putStep(ctx, next, store.SetProposed); err != nil {
			return nil, err
		}
		for _, older := range sets[:len(sets)-1] {
			if err := s.putStep(ctx, older, store.SetSucceeded); err != nil {
				return nil, err
			}
		}
		found, err := s.list(ctx, store.Quorum{})
		if err != nil || s.layout.Load() == l {
			return found, err
		}
	}
}

// copyInto gives an object three copies in a set. It overwrites none, since only repair can tell which of two is forged.
func (s *Store) copyInto(ctx context.Context, set store.ServerSet, o store.Object, holders Servers) error {
	data, err := s.search(ctx, holders, o.ID(), []store.Range{{N: -1}}, func(data []byte) error {
		_, err := pack.Unwrap(o.ID(), data)
		return err
	})
	if isVerdict(err) { // It has been deleted since the listing, or else it stays where it is, for repair to piece together.
		return nil
	}
	if err != nil {
		return err
	}
	inside, lacking := holders.named(set.Names)
	takers, _ := s.Servers().named(lacking)
	copies := len(inside)
	for _, server := range slices.DeleteFunc(takers, (*Server).Silent) {
		if putErr := server.put(ctx, o.ID(), data); putErr == nil {
			copies++
		} else {
			err = putErr
		}
	}
	if copies < Copies {
		return fmt.Errorf("copy object %s: %w: %v", o, ErrTooFew, err)
	}
	return nil
}
