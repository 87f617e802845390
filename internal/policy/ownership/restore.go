package ownership

import (
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Restore is Rebuild for a record from a backup. Only the requests that the record knows of count as lost.
func Restore(r actor.Record, floor uint64, backup time.Time) actor.Record {
	restored := Rebuild(r, floor)
	restored.Lost = slices.Concat(r.Lost, unsaved(r, r.Seq))
	restored.Restores = append(slices.Clone(r.Restores), actor.Restore{Backup: backup, LastSeq: r.Seq, NextSeq: restored.Seq + 1})
	restored.Stranded = nil // A backup has only the packs that heads name.
	restored.Usage.Cold = 0 // Those are all in the new store.
	restored.Fallbacks = slices.Clone(restored.Fallbacks)
	for i := range restored.Fallbacks {
		restored.Fallbacks[i].Cold = 0
	}
	restored.Cooled.NeedsTier = false
	restored.Cooled.Stage = min(r.Cooled.Stage, actor.Compacted)
	return restored
}

// Carry is Rebuild for a record that is known to be the actor's last. The actor loses nothing, so only its fence is raised to floor.
// An incarnation that a dead node has left ends as it would have in the old registry.
//
// Preconditions: r's holder, if it has one, is dead and has left no log.
func Carry(r actor.Record, floor uint64) actor.Record {
	if r.Held() {
		r.Stranded = Rebuild(r, floor).Stranded
		end := Abandon(r)
		r = end.Record
		if page := end.LostPage; page != nil { // Nobody applies that step, so the page stays in the record.
			r.Lost = slices.Concat(page.Lost, r.Lost)
			r.InPart = slices.Concat(page.InPart, r.InPart)
			r.LostPages--
		}
	}
	r.CommitRevision = 0
	r.PreviousCheckpoint = r.Head.Epoch
	r.Fence = max(r.Fence, actor.Fence(floor))
	return r
}
