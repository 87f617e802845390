package daemon

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// markFormatTimeout bounds what a store that takes no puts adds to a start. It is a judgement.
const markFormatTimeout = 5 * time.Second

const olderNodePoll = 250 * time.Millisecond

// agreeOnFormat records this node's format in the registry and in the store, before the node saves anything in it.
// An earlier Torpor then refuses both. One that still runs would not, so this waits until it has stopped.
func (d *daemon) agreeOnFormat(ctx context.Context) error {
	for told := ""; ; {
		older, err := d.registry.RaiseFormat(ctx, d.Name)
		if err != nil {
			return err
		}
		if older == "" {
			break
		}
		if older != told {
			d.Log.Warn("this node waits until each node of an earlier format has stopped: stop them all", "one", older)
			told = older
		}
		_ = wait.Sleep(ctx, olderNodePoll) // If ctx has ended, the next try fails.
	}
	// A node starts even if the store refuses, because it may be needed to delete actors. The next start tries again.
	ctx, cancel := context.WithTimeout(ctx, markFormatTimeout)
	defer cancel()
	if err := store.MarkFormat(ctx, d.store); err != nil {
		d.Log.Warn("cannot record the format in the store", "error", err)
	}
	return nil
}
