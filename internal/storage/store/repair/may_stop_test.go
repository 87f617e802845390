package repair_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// runOne runs one node's repair until the returned function is called, or the test ends.
func (r *rig) runOne(cfg repair.Config) (halt func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() { repair.Run(ctx, cfg) })
	halt = func() {
		cancel()
		running.Wait()
	}
	r.t.Cleanup(halt)
	return halt
}

func TestAServerMayStopUnlessItSharesAPackWithOneThatIsDown(t *testing.T) {
	r := newRig(t, 5, 0)
	id := NewID()
	order := r.Order(r.st, id.Owner)
	for _, s := range order[:3] {
		Must(t, s.Put(t.Context(), id, Pack(id, 1000)))
	}
	census := &repair.Census{Store: r.st}
	expect := func(s *Server, want string, full ...string) {
		t.Helper()
		Eventually(t, func() error {
			err := census.MayStop(t.Context(), []string{s.Name}, full)
			if err == nil && want != "<nil>" {
				t.Fatalf("%s may stop, though %s", s.Name, want)
			}
			if !strings.Contains(fmt.Sprint(err), want) {
				return err
			}
			return nil
		})
	}
	expect(order[1], "<nil>")
	order[0].Kill()
	expect(order[1], "1 packs would have fewer than two copies")
	expect(order[0], "<nil>")
	expect(order[4], "<nil>")
	expect(order[4], "2 would be left", order[3].Name)

	// While its file is away, the volume can be closed but not opened.
	volume := seaweed.PlaceOf(id).Volume
	Must(t, os.Rename(order[1].File(volume, ".dat"), order[1].File(volume, ".away")))
	order[1].Reopen(t.Context(), volume, false)
	expect(order[1], "1 packs would have fewer than two copies")

	Must(t, order[3].Put(t.Context(), id, Pack(id, 1000)))
	expect(order[1], "<nil>")
}

func TestAServerIsFilledWhileAnotherIsDownUnlessAPackMayBeHidden(t *testing.T) {
	r := newRig(t, 5, 20)
	KillAll(r.Servers[1:3])
	r.replaceDisk(r.Servers[0])
	var filled atomic.Bool
	asked := make(chan chan<- struct{})
	cfg := r.config(r.clients[0])
	cfg.ScrubPause = time.Hour
	cfg.Asked = asked
	cfg.Filled = func(context.Context, actor.StoreServer) error {
		filled.Store(true)
		return nil
	}
	r.runOne(cfg)
	Eventually(t, func() error {
		for _, id := range r.live {
			if n := len(r.holders(id)); n == 1 || n == 2 {
				return fmt.Errorf("pack %s has %d copies", id, n)
			}
		}
		return nil
	})
	looked := make(chan struct{})
	asked <- looked
	<-looked
	if filled.Load() {
		t.Fatal("the server counts as filled, though the two that are down may have the only copies of a pack")
	}
	r.Servers[1].Start()
	Eventually(t, func() error {
		if !filled.Load() {
			return fmt.Errorf("the server is not filled while %s is down", r.Servers[2].Name)
		}
		return nil
	})
}
