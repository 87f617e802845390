package repair_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// A server that cannot write or sync a pack's row in its index fails the put. It serves
// the pack all the same, from an index in its RAM, until it is restarted.
func TestACopyWhosePutFailedIsNotCounted(t *testing.T) {
	for name, harm := range map[string]func(*testing.T, *Server, actor.PackID){
		"repair's own put": breakIndex,

		// A server cannot tell who sent a put. So this stands for a node's, for that of a repairer that has since died, and for another's.
		"an earlier put": func(t *testing.T, s *Server, id actor.PackID) {
			breakIndex(t, s, id)
			mustFailAndReadBack(t, s, id)
		},

		// A test cannot fail only a sync. This leaves what that would: the row is in the file, and the volume has had an error since.
		"an earlier put whose row was written": func(t *testing.T, s *Server, id actor.PackID) {
			Must(t, s.Put(t.Context(), id, Pack(id, 1000)))
			breakIndex(t, s, id)
			neighbour := NewID()
			for seaweed.PlaceOf(neighbour).Volume != seaweed.PlaceOf(id).Volume {
				neighbour = NewID()
			}
			mustFailAndReadBack(t, s, neighbour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 3, 0)
			faulty := r.Add(NewDisk(t).Dir)
			faulty.Start()
			r.announce()

			// The pack belongs on the faulty server, and is on the three others.
			id := NewID()
			for r.Order(r.st, id.Owner)[0] != faulty {
				id = NewID()
			}
			for _, s := range r.Servers[:3] {
				Must(t, s.Put(t.Context(), id, Pack(id, 1000)))
			}
			harm(t, faulty, id)
			r.mendWithoutTending(id, faulty)

			faulty.Kill()
			copies, err := r.st.Copies(t.Context(), id, Check(id))
			if copies != 3 {
				t.Errorf("%d synced copies are left: %v", copies, err)
			}
		})
	}
}

func breakIndex(t *testing.T, s *Server, id actor.PackID) {
	RefuseWrites(t, s.File(seaweed.PlaceOf(id).Volume, ".idx"))
}

func mustFailAndReadBack(t *testing.T, s *Server, id actor.PackID) {
	err := s.Put(t.Context(), id, Pack(id, 1000))
	if err == nil || !s.Has(id) {
		t.Fatalf("the put must fail, and its copy must read back: %v", err)
	}
}

// mendWithoutTending runs one repairer until it has reviewed and scrubbed a pack a few times.
// The server's upkeep falls to another node, which does not get to it meanwhile. That would reopen the volume, and so end the danger.
func (r *rig) mendWithoutTending(id actor.PackID, s *Server) {
	cfg := r.config(r.clients[0])
	cfg.Self = "self"
	wins := func(node string, item uint64) bool {
		return replica.Score(replica.Seed(node), item) > replica.Score(replica.Seed(cfg.Self), item)
	}
	other := "other"
	for i := 0; wins(other, uint64(seaweed.PlaceOf(id).Volume)) || !wins(other, replica.Seed(s.Name)); i++ {
		cfg.Self = fmt.Sprint("self-", i)
		other = fmt.Sprint("other-", i)
	}
	cfg.Nodes = func() []string { return []string{cfg.Self, other} }
	// This node scrubs every server. A pack with no tag gets a whole repair each time that a copy of it is scrubbed.
	cfg.NodesOn = func(string) []string { return []string{cfg.Self} }
	cfg.Authentic = func([]byte) bool { return false }

	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { repair.Run(ctx, cfg) })
	Eventually(r.t, func() error {
		if r.stats.ScrubbedBytes.Load() < 10*1000 {
			return errors.New("the scrubber has not yet been over the pack's copies three times")
		}
		return nil
	})
}
