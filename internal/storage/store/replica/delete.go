package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// maxOverdue bounds the deletions that go on at a server that lags. It is not asked for more, and repair finds what it keeps.
const maxOverdue = 256

// delete deletes a pack on each server, and returns how many had it, and the errors of those that did not say.
//
// A server with a stuck disk answers pings, so it would hold the collector up for a minute, while garbage filled the others.
// It is therefore left behind once it lags as it would in a put, or at once if it still owes earlier deletions.
func (all Servers) delete(ctx context.Context, id actor.PackID) (deleted int, failures []error) {
	type answer struct {
		server *Server
		had    bool
		err    error
	}
	answers := make(chan answer, len(all))
	began := time.Now()
	// A deletion that is left behind goes on, since its server may only be slow.
	deleting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	for _, server := range all {
		go func() {
			a := answer{server: server, err: errLagging}
			if server.overdue.Load() < maxOverdue && ctx.Err() == nil {
				// No client waits for a deletion, so it uses Do, which does not take a slow server for one that is down.
				a.err = server.Do(deleting, func(ctx context.Context) (err error) {
					a.had, err = server.Delete(ctx, id)
					return err
				})
			}
			answers <- a
		}()
	}
	for awaited := slices.Clone(all); len(awaited) > 0; {
		var lagging <-chan time.Time
		if len(awaited) < len(all) && len(awaited)+len(failures) < min(Copies, len(all)) && !store.IsObject(id) {
			patience := 2*time.Since(began) + slowPut
			if !slices.ContainsFunc(awaited, func(s *Server) bool { return s.overdue.Load() == 0 }) {
				patience = 0
			}
			lagging = time.After(patience)
		}
		select {
		case <-lagging:
			for _, server := range awaited {
				server.overdue.Add(1)
				failures = append(failures, fmt.Errorf("%s: %w", server.Name, errLagging))
				go func() { (<-answers).server.overdue.Add(-1) }()
			}
			return deleted, failures
		case a := <-answers:
			awaited = slices.DeleteFunc(awaited, func(s *Server) bool { return s == a.server })
			if a.had {
				deleted++
			} else if a.err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", a.server.Name, a.err))
			}
		}
	}
	return deleted, failures
}
