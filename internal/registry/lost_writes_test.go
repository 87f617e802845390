package registry

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/telemetry/timeline"
)

// The command line learns from the timeline that a request is the first after a rollback.
func TestARollbackForForgottenWritesIsInTheTimeline(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	for id, save := range map[actor.ID]func(actor.Record, ownership.Checkpoint) ownership.Step{
		"awake":  ownership.Commit,
		"asleep": ownership.CommitAndRelease,
	} {
		rec := first(r.Actors().Create(ctx, id, "box"))
		rec = first(r.Steps().Apply(ctx, timeline.Activated(ownership.Activate(rec, ann), "template", time.Now())))
		rec = first(r.Steps().Apply(ctx, deliver(rec, 1)))
		saved := ownership.Checkpoint{Head: actor.Head{Epoch: rec.Epoch, Root: rootAt(rec.UID, rec.Fence, 0)}, Seq: rec.Seq}
		first(r.Steps().Apply(ctx, timeline.Committed(rec, save(rec, saved), time.Now())))

		must(r.ReportLost(ctx, [][]byte{[]byte(schema.RecordKey(id))}))
		rec = first(r.Actors().Get(ctx, id))
		if entries := timeline.Entries(rec); rec.Rollbacks != 1 || len(entries) != 1 || !entries[0].RolledBack {
			t.Errorf("the actor that was %s has %d rollbacks, and the timeline %+v", id, rec.Rollbacks, entries)
		}
	}
}
