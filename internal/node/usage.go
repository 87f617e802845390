package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// CountingInstance is an Instance that counts what its guest uses.
type CountingInstance interface {
	// Used returns the processor time and the traffic since the last call.
	Used() actor.Usage
}

// SizedCut is a Cut that knows, once it has been saved, the bytes of the packs that it names: its owner's, and all.
type SizedCut interface{ Size() (own, all int64) }

// addUsage brings the usage in the incarnation's record up to date, for the commit that follows. saved is that commit's cut.
func (a *localActor) addUsage(v view, saved Cut) {
	used := &a.inc.rec.Usage
	if counting, ok := a.instance.(CountingInstance); ok {
		*used = used.Plus(counting.Used())
	}
	if sized, ok := saved.(SizedCut); ok {
		used.Stored, _ = sized.Size()
	}
	noteColdPacks(a.inc, saved)
	used.LastUse = max(used.LastUse, v.lastBusy.Unix())
	if v.HasWork() {
		used.LastUse = time.Now().Unix()
	}
}
