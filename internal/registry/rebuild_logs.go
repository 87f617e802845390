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
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// sealsAtOnce is how many logs a rebuild seals at a time. It is a judgement.
const sealsAtOnce = 16

// oldLogs is what a rebuild's source says of the nodes' logs. The new registry has no log keys.
type oldLogs struct {
	keys map[string]*mvccpb.KeyValue
	held map[actor.Holder][]actor.Record
}

func newOldLogs() oldLogs {
	return oldLogs{keys: map[string]*mvccpb.KeyValue{}, held: map[actor.Holder][]actor.Record{}}
}

// checkOld returns the error that sealOld would return if the source were loaded now. It changes nothing.
// forgotten names the store servers that the rebuild will take off the registry's list first.
func (l NodeLogs) checkOld(ctx context.Context, from Source, forgotten []string) error {
	if from.AcceptLoss {
		return nil
	}
	rules := rebuildRules{logs: newOldLogs()}
	err := from.Each(ctx, func(c kv.Change) error {
		_, err := rules.apply(c)
		return err
	})
	if err != nil || len(rules.logs.keys) == 0 {
		return err
	}
	stores, err := l.r.Stores().List(ctx)
	if err != nil {
		return err
	}
	stores = slices.DeleteFunc(stores, func(s actor.StoreServer) bool { return slices.Contains(forgotten, s.Name) })
	for _, s := range rules.stores {
		if !hasServer(stores, s.Name) {
			stores = append(stores, s)
		}
	}
	locate := from.locator(rules.stores)
	for i, s := range stores {
		stores[i] = locate(s)
	}
	return rules.logs.each(ctx, func(ctx context.Context, key LogKey, _ []actor.Record) error {
		client, places := l.client(stores)
		return adviseOnLog(client.CheckSeal(ctx, *key.Log, excusingRetired(from.proof(stores), *key.Log, places)))
	})
}

// sealOld seals the log of each node that held an actor, so that it confirms nothing more, and keeps the ids that are in it.
func (l NodeLogs) sealOld(ctx context.Context, old oldLogs, from Source) error {
	stores, err := l.r.Stores().List(ctx)
	if err != nil {
		return err
	}
	return old.each(ctx, func(ctx context.Context, key LogKey, held []actor.Record) error {
		entries, err := l.read(ctx, key, from.proof(stores), stores)
		if err != nil && !from.AcceptLoss {
			return adviseOnLog(err)
		}
		return l.keepIDs(ctx, held, entries)
	})
}

// adviseOnLog adds the ways out to the error of a seal, if there is one.
func adviseOnLog(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\nStart those store servers. If they have lost it, `torpor registry rebuild --accept-loss` "+
		"forgets the ids of unsaved requests", err)
}

// proof returns what a rebuild's seals may take for granted.
func (from Source) proof(stores []actor.StoreServer) nodelog.Proof {
	proof := nodelog.Proof{Rebuild: true}
	for _, s := range stores {
		if from.AcceptLoss || slices.Contains(from.Without, s.Name) || slices.Contains(from.Without, s.Addr) {
			proof.Without = append(proof.Without, s.Name)
		}
	}
	return proof
}

// each calls fn, concurrently, for each log whose node held an actor.
func (old oldLogs) each(ctx context.Context, fn func(context.Context, LogKey, []actor.Record) error) error {
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(sealsAtOnce)
	for holder, held := range old.held {
		work.Go(func() error {
			key, err := decodeLogKey(holder, old.keys[schema.LogKey(holder)])
			if err != nil || key.Log == nil {
				return err
			}
			return fn(ctx, key, held)
		})
	}
	return work.Wait()
}

// keepIDs writes the ids that a log has of some records' incarnations.
func (l NodeLogs) keepIDs(ctx context.Context, held []actor.Record, entries map[actor.UID][]ownership.LogEntry) error {
	for _, rec := range held {
		for page := range slices.Chunk(ownership.CatchUp(rec, entries[rec.UID]).Add, entriesPerTxn) {
			if _, err := l.r.Run(ctx, putEntries(rec.UID, page)...); err != nil {
				return err
			}
		}
	}
	return nil
}
