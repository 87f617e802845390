package daemon

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/daemon/catalog"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// startJoined starts a node of a cluster on an empty folder. It runs no sandboxes, and stops when the test ends.
func startJoined(t *testing.T, name, registry string, keys *trust.Keys, storeDir string) (*daemon, error) {
	// The limit only turns a hang into a failure.
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	d := newDaemon(ctx, Config{
		Name:            name,
		Dir:             t.TempDir(),
		Keys:            keys,
		Listen:          "127.0.0.1:0",
		PeerListen:      "127.0.0.1:0",
		Registry:        []string{registry},
		Store:           storeDir,
		StandIn:         func(store.Store) node.Runtime { return new(nodetest.Runtime) },
		Workers:         1,
		Memory:          1 << 30,
		CheckpointEvery: time.Hour,
		Lease:           time.Minute,
		Log:             slog.New(slog.DiscardHandler),
	})
	stop := sync.OnceFunc(func() {
		cancel()
		d.end()
		_ = d.cleanUp() // Its parts fail in many ways once the registry is disowned.
	})
	t.Cleanup(stop)
	err := d.start(ctx)
	if err != nil {
		stop()
	}
	return d, err
}

// NEW-300. The copy is level with the catalog, since the cluster is idle.
func TestANodeRefusesACopyOfItsClustersStore(t *testing.T) {
	if knownbug.Open(t, "NEW-300") {
		return
	}
	etcd := registrytest.Start(t)
	original, copied := t.TempDir(), t.TempDir()
	_, err := startJoined(t, "one", etcd.Addr(), etcd.Keys, original)
	storetest.Must(t, err)
	storetest.Must(t, os.CopyFS(copied, os.DirFS(original)))

	if _, err := startJoined(t, "two", etcd.Addr(), etcd.Keys, copied); !errors.Is(err, catalog.ErrStoreBehind) {
		t.Fatalf("the start on a copy of the store gave %v", err)
	}
	if _, err := startJoined(t, "two", etcd.Addr(), etcd.Keys, original); err != nil {
		t.Errorf("the start on the real store gave %v", err)
	}
}

// NEW-302. The copy of the registry is level with the catalog, since the cluster is idle.
func TestACopyOfAClusterRefusesItsStore(t *testing.T) {
	if knownbug.Open(t, "NEW-302") {
		return
	}
	etcd := registrytest.StartApart(t)
	shared, copied := t.TempDir(), t.TempDir()
	original, err := startJoined(t, "one", etcd.Addr(), etcd.Keys, shared)
	storetest.Must(t, err)
	etcd.Restart(t, func(dir string) { storetest.Must(t, os.CopyFS(copied, os.DirFS(dir))) })
	storetest.Must(t, original.registry.AwaitCatalog(t.Context(), 0, false))
	twin, err := server.Start(t.Context(), server.Config{Dir: copied, Keys: etcd.Keys})
	storetest.Must(t, err)
	t.Cleanup(func() { _ = twin.Close() })

	if _, err := startJoined(t, "one", twin.Addr(), etcd.Keys, shared); err == nil {
		t.Error("a copy of the cluster has started beside the original")
	}
}

// NEW-301. The registry has been emptied, and only the new machines' store servers have enrolled in it.
func TestNoClusterIsFoundedOnARegistryThatWaitsForItsRebuild(t *testing.T) {
	if knownbug.Open(t, "NEW-301") {
		return
	}
	c := storetest.NewCluster(t, 6)
	kept, replaced := c.List()[:3], c.List()[3:]
	st := roster.Open(c.Keys, kept, storetest.Log(t))
	defer st.Close()
	_, err := datakey.LoadOrCreate(t.Context(), st, c.Keys, registrytest.Start(t).Connect(t), storetest.Log(t))
	storetest.Must(t, err)

	member, err := server.Start(t.Context(), server.Config{Dir: t.TempDir(), Keys: c.Keys})
	storetest.Must(t, err)
	t.Cleanup(func() { _ = member.Close() })
	emptied := registrytest.Server{Member: member, Keys: c.Keys}.Connect(t)
	for _, s := range replaced {
		storetest.Must(t, emptied.PutStore(t.Context(), s))
	}
	if _, err := startJoined(t, "new", member.Addr(), c.Keys, ""); err == nil {
		t.Error("a node has founded a second cluster under the first one's secret")
	}
}
