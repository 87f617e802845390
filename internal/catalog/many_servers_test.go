package catalog

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

var (
	manyServers = flag.Int("servers", 12, "how many store servers TestTheCatalogOutlivesItsServers starts")
	faultRounds = flag.Int("rounds", 3, "how many faults it plays")
	faultSeed   = flag.Uint64("fault-seed", 1, "the seed of those faults")
)

// zonedCluster is store servers in three zones, with a registry whose nodes come and go.
type zonedCluster struct {
	*rig
	servers  *Cluster
	observer *replica.Store
	nodes    int
}

func newZonedCluster(t *testing.T, servers int) *zonedCluster {
	c := NewCluster(t, servers)
	c.DealZones(3)
	z := &zonedCluster{servers: c, observer: c.Store("")}
	z.rig = emptyRig(t, Catalog{Store: z.observer})
	var err error
	z.Key, err = datakey.LoadOrCreate(z.ctx, z.observer, c.Keys, z.reg, quiet)
	Must(t, err)
	z.addTemplate("shell")
	return z
}

// startNode does what a node's start does with the store, with a client that knows nothing yet.
func (z *zonedCluster) startNode() (kill func()) {
	st := z.servers.Store("")
	key, err := datakey.Load(z.ctx, st, z.servers.Keys)
	Must(z, err)
	z.nodes++
	w := &Writer{Catalog: Catalog{Store: st, Key: key}, Registry: z.server.Connect(z), Node: fmt.Sprint("node-", z.nodes), Log: Log(z)}
	Eventually(z, func() error { return w.Begin(z.ctx) })
	ctx, cancel := context.WithCancel(z.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		if err := w.Run(ctx); err != nil {
			z.Errorf("%s has stopped: %v", w.Node, err)
		}
	})
	kill = sync.OnceFunc(func() {
		w.Registry.Close()
		cancel()
		running.Wait()
		st.Close()
	})
	z.Cleanup(kill)
	return kill
}

// awaitSet returns the catalog's servers once so many of them are not down.
func (z *zonedCluster) awaitSet(working int, down []*Server) (set []*Server) {
	Eventually(z, func() error {
		names := z.observer.CatalogServers()
		set, _ = z.servers.Split(names)
		up := slices.DeleteFunc(slices.Clone(set), func(s *Server) bool { return slices.Contains(down, s) })
		if !z.observer.CatalogRestsOn(z.ctx, names) || len(up) < working {
			return fmt.Errorf("the catalog is on %v, and %v are down", names, Names(down))
		}
		return nil
	})
	return set
}

// keepCreating creates actors until stop is called. Every creation must be confirmed. stop returns the sorted times that they took.
func (z *zonedCluster) keepCreating() (stop func() []time.Duration) {
	ctx, cancel := context.WithCancel(z.ctx)
	var took []time.Duration
	var creating sync.WaitGroup
	creating.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			began := time.Now()
			if _, _, err := z.reg.Actors().Create(z.ctx, actor.ID(fmt.Sprint("actor-", len(took))), "shell"); err != nil {
				z.Errorf("a creation was not confirmed: %v", err)
			}
			took = append(took, time.Since(began))
		}
	})
	stop = func() []time.Duration {
		cancel()
		creating.Wait()
		slices.Sort(took)
		return took
	}
	z.Cleanup(func() { stop() })
	return stop
}

// pickVictims returns a whole zone, or else two of the set and a twentieth of the others. working is how large a set that leaves.
func (z *zonedCluster) pickVictims(random *rand.Rand, set []*Server, wholeZone bool) (victims []*Server, working int) {
	_, others := z.servers.Split(Names(set))
	for _, list := range [][]*Server{set, others} {
		random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	}
	if wholeZone {
		return slices.DeleteFunc(slices.Concat(set, others), func(s *Server) bool { return s.Zone != set[0].Zone }), 4
	}
	return slices.Concat(set[:2], others[:max(1, len(others)/20)]), 5
}

// It is not parallel, for the reason that onServers gives.
func TestTheCatalogOutlivesItsServers(t *testing.T) {
	z := newZonedCluster(t, *manyServers)
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	killWriter := z.startNode()
	z.awaitSet(5, nil)
	stop := z.keepCreating()
	for round := range *faultRounds {
		victims, working := z.pickVictims(random, z.awaitSet(5, nil), round%2 == 1)
		strike, undo := (*Server).Kill, (*Server).Start
		frozen := round%4 == 0 || round%4 == 3
		if frozen {
			strike, undo = (*Server).Freeze, (*Server).Thaw
		}
		began := time.Now()
		for _, s := range victims {
			strike(s)
		}
		killNext := z.startNode()
		started := time.Since(began)
		killWriter()
		killWriter = killNext
		z.awaitSet(working, victims)
		z.await()
		t.Logf("round %d: %d servers down (frozen: %v), a node started after %v, and the set was mended after %v",
			round, len(victims), frozen, started.Round(time.Millisecond), time.Since(began).Round(time.Millisecond))

		// These are what a save and the collector need.
		id := NewID()
		data := Pack(id, 4096)
		Must(t, errors.Join(z.observer.Put(z.ctx, id, data), z.Check(z.ctx, z.reg)))
		if found, err := z.observer.Delete(z.ctx, id); !found || err != nil {
			t.Fatalf("the deletion of a pack gave %v, %v", found, err)
		}
		var undoing sync.WaitGroup
		for _, s := range victims {
			undoing.Go(func() { undo(s) })
		}
		undoing.Wait()
	}
	took := stop()
	t.Logf("%d creations: p50 %v, p99 %v, longest %v", len(took), took[len(took)/2], took[len(took)*99/100], took[len(took)-1])

	want := z.dump()
	killWriter()
	z.Store = z.servers.Store("")
	if _, got := z.stored(); !maps.Equal(got, want) {
		t.Errorf("a rebuild would find %d keys, and not the %d that were confirmed", len(got), len(want))
	}
}

func TestALostRegistryIsRebuiltFromServersThatTheCatalogHasMovedTo(t *testing.T) {
	z := newZonedCluster(t, 8)
	kill := z.startNode()
	first := z.awaitSet(5, nil)
	z.create("a")
	kill()
	_, second := z.servers.Split(Names(first))
	Must(t, z.observer.MoveCatalog(z.ctx, Names(slices.Concat(second, first[3:]))))
	KillAll(first[:3])

	r := emptyRig(t, Catalog{Store: z.servers.Store(""), Key: z.Key})
	w := &Writer{Catalog: r.Catalog, Registry: r.reg, Node: "node", Log: quiet}
	if err := w.Begin(r.ctx); !errors.Is(err, ErrBehind) {
		t.Fatalf("the start of a node on the empty registry gave %v", err)
	}
	b := r.rebuilder()
	b.ServerWait = time.Millisecond
	if _, err := b.Run(r.ctx); !errors.Is(err, store.ErrUnheard) {
		t.Fatalf("with three servers down that nobody has named, the rebuild gave %v", err)
	}
	b.Without = Names(first[:3])
	if report, err := b.Run(r.ctx); err != nil || report.Actors != 1 {
		t.Fatalf("the rebuild gave %+v, %v", report, err)
	}
}

func TestTheCatalogOutlivesThreeOfItsServersThatFailAtOnce(t *testing.T) {
	if os.Getenv("HEAVY_KNOWN_BUGS") == "" {
		knownbug.CannotTell(t, "KD-31", "it waits for long, so only `make test-known-bugs` runs it")
	}
	z := newZonedCluster(t, 8)
	kill := z.startNode()
	first := z.awaitSet(5, nil)
	kill()
	KillAll(first[:3])
	_, others := z.servers.Split(Names(first))
	ctx, cancel := context.WithTimeout(z.ctx, 15*time.Second)
	defer cancel()
	knownbug.Expect(t, "KD-31", z.observer.MoveCatalog(ctx, Names(slices.Concat(others, first[3:]))))
}
