// Package salvage finds, in the store alone, the checkpoints that a backup of the registry has missed.
//
// An actor's packs are numbered in the order of their making, and each save ends with a
// manifest. So its newest checkpoint is the last manifest whose packs are all there.
package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/checkpoint"
	"github.com/torpor-dev/torpor/internal/lease"
	"github.com/torpor-dev/torpor/internal/store"
)

const actorsAtOnce = 16

// Scan calls its function, one at a time, with each pack of a store.
type Scan func(context.Context, func(actor.PackID) error) error

// Find returns the newest checkpoint of each actor that has one past its record. backup
// gives an owner's record, or reports false if its packs are of no interest.
func Find(ctx context.Context, st store.Store, key *checkpoint.Key, scan Scan, backup func(actor.UID) (actor.Record, bool)) (map[actor.UID]lease.Found, error) {
	since := map[actor.UID][]actor.PackID{}
	err := scan(ctx, func(id actor.PackID) error {
		if rec, ok := backup(id.Owner); ok && !lease.IsDead(rec, id) {
			since[id.Owner] = append(since[id.Owner], id)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}

	var mu sync.Mutex
	all := map[actor.UID]lease.Found{}
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(actorsAtOnce)
	for uid, packs := range since {
		rec, _ := backup(uid)
		slices.SortFunc(packs, byAge)
		work.Go(func() error {
			for _, id := range slices.Backward(packs) {
				found, err := whole(ctx, st, key, rec, id, packs)
				if err != nil && !errors.Is(err, actor.ErrDamaged) {
					return fmt.Errorf("look for the newest checkpoint of %s: %w", rec.ID, err)
				}
				if err == nil && !found.Root.IsZero() {
					mu.Lock()
					defer mu.Unlock()
					all[uid] = found
					break
				}
			}
			return nil
		})
	}
	return all, work.Wait()
}

func byAge(a, b actor.PackID) int {
	return cmp.Or(cmp.Compare(a.Fence, b.Fence), cmp.Compare(a.N, b.N))
}

// whole returns the checkpoint that ends in a pack, unless there is none or a crash cut its upload short.
// stored has the packs since the backup. Older ones go only once a later checkpoint is complete.
func whole(ctx context.Context, st store.Store, key *checkpoint.Key, rec actor.Record, id actor.PackID, stored []actor.PackID) (lease.Found, error) {
	root, err := checkpoint.RootIn(ctx, st, key, id)
	if err != nil || root.IsZero() {
		return lease.Found{}, err
	}
	named, err := checkpoint.Packs(ctx, st, key, root)
	if err != nil {
		return lease.Found{}, err
	}
	var borrowed []actor.PackID
	for _, p := range named {
		if p.Owner != rec.UID {
			borrowed = append(borrowed, p)
		}
		if _, ok := slices.BinarySearchFunc(stored, p, byAge); !ok && p.Owner == rec.UID && !lease.IsDead(rec, p) {
			return lease.Found{}, nil
		}
	}
	held, err := checkpoint.Requests(ctx, st, key, root, rec.Settled)
	return lease.Found{Root: root, Requests: held, Borrowed: borrowed}, err
}
