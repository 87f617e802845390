package registry

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// sealsAtOnce is how many logs a rebuild seals at a time. It is a judgement.
const sealsAtOnce = 16

// oldLogs is what a rebuild's source says of the nodes' logs. The new registry has no log keys.
type oldLogs struct {
	keys map[string]*mvccpb.KeyValue
	held map[actor.Holder][]actor.Record
}

// sealOld seals the log of each node that held an actor, so that it confirms nothing more, and keeps the ids that are in it.
func (l NodeLogs) sealOld(ctx context.Context, old oldLogs, from Source) error {
	stores, err := l.r.Stores(ctx)
	if err != nil {
		return err
	}
	proof := nodelog.Proof{Rebuild: true}
	for _, s := range stores {
		if from.AcceptLoss || slices.Contains(from.Without, s.Name) || slices.Contains(from.Without, s.Addr) {
			proof.Without = append(proof.Without, s.Name)
		}
	}
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(sealsAtOnce)
	for holder, held := range old.held {
		work.Go(func() error {
			key, err := decodeLogKey(holder, old.keys[logKey(holder)])
			if err != nil || key.Log == nil {
				return err
			}
			entries, err := l.read(ctx, key, proof, stores)
			if err != nil && !from.AcceptLoss {
				return fmt.Errorf("%w\nStart those store servers. If they have lost it, --accept-loss forgets the ids of unsaved requests", err)
			}
			return l.keepIDs(ctx, held, entries)
		})
	}
	return work.Wait()
}

// keepIDs writes the ids that a log has of some records' incarnations.
func (l NodeLogs) keepIDs(ctx context.Context, held []actor.Record, entries map[actor.UID][]ownership.LogEntry) error {
	for _, rec := range held {
		for page := range slices.Chunk(ownership.CatchUp(rec, entries[rec.UID]).Add, entriesPerTxn) {
			if _, err := l.r.run(ctx, putEntries(rec.UID, page)...); err != nil {
				return err
			}
		}
	}
	return nil
}
