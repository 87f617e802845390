package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A set of three or four, as in two zones, can lose two servers and still be listed. But it then takes no put, and so could never be
// left. So once the lost servers are retiring or retired, a move's steps need only all the others of a set that it leaves.
//
// Any three of the set include one of those. So a put in such a set hears three servers say that it has no flag, and still either
// learns of the move or is found by the move's listing. The registry says which servers retire, so no two moves use different halves.
// A listing or a look may hear fewer than three, so one of those must be a server that stays.

// mayHideMove reports whether the catalog may have left a set with no word to the servers that were heard.
func mayHideMove(set store.ServerSet, members, heard Servers) bool {
	stays := func(s *Server) bool { return !s.Retiring }
	return set.ID != 0 && len(heard) < Copies && slices.ContainsFunc(members, stays) && !slices.ContainsFunc(heard, stays)
}

// putInSmallSet is putInSet for such a set. isLeft says that a later set has been proposed.
func (s *Store) putInSmallSet(ctx context.Context, q store.Quorum, set store.ServerSet, isLeft bool, id actor.PackID, data []byte) error {
	all := s.Servers()
	members, _ := all.named(set.Names)
	failure := s.putInSet(ctx, q, set, id, data)
	if failure == nil {
		return s.heedFlag(ctx, set, members, Copies)
	}
	if !isLeft || ctx.Err() != nil {
		return failure
	}
	staying := slices.DeleteFunc(members, func(s *Server) bool { return s.Retiring })
	if len(staying) >= Copies {
		return fmt.Errorf("%w. If any of %v is lost for good, run `torpor store retire` for it", failure, set.Names)
	}
	if store.ObjectIn(id).Kind != store.KindServerSet || len(set.Names)-len(staying) >= Copies {
		return failure
	}
	if current, _ := s.Current(ctx, all); !current { // A server that this process does not know may be new, and not retired.
		return failure
	}
	for _, server := range staying {
		if server.Silent() || server.put(ctx, id, data) != nil {
			return failure
		}
	}
	if current, _ := s.Current(ctx, all); !current { // So whoever reinstates a server that was left out will find this step.
		return failure
	}
	return s.heedFlag(ctx, set, staying, len(staying))
}

// heedFlag returns nil once so many of a set's servers have said that it has no flag, or have told of its successors.
func (s *Store) heedFlag(ctx context.Context, set store.ServerSet, servers Servers, need int) error {
	// As in lookIn, the last calls get time to end.
	asking, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer func() { time.AfterFunc(silentAfter, cancel) }()
	defer context.AfterFunc(ctx, cancel)()
	answers := make(chan answer, len(servers))
	for _, server := range servers {
		go func() { answers <- server.read(asking, set.Object(store.SetSucceeded).ID(), []store.Range{{N: -1}}) }()
	}
	var failure error
	for range servers {
		switch a := <-answers; {
		case errors.Is(a.err, store.ErrNotFound):
			need--
		case a.err == nil || isVerdict(a.err):
			found := listing{}
			if failure = listObjects(ctx, store.Quorum{}, Servers{a.server}, Copies, false, found)[a.server]; failure == nil {
				if err := s.learn(ctx, found); err != nil {
					return err
				}
				need--
			}
		default:
			failure = a.err
		}
		if need == 0 {
			return nil
		}
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("look for a move of the catalog: %w: %v", ErrTooFew, failure))
}
