package ownership

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestEachChangeOfHolderRaisesTheFence(t *testing.T) {
	asleep := actor.Record{UID: uid}
	held := Activate(asleep, ann).Record
	for name, c := range map[string]struct{ before, after actor.Record }{
		"activate": {asleep, held},
		"release":  {held, CommitAndRelease(held, Checkpoint{}).Record},
		"abandon":  {held, Abandon(held).Record},
		"reap":     {held, Reap(held).Record},
	} {
		if c.after.Fence != c.before.Fence+1 {
			t.Errorf("%s takes the fence from %d to %d", name, c.before.Fence, c.after.Fence)
		}
	}
}

func TestAnEpochThatCrashedIsNotUsedAgain(t *testing.T) {
	crashed := deliver(Activate(actor.Record{UID: uid}, ann).Record)
	if next := Activate(Abandon(crashed).Record, ann).Record; next.Epoch <= crashed.Epoch {
		t.Errorf("epoch %d follows a crash in epoch %d", next.Epoch, crashed.Epoch)
	}
}

// The actor may have gone on, unrecorded, to any number below the floor.
func TestARebuildReusesNoNumber(t *testing.T) {
	const floor = 1 << 40
	r := Rebuild(deliver(Activate(actor.Record{UID: uid}, ann).Record), floor)
	if r.Fence < floor || r.Epoch < floor || r.Seq < floor || r.Rollbacks < floor || r.Held() {
		t.Errorf("the record is %+v", r)
	}
}
