package cold

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// An exact clone of a machine has the original's home, so claim.go cannot tell the two apart. Beats do.
//
// A cluster puts a numbered object with random contents at each start of a node, and once an hour. Its registry has the beat first.
// Two clones go on from one number with different contents, and the bucket takes only one. The cluster that finds another's beat
// in the place of its own, or beyond it, puts a claim that is nobody's. That stops both from deleting.
//
// The beats also count the time that sweep.go waits for. So no pack is deleted before a week of them has shown no rival.

// kindBeat is a kind of object. Outside the cold tier, its number has another meaning.
const kindBeat store.Kind = 9

// Served returns the time that the cluster's beats have counted.
func (s *Store) Served(ctx context.Context) (time.Duration, error) {
	last, err := s.Ledger.LastBeat(ctx)
	return last.Served, err
}

// Beat puts the cluster's next beat, or a claim if another cluster beats too. It adds waited to Served.
// The caller must have waited so long since Served was from. If another node has counted that time, Beat makes no new beat.
func (s *Store) Beat(ctx context.Context, from, waited time.Duration) error {
	last, err := s.Ledger.LastBeat(ctx)
	if err != nil {
		return err
	}
	if isOurs, err := s.putBeat(ctx, last); !isOurs || waited > 0 && last.Served != from {
		return err
	}
	next := actor.ColdBeat{Number: last.Number + 1, Nonce: newClaim(), Served: last.Served + waited}
	if next, err = s.Ledger.Advance(ctx, last, next); err != nil {
		return err
	}
	_, err = s.putBeat(ctx, next)
	return err
}

// putBeat sees that the bucket has a beat of this cluster's, and reports whether it has none of another's. If it has, putBeat puts a claim.
func (s *Store) putBeat(ctx context.Context, beat actor.ColdBeat) (isOurs bool, _ error) {
	bucket, err := s.Bucket(ctx)
	if bucket == nil {
		return false, cmp.Or(err, errNoTier)
	}
	if err := findMarker(ctx, bucket); err != nil {
		return false, inBucket(err)
	}
	own := store.Object{Kind: kindBeat, Number: beat.Number}
	nonce := binary.LittleEndian.AppendUint64(nil, beat.Nonce)
	stored := nonce
	taken, err := bucket.PutIfAbsent(ctx, own.ID(), pack.Wrap(own.ID(), nonce))
	if taken {
		stored, err = store.ReadObject(ctx, bucket, own, nil)
	}
	if err != nil {
		return false, inBucket(err)
	}
	beats, err := beatsIn(ctx, bucket)
	if err != nil {
		return false, err
	}
	last, err := s.Ledger.LastBeat(ctx) // This follows the listing, so it has any listed beat that is ours.
	if err != nil {
		return false, err
	}
	isAhead := func(o store.Object) bool { return o.Number > last.Number }
	if !slices.Equal(stored, nonce) || slices.ContainsFunc(beats, isAhead) {
		if last != beat { // The next call judges the later beat, and a takeover may have made this one void.
			return false, nil
		}
		_, _, err := s.putClaim(ctx, beat.Nonce)
		return false, err
	}
	for _, o := range beats {
		if o.Number+1 < beat.Number {
			err = cmp.Or(err, store.DeleteObject(ctx, bucket, o))
		}
	}
	return err == nil, inBucket(err)
}

// beatsIn lists the beats in a bucket, in order.
func beatsIn(ctx context.Context, bucket *store.S3) ([]store.Object, error) {
	objects, err := bucket.Objects(ctx)
	return slices.DeleteFunc(objects, func(o store.Object) bool { return o.Kind != kindBeat }), inBucket(err)
}

// overtake gives this cluster a beat beyond all that the bucket has.
func (s *Store) overtake(ctx context.Context, bucket *store.S3) error {
	for {
		beats, err := beatsIn(ctx, bucket)
		if err != nil {
			return err
		}
		last, err := s.Ledger.LastBeat(ctx)
		if err != nil {
			return err
		}
		next := actor.ColdBeat{Number: last.Number + 1, Nonce: newClaim(), Served: last.Served}
		for _, o := range beats {
			next.Number = max(next.Number, o.Number+1)
		}
		if now, err := s.Ledger.Advance(ctx, last, next); err != nil || now == next {
			return err
		}
	}
}
