package repair

import (
	"context"

	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

// Remaining is the first look of a command that has no node to ask.
func Remaining(ctx context.Context, st *replica.Store, name string) (int, error) {
	return (&Departure{Census: &Census{Store: st}, Names: []string{name}}).Remaining(ctx)
}
