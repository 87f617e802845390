package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store"
)

// HasObject implements store.ObjectFinder. The catalog's writer calls it for each segment, so it asks only
// the servers that a put may use, and does not wait for the last two of them. It lists the objects if too few answer.
func (s *Store) HasObject(ctx context.Context, o store.Object) (bool, error) {
	order := s.order(o.ID())
	if len(order) >= Copies {
		found, unheard := lookFor(ctx, order[:min(objectPutSpan, len(order))], o)
		if found || unheard < Copies {
			return found, nil
		}
	}
	objects, err := s.Objects(store.SkipSilent(ctx))
	return slices.Contains(objects, o), err
}

// lookFor reports whether any of the servers has an object. If none has, it counts those that did not say.
func lookFor(ctx context.Context, servers Servers, o store.Object) (found bool, unheard int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked := slices.DeleteFunc(slices.Clone(servers), func(s *Server) bool { return s.Silent() })
	answers := make(chan error, len(asked))
	for _, server := range asked {
		go func() {
			answers <- server.callUnlessSilent(ctx, silentAfter, func(ctx context.Context) error {
				_, err := server.Get(ctx, o.ID(), 0, -1)
				return err
			})
		}()
	}

	// The holder that answers first may have lost its disk, so the last servers still get a moment.
	var late <-chan time.Time
	unheard = len(servers)
	for range asked {
		select {
		case <-late:
			return false, unheard
		case err := <-answers:
			if errors.Is(err, store.ErrNotFound) {
				unheard--
			} else if err == nil || isVerdict(err) {
				return true, 0
			}
		}
		if unheard < Copies && late == nil {
			late = time.After(tick)
		}
	}
	return false, unheard
}
