package catalog

import (
	"context"

	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// tendServers keeps the catalog on store servers that work, while this node is the writer.
func (w *Writer) tendServers(ctx context.Context) {
	servers, ok := w.Store.(*replica.Store)
	if !ok {
		return
	}
	mover := replica.Mover{Store: servers}
	for failing := false; wait.Tick(ctx, maintainEvery) == nil; {
		if w.checkedTerms.Load() == 0 {
			mover = replica.Mover{Store: servers} // What it knew of the servers is old by the next term.
			continue
		}
		moved, err := mover.Tend(ctx)
		if moved { // A copy of the store from before the move then lacks the mark's segment, and is seen to be old.
			w.mustWrite.Store(true)
		}
		if err != nil && !failing && ctx.Err() == nil {
			w.Log.Warn("cannot move the catalog to other store servers", "error", err)
		}
		failing = err != nil
	}
}
