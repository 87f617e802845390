package cold

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A cold pack is the only copy, and a copy of the cluster's disks may name it. So its deletion has two steps. Whoever finds it dead
// leaves a tombstone, which has the time that the beats had counted. A sweep deletes the pack once a grace has passed since.
//
// A tombstone may be that of a clone, and so is no proof that this cluster has no use for the pack. The sweep looks again.

// tombstoneFolder is below the cluster's folder. Each tombstone has the name of its pack.
const tombstoneFolder = "dead"

// bury leaves a tombstone for a pack. It reports false if the pack is not there, or has one already.
func (s *Store) bury(ctx context.Context, f folder, id actor.PackID) (found bool, _ error) {
	_, err := f.bucket.Read(ctx, id, 0, 1, nil)
	if errors.Is(err, store.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	served, err := s.Served(ctx)
	if err != nil {
		return false, err
	}
	taken, err := f.tombstones.PutIfAbsent(ctx, id, pack.Wrap(id, binary.LittleEndian.AppendUint64(nil, uint64(served))))
	return err == nil && !taken, err
}

// Judge says which cold packs are garbage. gc.Detector is one.
type Judge interface {
	// Dead reports whether a pack is proved to be garbage.
	Dead(context.Context, actor.PackID) (bool, error)
	// Unneeded reports whether a pack that somebody has found dead is garbage as far as this cluster knows.
	Unneeded(context.Context, actor.PackID) (bool, error)
}

// Sweep deletes the packs whose tombstones are older than grace, and buries the dead packs that the collector has missed.
// It deletes nothing unless MayDelete allows that. An error with one pack does not keep it from the others.
func (s *Store) Sweep(ctx context.Context, judge Judge, grace time.Duration) error {
	f, err := s.open(ctx)
	if f.bucket == nil {
		return cmp.Or(err, errNoTier)
	}
	if may, err := s.MayDelete(ctx); !may {
		return err
	}
	served, err := s.Served(ctx)
	if err != nil {
		return err
	}
	var failure error
	buried := map[actor.PackID]bool{}
	err = f.tombstones.Scan(ctx, func(id actor.PackID) error {
		buried[id] = true
		failure = cmp.Or(failure, s.deleteIfDue(ctx, f, judge, id, served-grace))
		return ctx.Err()
	})
	if err != nil {
		return inBucket(err)
	}
	err = f.bucket.Scan(ctx, func(id actor.PackID) error {
		if buried[id] {
			return nil
		}
		dead, err := judge.Dead(ctx, id)
		if dead {
			_, err = s.bury(ctx, f, id)
		}
		failure = cmp.Or(failure, err)
		return ctx.Err()
	})
	return cmp.Or(inBucket(err), failure)
}

// deleteIfDue deletes a pack that was buried before a time, and its tombstone. If the pack is needed, only the tombstone goes.
func (s *Store) deleteIfDue(ctx context.Context, f folder, judge Judge, id actor.PackID, before time.Duration) error {
	var buriedAt time.Duration
	_, err := f.tombstones.Read(ctx, id, 0, -1, func(data []byte) error {
		payload, err := pack.Unwrap(id, data)
		if err != nil || len(payload) != 8 {
			return actor.ErrDamaged
		}
		buriedAt = time.Duration(binary.LittleEndian.Uint64(payload))
		return nil
	})
	if errors.Is(err, actor.ErrDamaged) { // The next sweep buries the pack again.
		_, err = f.tombstones.Delete(ctx, id)
		return inBucket(err)
	}
	if err != nil || buriedAt >= before {
		return inBucket(err)
	}
	unneeded, err := judge.Unneeded(ctx, id)
	if err != nil {
		return err
	}
	if unneeded {
		if may, err := s.MayDelete(ctx); !may {
			return err
		}
		if _, err := f.bucket.Delete(ctx, id); err != nil {
			return inBucket(err)
		}
	}
	_, err = f.tombstones.Delete(ctx, id)
	return inBucket(err)
}
