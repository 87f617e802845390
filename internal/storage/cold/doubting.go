package cold

import (
	"context"
	"errors"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Doubting returns tiered for work that acts on a loss. No error of a read of a cold pack counts as damage, or as a missing pack.
func Doubting(tiered store.Store) store.Store { return doubting{tiered} }

type doubting struct{ store.Store }

func (s doubting) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	data, err := s.Store.Read(ctx, id, off, n, check)
	if err != nil && id.IsCold() {
		return nil, errors.New(err.Error())
	}
	return data, err
}
