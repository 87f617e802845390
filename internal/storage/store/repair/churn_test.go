package repair_test

import (
	"context"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

func TestABusyServerFreesPacksWithoutAVacuum(t *testing.T) {
	const size = 256 << 10
	r := newRig(t, 3, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var holes int64
	var err error
	cfg := r.config(r.clients[0])
	// Each check begins by asking for the nodes. So each finds a new deletion, however slow the machine is.
	cfg.Nodes = func() []string {
		r.put(1, size)
		r.collect(r.live)
		r.live = nil
		var status seaweed.Status
		status, err = r.Servers[0].Status(t.Context())
		holes = 0
		for _, v := range status.Volumes {
			holes += v.Holes
		}
		if holes >= 4*size {
			cancel()
		}
		return nil
	}
	for ctx.Err() == nil {
		repair.Maintain(ctx, cfg, r.Servers[0].Name)
	}
	if holes < 4*size {
		t.Fatalf("the volumes have %d bytes of holes: %v", holes, err)
	}
}
