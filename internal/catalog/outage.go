package catalog

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/registry/kv"
)

// outage is what a standby has seen of a store that refuses the writer. While the store is down for everybody, a new writer
// would only add work: it must check the store and catch up, just when the store returns. See journal/outages-make-no-work.md.
// The zero value has seen nothing.
type outage struct {
	shared    bool      // shared is set once this node has failed to reach the store too.
	reachedAt time.Time // reachedAt is since when it has reached the store again, or zero.
}

// excuses reports whether a writer that is overdue should stay all the same. One that is alive, and has reported trouble, gives way
// only to a node that reaches the store. After an outage that they shared, it first gets idleTakeover in which to go on.
func (o *outage) excuses(ctx context.Context, w *Writer, state kv.CatalogState) bool {
	if state.Trouble == "" || w.hasLeft(ctx, state.Writer) {
		return false
	}
	looking, cancel := context.WithTimeout(ctx, slowPut)
	defer cancel()
	if err := w.checkNoSuccessor(looking, w.generation); err != nil && !w.IsFinal(err) {
		*o = outage{shared: true}
		return true
	}
	if o.shared && o.reachedAt.IsZero() {
		o.reachedAt = time.Now()
	}
	return o.shared && time.Since(o.reachedAt) < idleTakeover
}
