package sim

import (
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/placement"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// The naive policy has Torpor's leases, lazy pages and increments, and the first thing that one would think
// of for each choice. Beyond what is in this file, it refuses nothing early, and lets transfers go as they come.

// chooseNaively asks the actor's last node, and then any, until one has a worker.
func (t *routedRequest) chooseNaively(rec actor.Record, nodes []actor.Node) placement.Choice {
	t.tries++
	i := -1
	if t.tries == 1 {
		i = slices.IndexFunc(nodes, func(n actor.Node) bool { return n.Node == rec.LastNode })
	}
	if i < 0 {
		i = t.router.rand.IntN(len(nodes))
	}
	// It waits longer at each node, or else an overloaded run would do nothing but make attempts.
	return placement.Choice{Node: nodes[i], WorkerWait: 50 * time.Millisecond << min(t.tries-1, 7)}
}

// savesOnWorker reports whether a frozen actor keeps its worker, because it is not yet saved.
func (r *localActor) savesOnWorker(f *lifecycle.Facts) bool {
	return r.node.cfg.naive && f.Frozen && f.Inc != nil && (f.Order == schedule.Run || f.Order == schedule.Yield)
}

// lru expects the actor that has been idle longest to stay so longest.
type lru map[actor.UID]time.Time

func (l lru) Observe(uid actor.UID, now time.Time) { l[uid] = now }

func (l lru) Next(uid actor.UID, now time.Time) time.Duration { return now.Sub(l[uid]) }
