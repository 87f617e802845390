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

// scrubOnce returns when one node has been over the rig's only pack, of that size, from start to end.
func (r *rig) scrubOnce(size int) {
	cfg := r.config(r.clients[0])
	cfg.Self = "0"
	cfg.Nodes = func() []string { return []string{"0"} }
	cfg.Grace = time.Hour // so a server that is down is never given up
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { repair.Run(ctx, cfg) })

	Eventually(r.t, func() error {
		if r.stats.ScrubbedBytes.Load() <= int64(4*size) { // one pass reads at most three copies, and one that it has made
			return errors.New("the scrubber has not begun its second pass")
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

	r.scrubOnce(size)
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
	r.scrubOnce(size)
	data, err := server.Get(t.Context(), id, 0, -1)
	Must(t, errors.Join(err, Check(id)(data)))
}
