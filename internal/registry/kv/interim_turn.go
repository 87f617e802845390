package kv

import (
	"context"
	"crypto/rand"

	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// InterimTurn is one node's turn at an interim segment. Turns only limit the load: two nodes may safely put one at once.
type InterimTurn struct {
	nonce    string
	revision int64
}

// TakeInterimTurn takes the turn, unless that has changed hands since it was last. It returns a zero turn if another node has it.
func (c Catalog) TakeInterimTurn(ctx context.Context, last InterimTurn) (InterimTurn, error) {
	nonce := rand.Text()
	state, err := c.changeState(ctx, When(Unchanged(schema.InterimTurnKey, last.revision)), Put(schema.InterimTurnKey, []byte(nonce)))
	if state.InterimTurn.nonce != nonce {
		return InterimTurn{}, err
	}
	return state.InterimTurn, nil
}

// EndInterimTurn lets another node take a turn at once.
func (c Catalog) EndInterimTurn(ctx context.Context, turn InterimTurn) error {
	_, err := c.changeState(ctx, When(Unchanged(schema.InterimTurnKey, turn.revision)), Del(schema.InterimTurnKey))
	return err
}
