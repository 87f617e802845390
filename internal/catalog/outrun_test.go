package catalog

import (
	"errors"
	"testing"
)

func TestAWriterWhosePredecessorOutranItPutsNoSnapshot(t *testing.T) {
	r := newRig(t)
	predecessor := r.start("predecessor")
	r.await()
	atTakeover := r.state()
	r.change("key")
	r.await()
	predecessor.kill()
	w, _ := r.idleWriter()
	r.compact(r.ctx)

	successor := &term{Writer: w, name: w.newName(), changes: changeSet{}}
	err := successor.run(r.ctx, atTakeover)
	if snapshots := w.Stats.Snapshots.Load(); snapshots > 0 || !errors.Is(err, errReplacedAsWriter) {
		t.Errorf("the term put %d snapshots, and ended with: %v", snapshots, err)
	}
}
