package checkpoint

import (
	"bytes"
	"context"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements.
const (
	// bulkPacks is how many packs a bulkReader keeps. A rewrite lays pages out in a few sorted runs, so few packs are in use at once.
	bulkPacks = 8
	// bulkTries is how often it asks for a pack.
	bulkTries = 5
)

// A bulkReader is a store for one job that reads most of a checkpoint, with no disk cache. It takes each cold pack from the bucket
// whole, and tries that again after a failure. Otherwise the job would make thousands of requests, and fail if any one did.
type bulkReader struct {
	store.Store
	packs   *lru.Cache[actor.PackID, []byte]
	flights singleflight.Group
	turns   chan struct{} // turns is a semaphore, which bounds the packs that are on their way.
}

func newBulkReader(st store.Store) *bulkReader {
	packs, _ := lru.New[actor.PackID, []byte](bulkPacks) // The size is above zero.
	return &bulkReader{Store: st, packs: packs, turns: make(chan struct{}, bulkPacks/2)}
}

func (b *bulkReader) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	if id.IsCold() && n >= 0 {
		whole, err, _ := b.flights.Do(id.FileName(), func() (any, error) { return b.whole(ctx, id) })
		if err != nil {
			return nil, err
		}
		if pack := whole.([]byte); off+n <= len(pack) {
			if data := bytes.Clone(pack[off : off+n]); check == nil || check(data) == nil {
				return data, nil
			}
		}
		b.packs.Remove(id) // The store's own read says what is wrong.
	}
	return b.Store.Read(ctx, id, off, n, check)
}

func (b *bulkReader) whole(ctx context.Context, id actor.PackID) (pack []byte, err error) {
	if pack, kept := b.packs.Get(id); kept {
		return pack, nil
	}
	b.turns <- struct{}{}
	defer func() { <-b.turns }()
	for try := range bulkTries {
		if pack, err = b.Store.Read(ctx, id, 0, -1, func([]byte) error { return nil }); err == nil {
			b.packs.Add(id, pack)
			wait.Progress(ctx)
			break
		}
		if isPermanent(err) || backOff(ctx, minWait<<try, err) != nil {
			break
		}
	}
	return pack, err
}
