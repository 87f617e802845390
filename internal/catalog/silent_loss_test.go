package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// A server that was down during a prune, or a power cut just after one, brings an earlier snapshot back.
func TestARebuildDoesNotFallBackToAnEarlierSnapshotInSilence(t *testing.T) {
	r := newRig(t)
	r.fill(0)
	found, _ := r.stored()
	earlier := map[store.Object][]byte{}
	for _, o := range found.Objects {
		data, err := r.Store.Read(r.ctx, o.ID(), 0, -1, nil)
		Must(t, err)
		earlier[o] = data
	}

	n := r.start("node")
	r.create("confirmed")
	Must(t, n.stop())
	out := &output{Catalog: r.Catalog, reg: r.reg, log: quiet, generation: 1, partBytes: partBytes}
	newest, err := out.writeSnapshot(r.ctx)
	Must(t, err)
	Must(t, r.prune(r.ctx, newest))

	for o, data := range earlier {
		Must(t, r.Store.Put(r.ctx, o.ID(), data))
	}
	damaged := store.Object{Kind: kindSnapshot, Number: newest.number}
	data, err := r.Store.Read(r.ctx, damaged.ID(), 0, -1, nil)
	Must(t, err)
	data[len(data)/2] ^= 1
	Must(t, store.DeleteObject(r.ctx, r.Store, damaged)) // The store overwrites nothing.
	Must(t, r.Store.Put(r.ctx, damaged.ID(), data))

	r = emptyRig(t, r.Catalog)
	report, err := r.rebuilder().Run(r.ctx)
	if !errors.Is(err, ErrBroken) {
		t.Fatalf("the newest snapshot is damaged, and the rebuild says %+v, %v. There were 11 actors", report, err)
	}
}

// A segment has a sandbox's end on the service clock, so it must have that clock too.
func TestTheServiceClockDoesNotFallInARebuild(t *testing.T) {
	r := newRig(t)
	n := r.start("node")
	r.await()
	Must(t, r.reg.ServiceClock().Advance(r.ctx, func(c registry.Clock) registry.Clock {
		c.Now = 24 * time.Hour
		return c
	}))
	w := registry.Workspace{ID: "sandbox", Template: "shell"}
	w.SetTimeout(registry.Moment{Wall: time.Now(), Service: 24 * time.Hour}, time.Minute)
	Must(t, r.reg.Workspaces().Create(r.ctx, &w, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
	Must(t, n.stop())

	r = emptyRig(t, r.Catalog)
	_, err := r.rebuilder().Run(r.ctx)
	Must(t, err)
	r.reg = r.server.Connect(r)
	now, err := r.reg.ServiceClock().Now(r.ctx)
	Must(t, err)

	// This is what E2B's connect does with a sandbox that is running.
	w, err = r.reg.Workspaces().Change(r.ctx, w, func(w *registry.Workspace) error {
		w.ExtendTimeout(registry.Moment{Wall: time.Now(), Service: now}, 5*time.Minute)
		return nil
	})
	Must(t, err)
	if left := w.ServiceEnds - now; left > 6*time.Minute {
		t.Errorf("the service clock fell from 24h to %v, so a sandbox with a timeout of 5m is deleted after %v", now, left)
	}
}

// The clock moves under one writer, which has no reason to put it. The change that follows is the next writer's.
func TestANewWriterPutsTheServiceClockWithItsFirstChange(t *testing.T) {
	r := newRig(t)
	n := r.start("first")
	r.await()
	Must(t, r.reg.ServiceClock().Advance(r.ctx, func(registry.Clock) registry.Clock { return registry.Clock{Now: time.Hour} }))
	r.await()
	Must(t, n.stop())
	r.record("key")
	r.isCurrent()
}
