package catalog

import (
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/registry/kv"
)

// A try at an interim segment lists the catalog, and reads all of the registry's history since the mark. In an outage every node
// has a caller that wants one. Their tries would take from the writer just what it needs to end the outage, and would cost more
// the longer that lasted. So in a large cluster one node tries at a time. journal/fleet-costs.md has what happened without that.

// longestTurn is as long as a caller waits for an interim segment. A turn that has lasted longer is a dead node's.
const longestTurn = 10 * time.Second

var errAnothersTurn = errors.New("another node is putting an interim segment")

// interimTurns is what one node has seen of the others' turns. It is for one goroutine at a time.
type interimTurns struct {
	*Writer
	seen   kv.InterimTurn
	seenAt time.Time // seenAt is when that turn was first seen.
}

// inTurn calls put, unless the catalog has every change up to revision already, or another node has the turn.
func (t *interimTurns) inTurn(ctx context.Context, revision int64, put func() error) error {
	if len(t.nodes()) <= closeStandbys {
		return put()
	}
	catalog := t.Registry.Catalog()
	state, err := catalog.State(ctx)
	if err != nil || state.Reached != 0 && max(state.Reached, state.Interim.Reached) >= revision {
		return err
	}
	if state.InterimTurn != t.seen {
		t.seen, t.seenAt = state.InterimTurn, time.Now()
	}
	var none kv.InterimTurn
	if t.seen != none && time.Since(t.seenAt) < longestTurn {
		return errAnothersTurn
	}
	turn, err := catalog.TakeInterimTurn(ctx, t.seen)
	if turn == none {
		return errors.Join(errAnothersTurn, err)
	}
	defer catalog.EndInterimTurn(ctx, turn) // If this fails, the turn runs out.
	return put()
}
