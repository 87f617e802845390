package backup

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// outageLasts is how long a backup leaves the cold tier's bucket alone once that has failed for retryFor. It is a judgement.
const outageLasts = time.Minute

// coldOrMissing is a cluster's packs, of which the cold ones count as missing while they cannot be read.
// A backup then names their actors, and has all the others.
type coldOrMissing struct {
	store.Store
	last atomic.Pointer[outage]
}

type outage struct {
	at  time.Time
	err error
}

// Read implements store.Store.
func (s *coldOrMissing) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) (data []byte, err error) {
	if !id.IsCold() {
		return s.Store.Read(ctx, id, off, n, check)
	}
	if last := s.last.Load(); last != nil && time.Since(last.at) < outageLasts {
		return nil, last.err
	}
	err = patiently(ctx, func() error {
		data, err = s.Store.Read(ctx, id, off, n, check)
		return err
	})
	if err != nil && !isLost(err) && ctx.Err() == nil {
		err = fmt.Errorf("%w for now: %v", store.ErrNotFound, err)
		s.last.Store(&outage{time.Now(), err})
	}
	return data, err
}
