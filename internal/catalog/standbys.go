package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// closeStandbys is the most nodes that read the writer's state at each standbyTick. If all who wait did, a late mark
// would cost the registry 20 reads a second for each node, and so become later still. The number is a judgement.
const closeStandbys = 8

// vigil returns for how long this node knows the writer to have been waited for, and whether it must read the state at this tick.
// claimedAt is when it first saw a claim that the writer has not served, or zero.
//
// In a small cluster each node watches for its own callers. In a large one a few watch for everybody's. The others take
// over only from a writer that has been silent for idleTakeover, in case those few are dead or cannot reach the store.
func (w *Writer) vigil(claimedAt time.Time) (awaited time.Duration, closely bool) {
	nodes := w.nodes()
	if len(nodes) <= closeStandbys {
		awaited = w.Registry.Catalog().AwaitedFor()
		return awaited, awaited >= standbyTick
	}
	if !isCloseStandby(nodes, w.Node) {
		return 0, false
	}
	if claimedAt.IsZero() {
		return 0, true
	}
	return time.Since(claimedAt), true
}

// awaitNextLook spares a node that does not watch closely most of its ticks.
func (w *Writer) awaitNextLook(ctx context.Context) {
	if nodes := w.nodes(); len(nodes) > closeStandbys && !isCloseStandby(nodes, w.Node) {
		wait.Tick(ctx, standbyRead/4)
	} else {
		wait.Sleep(ctx, standbyTick)
	}
}

// isCloseStandby picks nodes from all over the sorted list, since neighbours there may share a machine or a rack.
func isCloseStandby(nodes []string, node string) bool {
	i, listed := slices.BinarySearch(nodes, node)
	return listed && i*closeStandbys%len(nodes) < closeStandbys
}

// nodes returns the sorted names of the live nodes, or nil if they are not known.
func (w *Writer) nodes() []string {
	if w.Nodes == nil {
		return nil
	}
	return w.Nodes()
}

// perNode returns so much time for each live node.
func (w *Writer) perNode(each time.Duration) time.Duration {
	return each * time.Duration(len(w.nodes()))
}
