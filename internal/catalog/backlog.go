package catalog

import (
	"cmp"
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A new writer must read the registry's history from the mark on, or else put a snapshot. The mark stands still during either.
// For each batch that etcd sends a watch that is behind, it reads all the rest of its history, and takes no write meanwhile.
// So the cost of the first grows with the square of the backlog, and that of the second with the number of actors.
// journal/catalog-review.md and journal/fleet-collapse.md have the times.
const (
	// A writer always catches up on shortBacklog revisions, and never on more than longBacklog.
	shortBacklog = 20_000
	longBacklog  = 200_000
	// Between those, it does so if there are actorsPerRevision actors for each revision. That is a judgement.
	actorsPerRevision = 10
	// slowBatch is how long a writer that catches up goes on showing that it is alive, while its watch brings nothing.
	slowBatch = time.Second
)

// prefersCatchingUp reports whether so many revisions are likely to take less time than a snapshot.
func (t *term) prefersCatchingUp(ctx context.Context, backlog int64) bool {
	if backlog <= cmp.Or(t.maxBacklog, shortBacklog) {
		return true
	}
	if backlog > longBacklog {
		return false
	}
	stop := t.showAlive(ctx, 0)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, slowCheck)
	defer cancel()
	actors, _, err := t.Registry.Actors().Count(ctx, shortBacklog) // An estimate will do.
	// A registry that is too busy to count its actors is far too busy for a snapshot.
	return err != nil || backlog*actorsPerRevision <= actors
}

// showAliveWhileCatchingUp keeps others from taking over while the feed gets nearer to the term's start. Each of them would
// begin again from the mark, with more to read, so none would ever finish.
func (t *term) showAliveWhileCatchingUp(ctx context.Context, f *feed) {
	var position int64
	movedAt := time.Now()
	for wait.Sleep(ctx, aliveEvery) == nil && position < f.since {
		if now := f.position(); now > position {
			position = now
			movedAt = time.Now()
		}
		if time.Since(movedAt) < slowBatch {
			_ = t.Registry.Catalog().KeepAlive(ctx, t.name) // If this fails, at worst another node takes over.
		}
	}
}
