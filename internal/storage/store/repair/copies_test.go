package repair_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// scrubOnce returns when one node has scrubbed a server's copy of the rig's only pack, of that size, from start to end.
func (r *rig) scrubOnce(s *Server, size int) {
	cfg := r.config(r.clients[0])
	cfg.Self = "0"
	cfg.Nodes = func() []string { return []string{"0"} }
	cfg.NodesOn = func(machine string) []string {
		if machine == s.Machine {
			return []string{cfg.Self}
		}
		return []string{"another"}
	}
	cfg.Grace = time.Hour // so a server that is down is never given up
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { repair.Run(ctx, cfg) })

	Eventually(r.t, func() error {
		if r.stats.ScrubbedBytes.Load() < int64(2*size) {
			return errors.New("the scrubber has not ended its second pass")
		}
		return nil
	})
}

// A pack's third server is down, and its put went to the fourth instead. That copy is no spare until the third has one.
func TestRepairTrimsNothingUntilThreeCopiesAreGood(t *testing.T) {
	const size = 20 << 10
	r := newRig(t, 4, 0)
	id := NewID()
	order := r.Order(r.st, id.Owner)
	order[2].Kill()
	Must(t, r.st.Put(t.Context(), id, Pack(id, size)))

	r.authentic = func([]byte) bool { return false } // So the scrubber gives the pack a whole repair, as one with no tag.
	r.scrubOnce(order[0], size)
	if !order[3].Has(id) {
		t.Error("the third of three copies was trimmed")
	}
}

// The bytes went wrong before the server made its own checksum of them, so only the pack's checksum can tell.
func TestRepairReplacesACopyThatItsServerTakesForSound(t *testing.T) {
	const size = 20 << 10
	r := newRig(t, 3, 1)
	id, server := r.live[0], r.Servers[0]
	spoilt := Pack(id, size)
	spoilt[AtData] ^= 1
	Must(t, server.Put(t.Context(), id, spoilt))
	r.scrubOnce(server, size)
	data, err := server.Get(t.Context(), id, 0, -1)
	Must(t, errors.Join(err, Check(id)(data)))
}
