package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

const restoredFloor = 65*registry.GenerationSpan + 7

// restored returns an empty registry, beside a store that a restore has filled with the keys of r.
func (r *rig) restored() *rig {
	folder, err := store.Open(r.ctx, r.TempDir())
	Must(r, err)
	restore := registry.Restoring(restoredFloor, time.Now(), time.Now())
	keys := func(ctx context.Context, each func(kv.Change) error) error {
		return r.reg.Catalog().LastingKeys(ctx, func(c kv.Change) error {
			c, err := restore(c)
			if err != nil || c.Deleted {
				return err
			}
			return each(c)
		})
	}
	c := Catalog{Store: folder, Key: r.Key}
	Must(r, c.Seed(r.ctx, r.reg.Identity(), restoredFloor/registry.GenerationSpan, 1, keys))
	return emptyRig(r.T, c)
}

// A later restore begins above an earlier one only if that has kept the counters that it began with.
func TestTheInterruptedRebuildOfARestoreRaisesNoCounter(t *testing.T) {
	r := newRig(t)
	r.create("a")
	r = r.restored()
	st := &faultyStore{Scanner: r.Store.(store.Scanner)}
	st.setFault(func(o store.Object, _ bool) error {
		if o.Kind == kindSnapshot {
			return errRefused
		}
		return nil
	})
	for range 2 {
		interrupted := r.rebuilder()
		interrupted.Store = st
		_, err := interrupted.Run(r.ctx)
		wantError(t, "the interrupted rebuild", err, errRefused)
	}
	Must(t, r.rebuilder().RunIfNeeded(r.ctx))
	if rec := r.actors()[0]; rec.Rollbacks != restoredFloor || rec.Seq != restoredFloor || len(rec.Lost) > 0 {
		t.Errorf("the actor has %d rollbacks and the seq %d, and has lost %v", rec.Rollbacks, rec.Seq, rec.Lost)
	}

	_, err := r.rebuilder().Run(r.ctx)
	Must(t, err)
	if rec := r.actors()[0]; rec.Rollbacks <= restoredFloor {
		t.Errorf("after a later rebuild the actor has %d rollbacks", rec.Rollbacks)
	}
}
