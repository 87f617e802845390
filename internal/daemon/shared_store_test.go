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
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// startJoined starts a node of a cluster on an empty folder. It runs no sandboxes, and stops when the test ends.
func startJoined(t *testing.T, name, member string, keys *trust.Keys, storeDir string, adjust ...func(*daemon)) (*daemon, error) {
	// The limit only turns a hang into a failure.
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	d := newDaemon(ctx, Config{
		Name:            name,
		Dir:             t.TempDir(),
		Keys:            keys,
		Listen:          "127.0.0.1:0",
		PeerListen:      "127.0.0.1:0",
		Registry:        []string{member},
		Store:           storeDir,
		StandIn:         storing(new(nodetest.Runtime)),
		Workers:         1,
		Memory:          1 << 30,
		CheckpointEvery: time.Hour,
		Lease:           time.Minute,
		Log:             slog.New(slog.DiscardHandler),
	})
	for _, change := range adjust {
		change(d)
	}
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

// copyWhileInUse copies a folder, and begins again if a file goes meanwhile.
func copyWhileInUse(t *testing.T, dir string) string {
	for {
		copied := t.TempDir()
		err := os.CopyFS(copied, os.DirFS(dir))
		if !errors.Is(err, os.ErrNotExist) {
			storetest.Must(t, err)
			return copied
		}
	}
}

// The copy is level with the catalog, since the cluster is idle.
func TestANodeRefusesACopyOfItsClustersStore(t *testing.T) {
	etcd := registrytest.Start(t)
	original := t.TempDir()
	_, err := startJoined(t, "one", etcd.Addr(), etcd.Keys, original, founding(t))
	storetest.Must(t, err)
	copied := copyWhileInUse(t, original)

	if _, err := startJoined(t, "two", etcd.Addr(), etcd.Keys, copied); !errors.Is(err, catalog.ErrStoreBehind) {
		t.Fatalf("the start on a copy of the store gave %v", err)
	}
	if _, err := startJoined(t, "two", etcd.Addr(), etcd.Keys, original); err != nil {
		t.Errorf("the start on the real store gave %v", err)
	}
}

// Another node has become the writer on a copy, so the catalog goes on without this node's store.
func TestANodeStopsWhenItsCollectorFindsTheStoreBehind(t *testing.T) {
	etcd := registrytest.Start(t)
	d, err := startJoined(t, "one", etcd.Addr(), etcd.Keys, t.TempDir(), founding(t))
	storetest.Must(t, err)
	elsewhere := kv.Mark{Reached: 1 << 30, Logged: 1 << 30, Claim: 1 << 20}
	storetest.Must(t, d.registry.Catalog().RaiseMark(t.Context(), elsewhere))

	_ = d.checkBeforeDeleting(t.Context())
	if err := d.whyHalted(); !errors.Is(err, catalog.ErrStoreBehind) {
		t.Errorf("the node has not stopped for its old store: %v", err)
	}
}

// The copy of the registry is level with the catalog, since the cluster is idle.
func TestACopyOfAClusterRefusesItsStore(t *testing.T) {
	etcd := registrytest.StartApart(t)
	shared, copied := t.TempDir(), t.TempDir()
	original, err := startJoined(t, "one", etcd.Addr(), etcd.Keys, shared, founding(t))
	storetest.Must(t, err)
	etcd.Restart(t, func(dir string) { storetest.Must(t, os.CopyFS(copied, os.DirFS(dir))) })
	storetest.Must(t, original.registry.AwaitCatalog(t.Context(), 0, false))
	twin, err := server.Start(t.Context(), server.Config{Dir: copied, Keys: etcd.Keys})
	storetest.Must(t, err)
	t.Cleanup(func() { _ = twin.Close() })

	patient := func(d *daemon) { d.inquiryWait = time.Hour } // The original may be slow to answer on a busy machine.
	_, err = startJoined(t, "one", twin.Addr(), etcd.Keys, shared, patient)
	if !errors.Is(err, catalog.ErrInUse) && !errors.Is(err, catalog.ErrBehind) {
		t.Errorf("the start of a copy beside the original gave %v", err)
	}
	storetest.Must(t, original.registry.Nodes().NoteStart(t.Context(), "another"))
	storetest.Must(t, original.registry.AwaitCatalog(t.Context(), 0, false))
}
