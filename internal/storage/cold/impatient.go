package cold

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A read of a cold pack gets patience. After one that took longer, none is tried for a whole rest. Both are judgements.
const (
	patience = 2 * time.Second
	rest     = time.Minute
)

var errResting = inBucket(errors.New("it has lately been too slow"))

// Impatient returns tiered for work that goes through the packs of all actors, as repair does. A bucket that hangs
// takes only a small part of that work's time.
func Impatient(tiered store.Store) store.Store { return &impatient{Store: tiered} }

type impatient struct {
	store.Store
	gaveUpAt atomic.Pointer[time.Time]
}

func (s *impatient) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	if !id.IsCold() {
		return s.Store.Read(ctx, id, off, n, check)
	}
	if at := s.gaveUpAt.Load(); at != nil && time.Since(*at) < rest {
		return nil, errResting
	}
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errResting)
	defer cancel()
	data, err := s.Store.Read(ctx, id, off, n, check)
	if err != nil && context.Cause(ctx) == errResting {
		s.gaveUpAt.Store(new(time.Now()))
	}
	return data, err
}
