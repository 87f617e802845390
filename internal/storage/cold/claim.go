package cold

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A copy of a cluster's disks names the original's cold packs, so what is garbage to one may be an actor of the other.
// Both may read and put, since each pack's name has a nonce. Neither may delete. Two rules see to that, and beat.go has a third.
//
// Only a node whose home is admitted deletes. A home is a node's folder, known by what no copy takes along. The first home admits
// itself, and any other is admitted by an admitted node that finds its request in the registry. A copy has no such node.
//
// No node deletes while the bucket has another's claim, which is an empty object. An admitted node keeps its cluster's claim there.
// Any other node puts a claim with the number of its home, and its own cluster removes that when it has admitted the node.
//
// Nothing tells a cluster whose every node has moved from a copy. So it too deletes nothing, until an operator has TakeOver called.

// kindClaim is a kind of object that only the cold tier has.
const kindClaim store.Kind = 15

var errNoTier = errors.New("the cluster has no cold tier")

// A Ledger has a cluster's claim and its homes. registry.ColdClaims is one, and describes the calls.
type Ledger interface {
	Standing(ctx context.Context, home uint64) (claim uint64, admitted bool, _ error)
	Found(ctx context.Context, claim, home uint64) error
	Replace(ctx context.Context, claim uint64) error
	Ask(ctx context.Context, home uint64) error
	Succeed(ctx context.Context, former, home uint64) (admitted bool, _ error)
	AdmitAll(ctx context.Context) error
	LastBeat(ctx context.Context) (actor.ColdBeat, error)
	Advance(ctx context.Context, from, to actor.ColdBeat) (actor.ColdBeat, error)
}

func newClaim() uint64 { return 1 + rand.Uint64N(store.MaxNumber) }

// Enroll has an admitted node admit those that wait, and has any other ask to be admitted. It does not call the bucket.
// It returns the claim that the node should have there.
func (s *Store) Enroll(ctx context.Context) (claim uint64, admitted bool, err error) {
	claim, admitted, err = s.Ledger.Standing(ctx, s.Home)
	if err == nil && claim != 0 && !admitted && s.FormerHome != 0 {
		admitted, err = s.Ledger.Succeed(ctx, s.FormerHome, s.Home)
	}
	switch {
	case err != nil:
		return 0, false, err
	case admitted:
		return claim, true, s.Ledger.AdmitAll(ctx)
	case claim != 0:
		return s.Home, false, s.Ledger.Ask(ctx, s.Home)
	}
	if err := s.Ledger.Found(ctx, newClaim(), s.Home); err != nil {
		return 0, false, err
	}
	return s.Enroll(ctx)
}

// MayDelete sees that the bucket has this node's claim, and reports whether the node may delete packs there.
func (s *Store) MayDelete(ctx context.Context) (bool, error) {
	own, admitted, err := s.Enroll(ctx)
	if err != nil {
		return false, err
	}
	bucket, others, err := s.putClaim(ctx, own)
	if err != nil || !admitted {
		return false, err
	}
	for _, other := range others {
		if _, isOurs, err := s.Ledger.Standing(ctx, other.Number); err != nil || !isOurs {
			return false, err
		}
		if err := store.DeleteObject(ctx, bucket, other); err != nil {
			return false, inBucket(err)
		}
	}
	return true, nil
}

// TakeOver lets this cluster delete from the bucket, whoever else has claimed it. A copy that still runs will claim it again.
func (s *Store) TakeOver(ctx context.Context) error {
	bucket, err := s.Bucket(ctx)
	if bucket == nil {
		return cmp.Or(err, errNoTier)
	}
	if err := s.overtake(ctx, bucket); err != nil {
		return err
	}
	own := newClaim() // The original has the old claim too.
	_, others, err := s.putClaim(ctx, own)
	if err != nil {
		return err
	}
	if err := s.Ledger.Replace(ctx, own); err != nil {
		return err
	}
	if err := s.Ledger.AdmitAll(ctx); err != nil {
		return err
	}
	for _, other := range others {
		if err := store.DeleteObject(ctx, bucket, other); err != nil {
			return inBucket(err)
		}
	}
	return nil
}

// putClaim puts a claim unless the bucket has it, and returns the others that are there.
func (s *Store) putClaim(ctx context.Context, number uint64) (_ *store.S3, others []store.Object, _ error) {
	bucket, err := s.Bucket(ctx)
	if bucket == nil {
		return nil, nil, cmp.Or(err, errNoTier)
	}
	objects, err := bucket.Objects(ctx)
	if err == nil && !slices.Contains(objects, marker) {
		err = errNoFolder // Such a listing could lack a claim too.
	}
	own := store.Object{Kind: kindClaim, Number: number}
	if err == nil && !slices.Contains(objects, own) {
		err = store.PutObject(ctx, bucket, own, nil)
	}
	others = slices.DeleteFunc(objects, func(o store.Object) bool { return o.Kind != kindClaim || o == own })
	return bucket, others, inBucket(err)
}
