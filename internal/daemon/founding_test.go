package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// found does what `torpor cluster init` does, for the registry and the store of a node that has yet to start.
func found(t *testing.T, d *daemon) {
	t.Helper()
	ctx := t.Context()
	reg, err := registry.Connect(ctx, d.Registry, d.Keys, "", nil)
	storetest.Must(t, err)
	defer reg.Close()
	var st datakey.Store
	if d.Store != "" {
		single, err := store.Find(ctx, d.Store)
		storetest.Must(t, err)
		defer single.Close()
		st = single.(datakey.Store)
	} else {
		servers, err := reg.Stores().List(ctx)
		storetest.Must(t, err)
		copies := roster.Open(d.Keys, servers, storetest.Log(t))
		defer copies.Close()
		st = copies
	}
	_, err = datakey.LoadOrCreate(ctx, st, d.Keys, reg, storetest.Log(t))
	storetest.Must(t, err)
}

// founding has startJoined found a cluster first.
func founding(t *testing.T) func(*daemon) { return func(d *daemon) { found(t, d) } }

// startListing starts an empty registry in which some store servers have enrolled, and returns its address.
func startListing(t *testing.T, keys *trust.Keys, servers []actor.StoreServer) string {
	member, err := server.Start(t.Context(), server.Config{Dir: t.TempDir(), Keys: keys})
	storetest.Must(t, err)
	t.Cleanup(func() { _ = member.Close() })
	reg := registrytest.Server{Member: member, Keys: keys}.Connect(t)
	for _, s := range servers {
		storetest.Must(t, reg.Stores().Put(t.Context(), s))
	}
	return member.Addr()
}

// serveAndLose runs a node on the first three servers of c, and then kills them. It returns a copy of its folder, and the cluster's id.
func serveAndLose(t *testing.T, c *storetest.Cluster) (folder, id string) {
	first, err := startJoined(t, "one", startListing(t, c.Keys, c.List()[:3]), c.Keys, "", founding(t))
	storetest.Must(t, err)
	folder = copyWhileInUse(t, first.Dir)
	// The first registry still runs, and the copy must not find it.
	storetest.Must(t, os.RemoveAll(filepath.Join(folder, "registry-members")))
	for _, s := range c.Servers[:3] {
		s.Kill()
	}
	return folder, datakey.ClusterOf(first.packKey)
}

func inFolder(folder string) func(*daemon) { return func(d *daemon) { d.Dir = folder } }
func withID(id string) func(*daemon)       { return func(d *daemon) { d.Cluster = id } }

// The registry has been emptied, and only the new machines' store servers have enrolled in it.
func TestNoClusterIsFoundedWhileTheServersWithDataAreDown(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 6)
	folder, id := serveAndLose(t, c)
	emptied := startListing(t, c.Keys, c.List()[3:])

	nodes := map[string]func(*daemon){"with no join file": withID(""), "with the id": withID(id), "that has served": inFolder(folder)}
	for name, node := range nodes {
		if _, err := startJoined(t, "one", emptied, c.Keys, "", node); !errors.Is(err, errNotFounded) {
			t.Errorf("a node %s has founded a second cluster, or failed otherwise: %v", name, err)
		}
	}
	for _, s := range c.Servers[3:] {
		if seaweed.HoldsData(s.Config.Dir) {
			t.Errorf("a node has put something on %s", s.Name)
		}
	}
	if kept, _ := roster.Load(folder); !slices.Equal(kept, c.List()[:3]) {
		t.Errorf("the list that the rebuild needs has become %v", kept)
	}
}

// The registry has been emptied, and the store's disk is not mounted.
func TestNoClusterIsFoundedInAnEmptyFolder(t *testing.T) {
	t.Parallel()
	etcd := registrytest.Start(t)
	mountPoint := t.TempDir()
	if _, err := startJoined(t, "one", etcd.Addr(), etcd.Keys, mountPoint); !errors.Is(err, errNotFounded) {
		t.Errorf("a node has founded a cluster, or failed otherwise: %v", err)
	}
	if made, _ := os.ReadDir(mountPoint); len(made) > 0 {
		t.Errorf("the node has made %v", made)
	}
}

// The operator has founded a second cluster, with a join file of its own.
func TestANodeJoinsNoSecondCluster(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 6)
	folder, id := serveAndLose(t, c)
	second := startListing(t, c.Keys, c.List()[3:])
	refused := func(when string) {
		for name, node := range map[string]func(*daemon){"has the first one's id": withID(id), "has served": inFolder(folder)} {
			if _, err := startJoined(t, "one", second, c.Keys, "", node); !errors.Is(err, catalog.ErrForeign) {
				t.Errorf("a node that %s has joined a second cluster %s, or failed otherwise: %v", name, when, err)
			}
		}
	}
	found(t, &daemon{Config: Config{Registry: []string{second}, Keys: c.Keys}})
	refused("that has no node")
	_, err := startJoined(t, "new", second, c.Keys, "")
	storetest.Must(t, err)
	refused("that serves")
	if kept, _ := roster.Load(folder); !slices.Equal(kept, c.List()[:3]) {
		t.Errorf("the list that the rebuild needs has become %v", kept)
	}
}
