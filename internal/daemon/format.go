package daemon

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store"
)

// markFormatTimeout bounds what a store that takes no puts adds to a start. It is a judgement.
const markFormatTimeout = 5 * time.Second

// agreeOnFormat records this node's format in the registry and in the store, before the node saves anything in it.
// An earlier Torpor then refuses both.
func (d *daemon) agreeOnFormat(ctx context.Context) error {
	if err := d.registry.RaiseFormat(ctx); err != nil {
		return err
	}
	// A node starts even if the store refuses, because it may be needed to delete actors. The next start tries again.
	ctx, cancel := context.WithTimeout(ctx, markFormatTimeout)
	defer cancel()
	if err := store.MarkFormat(ctx, d.store); err != nil {
		d.Log.Warn("cannot record the format in the store", "error", err)
	}
	return nil
}
