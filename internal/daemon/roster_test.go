package daemon

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// The store has grown since the registry's disks were copied, and the catalog is on none of the servers that the copy lists.
func TestARegistryThatOmitsTheCatalogsServersIsStillFoundOld(t *testing.T) {
	must := func(err error) {
		t.Helper()
		storetest.Must(t, err)
	}
	c := storetest.NewCluster(t, 6)
	st := c.Store("")
	w := Witness{Dir: t.TempDir(), Keys: c.Keys, Log: storetest.Log(t)}
	must(roster.Save(w.Dir, c.List()))

	var listed []actor.StoreServer
	old := registrytest.Start(t).Connect(t)
	for _, server := range st.Servers().Order(seaweed.CatalogGroup)[replica.Copies:] {
		listed = append(listed, server.StoreServer)
		must(old.Stores().Put(t.Context(), server.StoreServer))
	}
	current := registrytest.Start(t).Connect(t)
	key, err := datakey.LoadOrCreate(t.Context(), st, c.Keys, current, w.Log)
	must(err)
	writer := &catalog.Writer{Catalog: catalog.Catalog{Store: st, Key: key}, Registry: current, Node: "node", Log: w.Log}
	must(writer.Begin(t.Context()))
	must(current.Stores().Put(t.Context(), listed[0]))
	stopped, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		_ = current.AwaitCatalog(t.Context(), 0, false)
	}()
	must(writer.Run(stopped))

	var verdict error
	must(w.KeepRoster(t.Context(), old, func(err error) { verdict = err }))
	if !errors.Is(verdict, catalog.ErrBehind) {
		t.Errorf("the verdict on the old registry is %v", verdict)
	}
	if kept, _ := roster.Load(w.Dir); !slices.Equal(kept, c.List()) {
		t.Errorf("the list of servers has become %v", kept)
	}
}
