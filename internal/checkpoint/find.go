package checkpoint

import (
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/checkpoint/ledger"
	"github.com/torpor-dev/torpor/internal/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/store"
)

// RootIn returns the root of the checkpoint whose manifest ends a pack, or the zero Root. It is for when the registry has been lost.
func RootIn(ctx context.Context, st store.Store, key *Key, id actor.PackID) (actor.Root, error) {
	data, err := st.Read(ctx, id, 0, -1, func(data []byte) error {
		_, err := pack.Check(data)
		return err
	})
	if err != nil {
		return actor.Root{}, err
	}
	return key.RootIn(id, data)
}

// Requests returns the requests later than after whose effects a checkpoint holds, in order.
func Requests(ctx context.Context, st store.Store, key *Key, root actor.Root, after actor.Seq) (held []actor.Seq, err error) {
	s, err := uncached(ctx, st, key, root)
	if err != nil {
		return nil, err
	}
	for _, first := range storedPages(s.index.Branches[index.Ledger]) {
		if first%ledger.BucketPages != 0 {
			continue
		}
		bucket, err := s.readRun(ctx, index.Ledger, first, ledger.BucketSize)
		if err != nil {
			return nil, err
		}
		entries, err := ledger.Decode(bucket)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if !e.Undone && e.Seq > after {
				held = append(held, e.Seq)
			}
		}
	}
	slices.Sort(held)
	return held, nil
}
