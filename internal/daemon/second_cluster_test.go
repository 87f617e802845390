package daemon

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/daemon/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// These tests show what was fixed of NEW-395: something that runs still knows of the first cluster.

// startListing starts an empty registry in which some store servers have enrolled, and returns its address.
func startListing(t *testing.T, keys *trust.Keys, servers []actor.StoreServer) string {
	member, err := server.Start(t.Context(), server.Config{Dir: t.TempDir(), Keys: keys})
	storetest.Must(t, err)
	t.Cleanup(func() { _ = member.Close() })
	reg := registrytest.Server{Member: member, Keys: keys}.Connect(t)
	for _, s := range servers {
		storetest.Must(t, reg.PutStore(t.Context(), s))
	}
	return member.Addr()
}

// serveAndLose runs a node on the first three servers of c, and then kills them. It returns a copy of the node's folder.
func serveAndLose(t *testing.T, c *storetest.Cluster) string {
	first, err := startJoined(t, "one", startListing(t, c.Keys, c.List()[:3]), c.Keys, "")
	storetest.Must(t, err)
	folder := copyWhileInUse(t, first.Dir)
	// The first registry still runs, and the copy must not find it.
	storetest.Must(t, os.RemoveAll(filepath.Join(folder, "registry-members")))
	for _, s := range c.Servers[:3] {
		s.Kill()
	}
	return folder
}

func inFolder(folder string) func(*daemon) { return func(d *daemon) { d.Dir = folder } }

func TestANodeThatHasServedJoinsNoSecondCluster(t *testing.T) {
	c := storetest.NewCluster(t, 6)
	folder := serveAndLose(t, c)
	second := startListing(t, c.Keys, c.List()[3:])
	_, err := startJoined(t, "new", second, c.Keys, "")
	storetest.Must(t, err)

	if _, err := startJoined(t, "one", second, c.Keys, "", inFolder(folder)); !errors.Is(err, catalog.ErrForeign) {
		t.Errorf("a node has joined a second cluster, or failed otherwise: %v", err)
	}
	if kept, _ := roster.Load(folder); !slices.Equal(kept, c.List()[:3]) {
		t.Errorf("the list that the rebuild needs has become %v", kept)
	}
}

// A change of the secret does not touch a node's folder, so the node simply finds itself among processes with another secret.
func TestANodeFoundsNoSecondClusterJustAfterAChangeOfSecret(t *testing.T) {
	folder := serveAndLose(t, storetest.NewCluster(t, 3))
	changed := storetest.NewCluster(t, 3)
	emptied := startListing(t, changed.Keys, changed.List())

	if _, err := startJoined(t, "one", emptied, changed.Keys, "", inFolder(folder)); !errors.Is(err, catalog.ErrBehind) {
		t.Errorf("a node has founded a second cluster, or failed otherwise: %v", err)
	}
}

func TestNoClusterIsFoundedOnARegistryThatANodeHasRefused(t *testing.T) {
	c := storetest.NewCluster(t, 6)
	folder := serveAndLose(t, c)
	emptied := startListing(t, c.Keys, c.List()[3:])
	if _, err := startJoined(t, "one", emptied, c.Keys, "", inFolder(folder)); !errors.Is(err, catalog.ErrBehind) {
		t.Fatalf("the node that has served gave %v", err)
	}

	if _, err := startJoined(t, "new", emptied, c.Keys, ""); !errors.Is(err, datakey.ErrNone) {
		t.Errorf("a node has founded a second cluster, or failed otherwise: %v", err)
	}
}

func TestNoClusterIsFoundedBesideAnEmptyServerWithTheFirstOnesList(t *testing.T) {
	down := actor.StoreServer{Name: "down", Addr: "127.0.0.1:1"}
	for name, omitted := range map[string][]actor.StoreServer{"a server is omitted": {down}, "every address is in use again": nil} {
		t.Run(name, func(t *testing.T) {
			c := storetest.NewCluster(t, 3)
			emptied := startListing(t, c.Keys, c.List())
			kept := actor.StoreList{Cluster: "first", Generation: 1, Reached: 7, Servers: slices.Concat(c.List(), omitted)}
			// `torpor store` runs this.
			ctx, stop := context.WithCancel(t.Context())
			var announcer sync.WaitGroup
			defer announcer.Wait()
			defer stop()
			announcer.Go(func() {
				_ = registry.KeepStoreList(ctx, []string{emptied}, c.Keys, c.List()[0].Addr, kept, func(actor.StoreList) error { return nil })
			})

			patient := func(d *daemon) { d.announceWait = time.Minute } // The announcer may be slow on a busy machine.
			if _, err := startJoined(t, "new", emptied, c.Keys, "", patient); !errors.Is(err, datakey.ErrNone) {
				t.Errorf("a node has founded a second cluster, or failed otherwise: %v", err)
			}
		})
	}
}
