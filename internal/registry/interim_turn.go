package registry

import (
	"context"
	"crypto/rand"
)

// interimTurnKey has a nonce while a node tries to put an interim segment.
const interimTurnKey = catalogPrefix + "turn"

// InterimTurn is one node's turn at an interim segment. Turns only limit the load: two nodes may safely put one at once.
type InterimTurn struct {
	nonce    string
	revision int64
}

// TakeInterimTurn takes the turn, unless that has changed hands since it was last. It returns a zero turn if another node has it.
func (c Catalog) TakeInterimTurn(ctx context.Context, last InterimTurn) (InterimTurn, error) {
	nonce := rand.Text()
	state, err := c.changeState(ctx, when(unchanged(interimTurnKey, last.revision)), put(interimTurnKey, []byte(nonce)))
	if state.InterimTurn.nonce != nonce {
		return InterimTurn{}, err
	}
	return state.InterimTurn, nil
}

// EndInterimTurn lets another node take a turn at once.
func (c Catalog) EndInterimTurn(ctx context.Context, turn InterimTurn) error {
	_, err := c.changeState(ctx, when(unchanged(interimTurnKey, turn.revision)), del(interimTurnKey))
	return err
}
