package upkeep

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/storecheck"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

var (
	quiet      = slog.New(slog.DiscardHandler)
	must       = storetest.Must
	eventually = storetest.Eventually
)

// rig is real store servers, a registry and a catalog, with actors that have real checkpoints. Its nodes run no sandboxes.
type rig struct {
	*storetest.Cluster
	t      *testing.T
	reg    *registry.Registry
	st     *replica.Store
	key    *checkpoint.Key
	engine *checkpoint.Engine
	holder actor.Holder
	box    actor.Template

	censuses map[string]*repair.Census // censuses is by the node's name.
	stats    repair.Stats
	counted  atomic.Int64 // counted is how many packs the nodes have read for checks.

	mu    sync.Mutex
	heads []actor.Root
}

func newRig(t *testing.T, servers, zones int) *rig {
	ctx := t.Context()
	r := &rig{Cluster: storetest.NewCluster(t, servers), t: t, reg: registrytest.Start(t).Connect(t)}
	if zones > 0 {
		r.DealZones(zones)
	}
	for _, s := range r.List() {
		must(t, r.reg.Stores().Put(ctx, s))
	}
	r.st = r.connect()
	var err error
	r.key, err = datakey.LoadOrCreate(ctx, r.st, r.Keys, r.reg, quiet)
	must(t, err)
	writer := &catalog.Writer{Catalog: catalog.Catalog{Store: r.connect(), Key: r.key}, Registry: r.reg, Node: "saver", Log: quiet}
	eventually(t, func() error { return writer.Begin(ctx) })
	r.background(func(ctx context.Context) {
		if err := writer.Run(ctx); err != nil {
			t.Errorf("the catalog's writer has stopped: %v", err)
		}
	})
	r.engine, err = checkpoint.NewEngine(checkpoint.Config{Store: r.st, Key: r.key, Dir: t.TempDir(), Log: quiet})
	must(t, err)
	t.Cleanup(func() { r.engine.Close() })
	r.holder = actor.Holder{Node: "saver", Boot: 1}
	_, err = r.reg.Nodes().Join(ctx, actor.Node{Holder: r.holder}, time.Minute)
	must(t, err)
	r.box.Name = "box"
	r.box.UID, err = r.reg.Templates().Begin(ctx, r.box.Name, r.holder)
	must(t, err)
	r.box.Root, err = r.save(r.box.UID, actor.Root{}, 1)
	must(t, err)
	must(t, r.reg.Templates().Commit(ctx, r.box, nil))
	return r
}

// connect returns a client that follows the registry, as a node's does.
func (r *rig) connect() *replica.Store {
	st := replica.New(r.Keys, "", quiet)
	r.t.Cleanup(st.Close)
	st.Lister = r.reg.Stores().List
	st.Staying = r.reg.Stores().Stay
	must(r.t, r.reg.Stores().Watch(r.t.Context(), st.SetServers))
	return st
}

// background runs fn until the returned function is called, or the test ends.
func (r *rig) background(fn func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() { fn(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	r.t.Cleanup(stop)
	return stop
}

func (r *rig) save(owner actor.UID, from actor.Root, fence actor.Fence) (actor.Root, error) {
	image, err := r.engine.Open(r.t.Context(), owner, from)
	if err != nil {
		return actor.Root{}, err
	}
	defer image.Close()
	data := make([]byte, 16<<10)
	rand.Read(data)
	if err := image.Disk.WriteAt(data, 0); err != nil {
		return actor.Root{}, err
	}
	saved, err := image.Cut().Save(r.t.Context(), fence)
	return saved.Root, err
}

// addActor makes an actor with a checkpoint of one pack. Only one goroutine may call it at a time.
func (r *rig) addActor() error {
	ctx := r.t.Context()
	rec, _, err := r.reg.Actors().Create(ctx, actor.ID(fmt.Sprintf("a%05d", len(r.packs()))), r.box.Name)
	if err != nil {
		return err
	}
	if rec, _, err = r.reg.Steps().Apply(ctx, ownership.Activate(rec, r.holder)); err != nil {
		return err
	}
	root, err := r.save(rec.UID, r.box.Root, rec.Fence)
	if err != nil {
		return err
	}
	_, _, err = r.reg.Steps().Apply(ctx, ownership.CommitAndRelease(rec, ownership.Checkpoint{Head: actor.Head{Epoch: rec.Epoch, Root: root}}))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heads = append(r.heads, root)
	return err
}

func (r *rig) addActors(n int) {
	for range n {
		must(r.t, r.addActor())
	}
}

// packs returns the pack of each actor.
func (r *rig) packs() (packs []actor.PackID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, head := range r.heads {
		packs = append(packs, head.Pack)
	}
	return packs
}

// startNodes starts so many nodes' repair and help with checks, and returns the first node's census.
func (r *rig) startNodes(n int) *repair.Census {
	var names []string
	r.censuses = map[string]*repair.Census{}
	nodes := func() []string { return names }
	ask := func(ctx context.Context, node string, q actor.ShortageQuery) (actor.Shortage, error) {
		return r.censuses[node].Answer(ctx, q)
	}
	for i := range n {
		names = append(names, fmt.Sprintf("node-%03d", i))
		r.censuses[names[i]] = &repair.Census{Store: r.connect(), Self: names[i], Nodes: nodes, Ask: ask}
	}
	for name, census := range r.censuses {
		cfg := repair.Config{
			Store: census.Store, Self: name, Nodes: nodes, Census: census, Stats: &r.stats, Log: quiet,
			Check: checkpoint.CheckPack, Authentic: datakey.Authenticator(r.Keys, r.key),
			Dead:   func(context.Context, actor.PackID) (bool, error) { return false, nil },
			Filled: r.reg.Stores().MarkFilled, Starts: r.reg.Stores(), Bookmarks: r.reg.Stores(),
			Every: time.Second, Grace: time.Second,
		}
		r.background(func(ctx context.Context) { repair.Run(ctx, cfg) })
		r.startHelper(name, nodes, census.Store)
	}
	return r.censuses[names[0]]
}

func (r *rig) startHelper(name string, nodes func() []string, own *replica.Store) {
	open := func(ctx context.Context, check storelist.SharedCheck) (store.Counter, func()) {
		st := OpenStaying(ctx, own, check.Leaving, r.Keys)
		return st, st.Close
	}
	helper := storecheck.Helper{Registry: r.reg, Key: r.key, Self: name, Nodes: nodes, Open: open, Pace: counting(&r.counted), Log: quiet}
	r.background(helper.Run)
}

// counting returns a function for Pace that counts the packs whose copies are read.
func counting(packs *atomic.Int64) func(store.Counter) store.Counter {
	return func(st store.Counter) store.Counter { return countingStore{st, packs} }
}

type countingStore struct {
	store.Counter
	packs *atomic.Int64
}

func (c countingStore) Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (int, error) {
	c.packs.Add(1)
	return c.Counter.Copies(ctx, id, check)
}

func (r *rig) cluster() Cluster {
	return Cluster{Registry: r.reg, Keys: r.Keys, Tell: func(string) {}, Pace: counting(&r.counted), MinPart: 16}
}

func (r *rig) warden(census *repair.Census) Warden {
	leads := func() bool { return true }
	return Warden{Cluster: r.cluster(), Census: census, Leads: leads, Log: quiet, Every: 250 * time.Millisecond, AbandonAfter: time.Second}
}

// entry returns the zero value for a server that is not listed.
func (r *rig) entry(name string) actor.StoreServer {
	servers, err := r.reg.Stores().List(r.t.Context())
	must(r.t, err)
	if i := slices.IndexFunc(servers, func(s actor.StoreServer) bool { return s.Name == name }); i >= 0 {
		return servers[i]
	}
	return actor.StoreServer{}
}

// await waits until each server's entry has reached a step.
func (r *rig) await(step string, servers ...*storetest.Server) {
	r.t.Helper()
	for _, s := range servers {
		eventually(r.t, func() error {
			e := r.entry(s.Name)
			steps := map[string]bool{"abandoned": e.Abandoned != 0, "relieved": e.Relieved, "removed": e.Name == "", "back": e == s.StoreServer}
			if !steps[step] {
				return fmt.Errorf("%s is not %s: %+v", s.Name, step, e)
			}
			return nil
		})
	}
}

func (r *rig) read(id actor.PackID) error {
	_, err := r.st.Read(r.t.Context(), id, 0, -1, nil)
	return err
}

func (r *rig) holders(id actor.PackID) []*storetest.Server {
	return slices.DeleteFunc(slices.Clone(r.Servers), func(s *storetest.Server) bool {
		_, err := s.Get(r.t.Context(), id, 0, -1)
		return err != nil
	})
}

// awaitWhole waits until a check finds three copies of everything.
func (r *rig) awaitWhole() {
	r.t.Helper()
	eventually(r.t, func() error {
		actors := len(r.packs())
		summary, err := r.cluster().Check(r.t.Context(), r.st, replica.Copies, storelist.SharedCheck{Want: replica.Copies})
		if err == nil && (len(summary.Problems) > 0 || summary.Actors < actors) {
			err = fmt.Errorf("a check of %d actors found %+v", actors, summary)
		}
		return err
	})
}
