package cooling

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// enrollEvery is about how long a new node waits to be admitted to the bucket. It is a judgement.
const enrollEvery = 15 * time.Second

// keepEnrolled admits new nodes until ctx ends. It also claims a bucket that was away when this node started.
// Its errors are left for the next look at the bucket to report.
func (m *mover) keepEnrolled(ctx context.Context) {
	for wait.Sleep(ctx, enrollEvery) == nil {
		if m.claimed.Load() {
			_, _, _ = m.Tiered.Enroll(ctx)
		} else {
			_ = m.claim(ctx)
		}
	}
}

// claim shows any copy of the cluster that this node uses the bucket, and tells the operator if there may be one.
func (m *mover) claim(ctx context.Context) error {
	alone, err := m.Tiered.MayDelete(ctx)
	if err != nil {
		return err
	}
	isFirst := !m.claimed.Swap(true) // At its first look, a new node has yet to be admitted.
	if alone {
		m.Stats.Shared.Store(0)
	} else if !isFirst && m.Stats.Shared.Swap(1) == 0 {
		m.Log.Warn("nothing is deleted from the cold tier's bucket, since a copy of this cluster or its original may need it: " +
			"if this lasts, stop all others for good, and run `torpor store claim`")
	}
	return nil
}
