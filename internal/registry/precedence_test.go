package registry

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A delivery comes between each reading of the record and the write that is conditional on it, unless that delivery has to wait.
func TestABusyActorStarvesNoOtherWrite(t *testing.T) {
	g := newTimerGuest(t)
	var races int
	deliver := func() error {
		races++
		if races > 20 {
			return errors.New("it has lost every race")
		}
		ctx, cancel := context.WithTimeout(g.ctx, precedenceLasts/2)
		defer cancel()
		rec := first(g.r.Actors().Get(g.ctx, g.rec.ID))
		_, _, _ = g.r.Steps().Apply(ctx, ownership.Deliver(rec, actor.Entry{Seq: rec.Seq + 1, Epoch: rec.Epoch}))
		return nil
	}
	err := g.r.changeTimers(g.ctx, g.rec, sameIncarnation, func(set *timerSet) error {
		set.setWake(time.Now())
		return deliver()
	})
	if err != nil {
		t.Errorf("a change of timers: %v", err)
	}
	races = 0
	meanwhile := func(actor.Record, timerSet) error { return deliver() }
	if _, err := g.r.Actors().deleteIf(g.ctx, g.rec.ID, nil, actor.EventDeleted, meanwhile); err != nil {
		t.Errorf("a deletion: %v", err)
	}
	equal(t, "the keys of precedence that are left", len(first(g.r.Page(g.ctx, schema.Prefixed(schema.PrecedencePrefix), 1))), 0)
}

func TestAnActorOutlastsAWriterThatDiedWithPrecedence(t *testing.T) {
	g := newTimerGuest(t)
	must(g.r.Run(g.ctx, kv.Put(schema.PrecedenceKey(g.rec.UID), nil)))
	g.answer("any", false)
	equal(t, "the last seq", first(g.r.Actors().Get(g.ctx, g.rec.ID)).Seq, actor.Seq(1))
}
