package node

import (
	"errors"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A bucket may be slow or away for long. So an actor that needs the cold tier asks for a worker only once its
// working set is on this node, and keeps no other actor from one.

const detailColdTier = "the actor's memory and files had not yet come from the cold tier's bucket"

// TieredCut is a Cut that knows, once it has been saved, the bytes of the cold packs that it names: its owner's, and all.
type TieredCut interface{ ColdSize() (own, all int64) }

// fetchFromColdTier begins the fetch of the working set for the first request.
func fetchFromColdTier(a *localActor, head *queuedRequest) {
	set := &a.workingSet
	set.wasCached = a.node.cfg.Runtime.Cached(set.root)
	explain := func(setback error) {
		a.node.mu.Lock()
		defer a.node.mu.Unlock()
		a.waitingFor = detailColdTier
		if errors.Is(setback, actor.ErrColdPackGone) {
			a.waitingFor = setback.Error()
		}
	}
	explain(nil)
	set.beginFetch(wait.WithSetbacks(a.node.ctx, explain), a.node, head)
}

// noteColdPacks tells the incarnation's record what is left in the cold tier, for the commit of a cut.
func noteColdPacks(inc *incarnation, saved Cut) {
	if tiered, ok := saved.(TieredCut); ok {
		own, all := tiered.ColdSize()
		inc.rec.Usage.Cold = own
		inc.rec.Cooled.NeedsTier = all > 0
	}
}
