package daemon

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// The node is the catalog's writer, and has passed its checks. Then the store shows a claim that the registry never made.
func TestANodesCollectorAsksTheStoreBeforeItDeletes(t *testing.T) {
	must := func(err error) {
		t.Helper()
		storetest.Must(t, err)
	}
	ctx := t.Context()
	etcd := registrytest.Start(t)
	d := newDaemon(ctx, Config{
		Name:            "node",
		Dir:             t.TempDir(),
		Keys:            etcd.Keys,
		Listen:          "127.0.0.1:0",
		PeerListen:      "127.0.0.1:0",
		Registry:        []string{etcd.Addr()},
		Store:           t.TempDir(),
		StandIn:         storing(new(nodetest.Runtime)),
		Workers:         1,
		Memory:          1 << 30,
		CheckpointEvery: time.Hour,
		Lease:           time.Minute,
		Log:             slog.New(slog.DiscardHandler),
	})
	found(t, d)
	defer func() {
		d.end()
		_ = d.cleanUp() // Its parts fail in many ways once the registry is disowned.
	}()
	must(d.start(ctx))
	uid, err := d.registry.Templates().Begin(ctx, "box", d.self.Holder)
	must(err)
	id := actor.PackID{Owner: uid}
	must(d.store.Put(ctx, id, storetest.Pack(id, 1024)))
	must(d.registry.AwaitCatalog(ctx, 0, true))

	objects, err := d.store.(store.ObjectStore).Objects(ctx)
	must(err)
	var last uint64
	for _, o := range objects {
		if o.Kind == store.KindSegment || o.Kind == store.KindSnapshot {
			last = max(last, o.Number)
		}
	}
	must(store.PutObject(ctx, d.store, store.Object{Kind: store.KindPart, Number: last + 1<<20}, nil))
	_ = d.registry.Templates().Abort(ctx, uid) // It fails if the node has found out already.
	select {
	case <-d.registry.Replaced():
	case <-time.After(30 * time.Second):
	}
	if err := d.whyHalted(); !errors.Is(err, catalog.ErrBehind) {
		t.Errorf("the node has not stopped for its old registry: %v", err)
	}
	if existed, err := d.store.Delete(ctx, id); err != nil || !existed {
		t.Errorf("the pack was deleted on the old registry's word: %v", err)
	}
}
