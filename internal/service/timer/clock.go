package timer

import (
	"context"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A deletion cannot be undone, so a timer that deletes an actor must be due twice over: by the wall clock
// of the node that fires it, and by the service clock in the registry.
//
// A few nodes count the time in which they serve and reach the registry, in small steps of their monotonic
// clocks. The service clock moves only as far as two of them have counted, unless the cluster has one live node.
// So an outage stops it, a wall clock that is wrong or jumps has no effect, and one node that counts too fast cannot hurry it.
const (
	// countEvery is short so that an E2B sandbox is gone within a second of its timeout, as E2B's own tests expect.
	countEvery = 250 * time.Millisecond
	// maxStep is the most that one step counts, however long it took. It is what an outage costs a timeout.
	maxStep = time.Second
	// maxLead is how far a node's count may be ahead of the service clock. It leaves room for one slow step of each of two nodes.
	maxLead = 2 * maxStep
	// counters is how many nodes count. With three, the clock goes on while one is dead and still has its lease.
	counters = 3
)

// counter is one node's part in the service clock.
type counter struct {
	self  string
	count time.Duration
}

// advance returns the service clock with this node's count taken into account. alone says that no other node is live.
func (c *counter) advance(clock registry.Clock, alone bool) registry.Clock {
	c.count = min(max(c.count, clock.Now), clock.Now+maxLead)
	if alone {
		clock.Now = c.count
	} else if clock.ProposedBy != c.self {
		clock.Now = max(clock.Now, min(c.count, clock.Proposed))
	}
	clock.Proposed = c.count
	clock.ProposedBy = c.self
	return clock
}

// keepClock counts until ctx ends, whenever it is this node's turn and a timeout may need the clock.
func (c Config) keepClock(ctx context.Context) {
	own := counter{self: c.Self}
	var lull registry.Lull
	last := time.Now()
	for wait.Tick(ctx, countEvery) == nil {
		step := min(time.Since(last), maxStep)
		last = time.Now()

		nodes := c.Nodes()
		counting := nodes[:min(counters, len(nodes))]
		if !c.Serving() || !slices.Contains(counting, c.Self) || lull.NothingNeedsTheClock(ctx, c.Registry) {
			continue
		}
		needed, err := c.Registry.Workspaces().Any(ctx)
		if err == nil && !needed {
			needed, err = c.Registry.Labels().AnyExpiry(ctx)
		}
		if err == nil && needed {
			own.count += step
			err = c.Registry.ServiceClock().Advance(ctx, func(clock registry.Clock) registry.Clock {
				return own.advance(clock, len(nodes) == 1)
			})
		}
		if err != nil && ctx.Err() == nil {
			c.Log.Warn("cannot advance the service clock", "error", err)
		}
	}
}
