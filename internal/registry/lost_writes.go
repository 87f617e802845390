package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/telemetry/timeline"
)

// ReportLost raises the count of rollbacks of each actor whose record is among keys, and returns their ids.
// The keys are those of writes that the registry may have acknowledged, and has forgotten.
func (r *Registry) ReportLost(ctx context.Context, keys [][]byte) ([]actor.ID, error) {
	var ids []actor.ID
	for _, key := range keys {
		if id, ok := strings.CutPrefix(string(key), schema.RecordPrefix); ok {
			ids = append(ids, actor.ID(id))
		}
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	for _, id := range ids {
		if err := r.countRollback(ctx, id); err != nil {
			return nil, fmt.Errorf("count a rollback of %s: %w", id, err)
		}
	}
	return ids, nil
}

func (r *Registry) countRollback(ctx context.Context, id actor.ID) error {
	count := func(rec actor.Record) ownership.Step {
		return timeline.Forgotten(rec, ownership.CountRollback(rec), time.Now())
	}
	for {
		resp, err := r.Read(ctx, kv.Get(schema.RecordKey(id)))
		if err != nil || kv.One(resp, 0) == nil {
			return err
		}
		rec, err := decodeRecord(kv.One(resp, 0))
		if err != nil {
			return err
		}
		if rec.Held() {
			_, err = r.NodeLogs().end(ctx, rec, func(rec actor.Record) (ownership.Step, error) { return count(rec), nil })
		} else {
			_, _, err = r.Steps().Apply(ctx, count(rec))
		}
		if !errors.Is(err, actor.ErrFenced) && !errors.Is(err, ErrLogChanged) {
			return err
		}
	}
}
