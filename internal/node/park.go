package node

import (
	"context"

	"github.com/torpor-dev/torpor/internal/schedule"
)

// A drop is a call of Node.Drop that waits for the resident.
type drop struct {
	park bool // see peer.Drop
	done chan struct{}
}

// park moves a guest that is only a cache to the node's disk, and reports whether the guest is worth keeping.
// A letter that arrives meanwhile stops it.
func (r *resident) park() bool {
	ctx, cancel := context.WithCancel(r.n.ctx)
	defer cancel()
	lowered := make(chan error, 1)
	go func() { lowered <- r.guest.Lower(ctx, schedule.Parked) }()
	for {
		select {
		case err := <-lowered:
			if err != nil && ctx.Err() == nil {
				r.log.Warn("could not park the guest, so it will wake from its packs", "error", err)
				return false
			}
			return true
		case <-r.poked:
			if v := r.look(); v.head != nil || v.deleted || v.Closing {
				cancel()
			}
		}
	}
}
