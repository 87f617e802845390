package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// HasObject implements store.ObjectFinder. The catalog's writer calls it for each segment, so it asks only
// the servers that a put may use, and does not wait for the last two of them. It lists the objects if too few answer.
func (s *Store) HasObject(ctx context.Context, o store.Object) (bool, error) {
	return s.hasObjectUnder(ctx, store.Quorum{}, o)
}

func (s *Store) hasObjectUnder(ctx context.Context, q store.Quorum, o store.Object) (bool, error) {
	if l := s.knownLayout(ctx, q); len(l.proposed) == 0 {
		var looking sync.WaitGroup
		var unflagged bool
		looking.Go(func() { unflagged = s.lacksFlag(ctx, l.established) })
		found, sure := s.Servers().lookIn(ctx, l.established, o)
		if found {
			return true, nil
		}
		looking.Wait()
		if sure && unflagged {
			return false, nil
		}
	}
	objects, err := s.objectsUnder(ctx, q.SkippingSilent())
	return slices.Contains(objects, o), err
}

// lookIn reports whether any server of a set has an object. It is sure unless as many as hold one have not said.
func (all Servers) lookIn(ctx context.Context, set store.ServerSet, o store.Object) (found, sure bool) {
	servers, unknown := all.named(set.Names)
	spared := 1 // The others include two holders, so one old disk hides nothing.
	if set.ID == 0 {
		servers = all.Order(seaweed.CatalogGroup)[:min(objectPutSpan, len(all))]
		spared = 0
	}
	unheard := len(servers) + len(unknown)
	if unheard < Copies {
		return false, false
	}
	// To cancel a call closes its connection, and the next look would pay for a handshake. So the last ones get time to end.
	asking, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer time.AfterFunc(silentAfter, cancel)
	asked := slices.DeleteFunc(slices.Clone(servers), (*Server).Silent)
	answers := make(chan answer, len(asked))
	for _, server := range asked {
		go func() {
			answers <- answer{server: server, err: server.callUnlessSilent(asking, silentAfter, func(ctx context.Context) error {
				_, err := server.Get(ctx, o.ID(), 0, -1)
				return err
			})}
		}()
	}

	// The holder that answers first may have lost its disk, so the last servers still get a moment.
	var late <-chan time.Time
	var heard Servers
	for left := len(asked); left > 0 && (unheard > spared || !sure); left-- {
		select {
		case <-ctx.Done():
			return false, false
		case <-late:
			return false, true
		case a := <-answers:
			if errors.Is(a.err, store.ErrNotFound) {
				unheard--
				heard = append(heard, a.server)
			} else if a.err == nil || isVerdict(a.err) {
				return true, true
			}
		}
		sure = unheard < Copies && !mayHideMove(set, servers, heard)
		if sure && late == nil {
			late = time.After(tick)
		}
	}
	return false, sure
}
