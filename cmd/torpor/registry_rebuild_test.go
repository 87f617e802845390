package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/daemon"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// grownStore is a cluster that has lost its registry. Its first three store servers have an old catalog, which is whole.
// The catalog then went on, on three newer servers, and recorded the value "later".
type grownStore struct {
	*storetest.Cluster
	t            *testing.T
	older, newer []*storetest.Server
	oldList      string // oldList is a node's folder, from before the store grew.
	oldMember    string // oldMember is a member's folder, of the same age.
	registry     registrytest.Server
}

// growStore makes a grownStore. Unless olderKnow is set, the older servers' disks are as old as oldList.
func growStore(t *testing.T, olderKnow bool) *grownStore {
	g := &grownStore{Cluster: storetest.NewCluster(t, 2*replica.Copies), t: t, oldList: t.TempDir(), oldMember: t.TempDir()}
	var order []*storetest.Server
	for _, next := range g.Store("").Servers().Order(seaweed.CatalogGroup) {
		order = append(order, g.Servers[slices.Index(g.List(), next.StoreServer)])
	}
	g.newer, g.older = order[:replica.Copies], order[replica.Copies:]

	dir := t.TempDir()
	stop := g.startRegistry(dir)
	g.record("earlier", g.older)
	g.keepLists(g.older, len(g.older))()
	listed, err := g.registry.Connect(t).Stores().List(t.Context())
	storetest.Must(t, err)
	storetest.Must(t, roster.Save(g.oldList, listed))
	stop()
	storetest.Must(t, os.CopyFS(g.oldMember, os.DirFS(dir)))

	stop = g.startRegistry(dir)
	g.record("later", order)
	g.keepLists(g.newer, len(order))()
	if olderKnow {
		g.keepLists(g.older[:1], len(order))()
	}
	stop()
	return g
}

func (g *grownStore) startRegistry(dir string) (stop func()) {
	member, err := server.Start(g.t.Context(), server.Config{Dir: dir, Keys: g.Keys})
	storetest.Must(g.t, err)
	g.registry = registrytest.Server{Member: member, Keys: g.Keys}
	stop = sync.OnceFunc(func() { _ = member.Close() })
	g.t.Cleanup(stop)
	return stop
}

// unmoved is a store whose catalog no writer moves to a set of named servers. A writer that lasted a second would do that,
// and the older servers would then know of the newer ones.
type unmoved struct{ *replica.Store }

// record lists the servers and sets a value, and returns once the catalog on those servers has that.
func (g *grownStore) record(value string, servers []*storetest.Server) {
	t, ctx := g.t, g.t.Context()
	reg := g.registry.Connect(t)
	for _, s := range servers {
		storetest.Must(t, reg.Stores().Put(ctx, s.StoreServer))
	}
	listed, err := reg.Stores().List(ctx)
	storetest.Must(t, err)
	st := roster.Open(g.Keys, listed, storetest.Log(t))
	defer st.Close()
	key, err := datakey.LoadOrCreate(ctx, st, g.Keys, reg, storetest.Log(t))
	storetest.Must(t, err)
	writer := &catalog.Writer{Catalog: catalog.Catalog{Store: unmoved{st}, Key: key}, Registry: reg, Node: value, Log: storetest.Log(t)}
	storetest.Must(t, writer.Begin(ctx))
	writing, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { _ = writer.Run(writing) })
	_, err = reg.Agree(ctx, value, "yes")
	storetest.Must(t, err)
	storetest.Eventually(t, func() error { return reg.AwaitCatalog(ctx, 0, false) })
}

// keepLists does the work of the servers' announcers, and returns once each has kept a list of n servers.
func (g *grownStore) keepLists(servers []*storetest.Server, n int) (stop func()) {
	ctx, cancel := context.WithCancel(g.t.Context())
	var running sync.WaitGroup
	stop = func() {
		cancel()
		running.Wait()
	}
	g.t.Cleanup(stop)
	join := []string{g.registry.Addr()}
	for _, s := range servers {
		save := func(list actor.StoreList) error { return roster.Keep(s.Dir, list) }
		running.Go(func() { _ = storelist.KeepStoreList(ctx, join, g.Keys, s.Addr, roster.Kept(s.Dir), save) })
		storetest.Eventually(g.t, func() error {
			if kept := roster.Kept(s.Dir); len(kept.Servers) != n {
				return fmt.Errorf("%s has kept %v", s.Name, kept)
			}
			return nil
		})
	}
	return stop
}

// awaitAnnouncement starts the newer servers' announcers, and returns once the registry has heard from one.
func (g *grownStore) awaitAnnouncement() {
	g.keepLists(g.newer, len(g.Servers))
	reg := g.registry.Connect(g.t)
	storetest.Eventually(g.t, func() error {
		_, announced, err := reg.Stores().Lists(g.t.Context())
		if err == nil && len(announced) == 0 {
			return errors.New("no list has been announced")
		}
		return err
	})
}

// rebuild is `torpor registry rebuild --force`, with the old list and a join file that is as old.
// It calls meanwhile once it has looked for the servers.
func (g *grownStore) rebuild(meanwhile func()) error {
	access := &directAccess{keys: g.Keys, join: []string{g.registry.Addr()}, rosterDirs: []string{g.oldList}, named: naming(g.older).Servers}
	return access.withStore(g.t.Context(), storetest.Log(g.t), func(rebuild catalog.Rebuild) (err error) {
		meanwhile()
		if rebuild.Key, err = access.awaitKey(g.t.Context(), rebuild); err != nil {
			return err
		}
		rebuild.InquiryWait = time.Millisecond
		_, err = rebuild.Run(g.t.Context())
		return err
	})
}

func (g *grownStore) wantNothingLost() {
	g.t.Helper()
	later, err := g.registry.Connect(g.t).Agreed(g.t.Context(), "later")
	storetest.Must(g.t, err)
	if later == "" {
		g.t.Error("the rebuild has lost what was recorded after the store had grown")
	}
}

// The members are as old as the list, and the newer servers are down. One of the older servers knows of them.
func TestARebuildWaitsForServersThatOnlyAnotherServerKnows(t *testing.T) {
	t.Parallel()
	g := growStore(t, true)
	for _, s := range g.newer {
		s.Kill()
	}
	g.startRegistry(g.oldMember)
	if err := g.rebuild(func() {}); err == nil || !strings.Contains(err.Error(), g.newer[0].Name) {
		t.Fatalf("a rebuild without the newer servers gave %v", err)
	}
	for _, s := range g.newer {
		s.Start()
	}
	storetest.Eventually(t, func() error { return g.rebuild(func() {}) })
	g.wantNothingLost()
}

// The members and all the older servers are as old as the list. The newer servers speak up only once the rebuild has begun.
func TestARebuildHearsServersThatNoListHas(t *testing.T) {
	t.Parallel()
	g := growStore(t, false)
	g.startRegistry(g.oldMember)
	storetest.Must(t, g.rebuild(g.awaitAnnouncement))
	g.wantNothingLost()
}

// The older servers know that the catalog has moved, and no list that they have says where its servers are.
func TestARebuildWaitsForTheServersThatTheCatalogHasMovedTo(t *testing.T) {
	t.Parallel()
	g := growStore(t, false)
	var names []string
	for _, s := range slices.Concat(g.newer, g.older[:2]) {
		names = append(names, s.Name)
	}
	st := g.Store("")
	storetest.Eventually(t, func() error { return st.MoveCatalog(t.Context(), names) })
	g.startRegistry(g.oldMember)
	storetest.Must(t, g.rebuild(g.awaitAnnouncement))
	g.wantNothingLost()
}

// The node's folder is as old as the members and the older servers, so only the newer servers can show that.
func TestANodeWithAnOldListRefusesAnOldRegistry(t *testing.T) {
	t.Parallel()
	g := growStore(t, false)
	g.startRegistry(g.oldMember)
	g.awaitAnnouncement()
	w := daemon.Witness{Dir: g.oldList, Keys: g.Keys, Log: storetest.Log(t)}
	var verdict error
	storetest.Must(t, w.KeepRoster(t.Context(), g.registry.Connect(t), func(err error) { verdict = err }))
	if !errors.Is(verdict, catalog.ErrBehind) {
		t.Errorf("the verdict on the old registry is %v", verdict)
	}
}
