package storecheck

import (
	"context"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Run is a check of one part, which reports the sound findings too.
func Run(ctx context.Context, reg *registry.Registry, st store.Counter, key *checkpoint.Key, want int, report func(Finding)) error {
	return newChecker(reg, st, key, want).checkAll(ctx, report)
}
