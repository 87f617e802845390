package node

import (
	"context"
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
	a.takeUsed()
	used := &a.inc.rec.Usage
	if sized, ok := saved.(SizedCut); ok {
		used.Stored, _ = sized.Size()
	}
	noteColdPacks(a.inc, saved)
	used.LastUse = max(used.LastUse, v.lastBusy.Unix())
	if v.HasWork() {
		used.LastUse = time.Now().Unix()
	}
}

// takeUsed adds what the instance has used to the incarnation's record.
func (a *localActor) takeUsed() {
	if counting, ok := a.instance.(CountingInstance); ok {
		a.inc.rec.Usage = a.inc.rec.Usage.Plus(counting.Used())
	}
	if a.inc.trial != nil {
		a.inc.rec.Usage = a.inc.rec.Usage.Plus(a.inc.trial.takeUsed())
	}
}

// spentWithin bounds the wait for the registry to take a deleted actor's last usage. It is a judgement.
const spentWithin = 10 * time.Second

// reportSpent counts a fenced incarnation's last usage for its tenant, in case the actor has been deleted.
func (a *localActor) reportSpent() {
	n := a.node
	t := n.tenantOf(a.id)
	if t.Name == "" {
		return
	}
	a.takeUsed()
	go func(rec actor.Record) {
		ctx, cancel := context.WithTimeout(n.ctx, spentWithin)
		defer cancel()
		if err := n.cfg.Registry.RaiseSpent(ctx, t, rec); err != nil && n.ctx.Err() == nil {
			a.log.Warn("cannot count the actor's last usage", "error", err)
		}
	}(a.inc.rec)
}
