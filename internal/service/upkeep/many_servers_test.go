package upkeep

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

var (
	manyServers = flag.Int("servers", 9, "how many store servers TestUpkeepGoesOnWhileServersAreDown starts")
	faultRounds = flag.Int("rounds", 1, "how many faults it plays")
	faultSeed   = flag.Uint64("fault-seed", 1, "the seed of those faults")
)

// A stopwatch notes how long each step of a round takes.
type stopwatch struct {
	last time.Time
	laps []string
}

func (s *stopwatch) lap(step string) {
	s.laps = append(s.laps, fmt.Sprintf("%s %.1f s", step, time.Since(s.last).Seconds()))
	s.last = time.Now()
}

func (s *stopwatch) String() string { return strings.Join(s.laps, ", ") }

func (r *rig) awaitNotFound() {
	r.t.Helper()
	eventually(r.t, func() error {
		if err := r.read(storetest.NewID()); !errors.Is(err, store.ErrNotFound) {
			return fmt.Errorf("the read of a pack that never was gave %v", err)
		}
		return nil
	})
}

// `make test-many-servers` runs this with 100 servers.
func TestUpkeepGoesOnWhileServersAreDown(t *testing.T) {
	t.Parallel()
	r := newRig(t, *manyServers, 3)
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	r.addActors(3 * *manyServers)
	census := r.startNodes(max(2, *manyServers/10))
	stopWarden := r.background(r.warden(census).Run)
	stopSaving := r.background(func(ctx context.Context) {
		for wait.Sleep(ctx, min(250*time.Millisecond, 10*time.Second/time.Duration(*manyServers))) == nil {
			if err := r.addActor(); err != nil && ctx.Err() == nil {
				t.Errorf("a save has failed: %v", err)
				return
			}
		}
	})
	mayStop := func(servers ...*storetest.Server) error {
		return census.MayStop(t.Context(), storetest.Names(servers), nil)
	}

	for round := range *faultRounds {
		servers := slices.Clone(r.Servers)
		random.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
		// The victims spare the zone of the next server to be restarted, so every pack keeps a copy.
		next := servers[0]
		victims := slices.DeleteFunc(servers, func(s *storetest.Server) bool { return s.Zone == next.Zone })
		watch := stopwatch{last: time.Now()}
		if round%2 == 1 {
			zone := victims[0].Zone
			victims = slices.DeleteFunc(victims, func(s *storetest.Server) bool { return s.Zone != zone })
			eventually(t, func() error { return mayStop(victims...) })
			watch.lap("zone may stop")
		} else {
			// Three of the catalog's five at once would stop it, as docs/store.md says.
			inSet := 0
			victims = slices.DeleteFunc(victims, func(s *storetest.Server) bool {
				isInSet := slices.Contains(r.st.CatalogServers(), s.Name)
				if isInSet {
					inSet++
				}
				return isInSet && inSet > 2
			})[:max(2, *manyServers/20)]
		}
		strike, undo := (*storetest.Server).Kill, (*storetest.Server).Start
		frozen := round%4 >= 2
		if frozen {
			strike, undo = (*storetest.Server).Freeze, (*storetest.Server).Thaw
		}
		for _, s := range victims {
			strike(s)
		}
		r.await("relieved", victims...)
		r.awaitNotFound()
		watch.lap("relieved")

		eventually(t, func() error { return mayStop(next) })
		watch.lap("another may stop")
		next.Kill()
		must(t, os.RemoveAll(next.Config.Dir))
		must(t, r.reg.Stores().MarkFilling(t.Context(), next.Name))
		next.Start()
		r.await("back", next)
		watch.lap("wiped and filled")
		r.awaitWhole()
		watch.lap("checked")

		var undoing sync.WaitGroup
		for _, s := range victims {
			undoing.Go(func() { undo(s) })
		}
		undoing.Wait()
		r.await("back", victims...)
		watch.lap("readmitted")
		t.Logf("%d down (frozen: %v): %v", len(victims), frozen, &watch)
	}

	stopWarden()
	warden := r.warden(census)
	warden.RemoveAfter = time.Second
	r.background(warden.Run)
	gone := r.Servers[random.IntN(len(r.Servers))]
	eventually(t, func() error { return mayStop(gone) })
	r.counted.Store(0)
	began := time.Now()
	gone.Kill()
	r.await("removed", gone)
	stopSaving()
	t.Logf("a dead server was removed after %.1f s, and its two proofs read %d packs of %d",
		time.Since(began).Seconds(), r.counted.Load(), len(r.packs()))
	r.awaitWhole()
}
