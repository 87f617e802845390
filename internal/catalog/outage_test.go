package catalog

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestALivingWriterIsNotReplacedWhileNobodyReachesTheStore(t *testing.T) {
	r := newRig(t)
	_, err := r.reg.Nodes().Join(r.ctx, actor.Node{Holder: ann}, time.Hour)
	Must(t, err)
	writer := r.start(ann.Node)
	r.await()
	standby, st := r.idleWriter()
	for _, st := range []*faultyStore{writer.store, st} {
		st.setFault(func(store.Object, bool) error { return errRefused })
		st.unread.Store(true)
	}
	r.change("key")
	wantError(t, "the outage", r.reg.AwaitCatalog(r.ctx, 0, true), kv.ErrCatalogStuck)

	before := r.state().Writer
	r.run(&node{Writer: standby, store: st, done: make(chan struct{})})
	time.Sleep(idleTakeover + 2*standbyRead)
	if now := r.state().Writer; now != before {
		t.Errorf("%q has taken over from %q", now, before)
	}

	// The store now refuses only the writer.
	st.heal()
	st.unread.Store(false)
	Must(t, r.reg.AwaitCatalog(r.ctx, 0, false))
	r.isCurrent()
}
