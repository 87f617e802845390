package registry

import (
	"bytes"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func TestStepsKeepThePartsThatALaterReleaseHasAdded(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	part := []byte("\xc8\x01\x02hi")
	created := first(r.Actors().Create(ctx, "a", "box"))
	must(r.Run(ctx, kv.Put(schema.RecordKey("a"), append(encodeRecord(created, stamp{}), part...))))
	stored := func() []byte { return kv.One(must(r.Read(ctx, kv.Get(schema.RecordKey("a")))), 0).Value }

	rec := must(decodeRecord(kv.One(must(r.Read(ctx, kv.Get(schema.RecordKey("a")))), 0)))
	rec = first(r.Steps().Apply(ctx, ownership.Activate(rec, ann)))
	rec = first(r.Steps().Apply(ctx, deliver(rec, 1)))
	head := actor.Head{Epoch: rec.Epoch, Root: rootAt(rec.UID, rec.Fence, 0)}
	rec = first(r.Steps().Apply(ctx, ownership.Commit(rec, ownership.Checkpoint{Head: head, Seq: 1})))
	first(r.Steps().Apply(ctx, ownership.Abandon(rec)))
	equal(t, "whether the part is still there, once", bytes.Count(stored(), part), 1)
}

func TestARecordWithAnUnknownPartThatMustBeHeededIsRefused(t *testing.T) {
	stored := append(RecordCodec{}.Encode(fullRecord()), "\xc7\x01\x02hi"...)
	if _, err := (RecordCodec{}).Decode("a", stored); err == nil {
		t.Error("a record with the part 199 was accepted")
	}
}
