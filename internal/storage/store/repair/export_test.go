package repair

import (
	"context"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// Remaining is the first look of a command that has no node to ask.
func Remaining(ctx context.Context, st *replica.Store, name string) (int, error) {
	return (&Departure{Census: &Census{Store: st}, Names: []string{name}}).Remaining(ctx)
}

// Key repairs a key that one server lists, as a review would.
func Key(ctx context.Context, cfg Config, volume int, key seaweed.Key, server string) {
	cfg.Link = new(iopriority.Link)
	r := &repairer{Config: cfg, store: cfg.Store.(*replica.Store)}
	r.view.Store(new(view))
	r.refreshView(ctx)
	r.repairKey(ctx, newPace(cfg.Rate), volume, key, replica.Servers{r.serverNamed(server)})
}

// Maintain tends one server's volumes, as Run does, but in the caller's goroutine.
func Maintain(ctx context.Context, cfg Config, server string) {
	r := &repairer{Config: cfg, store: cfg.Store.(*replica.Store)}
	r.maintain(ctx, server)
}
