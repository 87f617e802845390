package main

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/service/upkeep"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/rig"
)

// storeWithACatalog starts three servers and a registry, and writes a catalog. No node runs, so nothing repairs the copies.
func storeWithACatalog(t *testing.T) (*storetest.Cluster, *replica.Store, *registry.Registry) {
	ctx := t.Context()
	log := slog.New(slog.DiscardHandler)
	servers := storetest.NewCluster(t, 3)
	st := servers.Store("")
	reg := registrytest.Start(t).Connect(t)
	key, err := datakey.LoadOrCreate(ctx, st, servers.Keys, reg, log)
	rig.Check(t, err)
	writer := &catalog.Writer{Catalog: catalog.Catalog{Store: st, Key: key}, Registry: reg, Node: "node", Log: log}
	rig.Check(t, writer.Begin(ctx))
	writing, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { _ = writer.Run(writing) })
	storetest.Eventually(t, func() error {
		if state, err := reg.Catalog().State(ctx); err != nil || state.Reached == 0 {
			return fmt.Errorf("the catalog has no snapshot: %v", err)
		}
		return nil
	})
	stop()
	running.Wait()
	return servers, st, reg
}

// A retirement ends just as the check lists the store's objects.
func TestACheckPassesThoughTheListOfServersChanges(t *testing.T) {
	t.Parallel()
	servers, st, reg := storeWithACatalog(t)
	st.SetServers(append(servers.List(), actor.StoreServer{Name: "retired", Addr: "127.0.0.1:1", Retiring: true}))
	st.Lister = func(context.Context) ([]actor.StoreServer, error) {
		st.SetServers(servers.List())
		return servers.List(), nil
	}
	summary, err := checkSteadyStore(t.Context(), upkeep.Cluster{Registry: reg, Keys: servers.Keys}, st, 3, storelist.SharedCheck{Want: 3})
	if err != nil || len(summary.Problems) > 0 {
		t.Errorf("the check has found %v: %v", summary.Problems, err)
	}
}

func TestTheCheckCountsTheCopiesOfTheCatalogAndTheKey(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	servers, st, reg := storeWithACatalog(t)
	expect := func(want ...string) {
		t.Helper()
		summary, err := upkeep.Cluster{Registry: reg, Keys: servers.Keys}.Check(ctx, st, 3, storelist.SharedCheck{Want: 3})
		rig.Check(t, err)
		var failed []string
		for _, f := range summary.Problems {
			failed = append(failed, f.Kind)
		}
		if !slices.Equal(failed, want) {
			t.Fatalf("the problems are %v, and should be of %q", summary.Problems, want)
		}
	}
	loseOneCopy := func(kind store.Kind) {
		objects, err := st.Objects(ctx)
		rig.Check(t, err)
		for _, o := range objects {
			if o.Kind == kind {
				_, err := servers.Servers[0].Delete(ctx, o.ID())
				rig.Check(t, err)
			}
		}
	}
	expect()
	loseOneCopy(store.KindKey)
	expect("key")
	loseOneCopy(store.KindSnapshot)
	expect("catalog", "key")
}
