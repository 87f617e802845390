package registry

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

func TestTheOrderOfArrivalsOutlivesACrash(t *testing.T) {
	saved := actor.Record{Holder: ann, Fence: 1}
	var log []ownership.LogEntry
	rec := saved
	for seq := range actor.Seq(3) { // The first entry has no order, as in format 8.
		rec.Order = actor.Order{Router: uint64(seq), Last: 1000 * int64(seq), Other: int64(seq)}
		step := ownership.Deliver(rec, actor.Entry{Seq: seq + 1, Epoch: 1})
		rec = step.Record
		entry := must(decodeLogEntry(ann, EncodeLogEntry(ownership.LogEntryOf(step))))
		log = append([]ownership.LogEntry{entry}, log...) // A log's entries may come in any order.
	}
	equal(t, "the order", ownership.Reap(ownership.CatchUp(saved, log).Record).Record.Order, rec.Order)
}
