package gc

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// coldScansEvery is how many scans of the notes are made for each one that may use the cold tier. It is a judgement.
const coldScansEvery = 10

// errColdPack means that a note is left to the collector that may use the cold tier.
var errColdPack = errors.New("the pack is in the cold tier")

// RunTiered is Run for a cluster that may have cold packs. tiered has the packs of both tiers, and cfg.Store only the hot ones.
//
// A scan ends only when each of its notes has, so a slow bucket would let the store fill with other actors' garbage.
// There are therefore two collectors. The first never calls the bucket. The second starts once the first has had to
// leave a note, and counts its work in coldStats.
//
// Preconditions: cfg.Store is a store.ObjectStore.
func RunTiered(ctx context.Context, cfg Config, tiered store.Store, coldStats *Stats) {
	patient := cfg
	patient.Store = tiered
	patient.Every = coldScansEvery * cmp.Or(cfg.Every, time.Second)
	patient.rare = true
	patient.Stats = coldStats
	var second sync.WaitGroup
	defer second.Wait()
	startSecond := sync.OnceFunc(func() { second.Go(func() { Run(ctx, patient) }) })
	cfg.Store = hotOnly{cfg.Store.(store.ObjectStore), startSecond}
	Run(ctx, cfg)
}

// hotOnly is a store that refuses cold packs at once, and then calls refused.
type hotOnly struct {
	store.ObjectStore
	refused func()
}

// Under implements store.Replicated.
func (s hotOnly) Under(q store.Quorum) store.ObjectStore {
	return hotOnly{store.Under(s.ObjectStore, q), s.refused}
}

func (s hotOnly) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	if id.IsCold() {
		s.refused()
		return nil, errColdPack
	}
	return s.ObjectStore.Read(ctx, id, off, n, check)
}

func (s hotOnly) Delete(ctx context.Context, id actor.PackID) (bool, error) {
	if id.IsCold() {
		s.refused()
		return false, errColdPack
	}
	return s.ObjectStore.Delete(ctx, id)
}
