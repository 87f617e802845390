package registry

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A node that misses a save in its store takes that store for an old copy, and stops.
func TestOnlyAMoveWithinTheStoreIsLookedForThere(t *testing.T) {
	t.Parallel()
	rec := actor.Record{ID: "a", UID: actor.UID{1}, Fence: 2, Head: actor.Head{Epoch: 1}}
	for to, want := range map[actor.CoolingStage]bool{actor.Compacted: true, actor.InBucket: false} {
		moved := ownership.Move(rec, actor.Root{Pack: ownership.FirstMoved(rec, 7, to)}, nil).Record
		change := kv.Change{Key: schema.RecordKey(rec.ID), Value: encodeRecord(moved, stamp{}), Revision: 9}
		if _, found := SaveAfter(change, 8); found != want {
			t.Errorf("whether a move to stage %d is a save: %v", to, found)
		}
	}
}
