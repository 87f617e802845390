package catalog

import "testing"

// The last writer raises the mark after the takeover, and the registry compacts the history that the new term would have read.
func TestATermWhoseMarkHasMovedEndsWithNoSnapshotAndNoAlarm(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	atTakeover := r.state()
	r.record("key")
	w, _ := r.idleWriter()
	r.compact(r.ctx)
	late := &term{Writer: w, name: "late", changes: changeSet{}}
	wantError(t, "the term", late.run(r.ctx, atTakeover), errReplacedAsWriter)
	if w.Stats.Snapshots.Load() != 0 {
		t.Error("the term has put a snapshot")
	}
}
