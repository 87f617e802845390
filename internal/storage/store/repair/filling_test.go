package repair_test

import (
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// replaceDisk starts a server again on an empty disk, and marks it as it would mark itself.
func (r *rig) replaceDisk(s *Server) {
	s.Kill()
	Must(r.t, os.RemoveAll(s.Config.Dir))
	s.Start()
	s.Filling = "mark"
	r.announce()
}

// NEW-315. A pack that has only a bad copy must not keep the mark on for good.
func TestAServerIsFilledOnceEveryPackThatCanBeCopiedHasThreeCopies(t *testing.T) {
	r := newRig(t, 4, 60)
	Must(t, r.Servers[1].Put(t.Context(), NewID(), []byte("this is no pack")))
	r.replaceDisk(r.Servers[0])

	filled := make(chan struct{})
	cfg := r.config(r.clients[0])
	cfg.ScrubPause = time.Hour
	var once sync.Once
	cfg.Filled = func(context.Context, actor.StoreServer) error {
		once.Do(func() {
			for _, id := range r.live {
				if n := len(r.holders(id)); n < 3 {
					t.Errorf("the server counts as filled while pack %s has %d copies", id, n)
				}
			}
			close(filled)
		})
		return nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { repair.Run(ctx, cfg) })
	select {
	case <-filled:
	case <-ctx.Done():
		t.Error("the server never counts as filled")
	}
}

// NEW-315. The mark would go with the server.
func TestAFillingServerDoesNotRetireWhileItsLostCopiesAreMissing(t *testing.T) {
	r := newRig(t, 4, 20)
	leaving := r.holders(r.live[0])[0]
	leaving.Retiring = true
	r.replaceDisk(leaving)
	if left, err := repair.Remaining(t.Context(), r.st, leaving.Name); left == 0 && err == nil {
		t.Error("the server may be removed, though packs are short of the copies that it lost")
	}
}
