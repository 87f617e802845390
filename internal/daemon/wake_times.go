package daemon

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/telemetry/overview"
)

// wakeTimesWait is how long a timeline waits for a node's part. It is a judgement.
const wakeTimesWait = 500 * time.Millisecond

// wakeTimes asks the nodes of an actor's timeline how long its latest wakes took.
// It also names the nodes that have forgotten some of those, or do not answer.
func (d *daemon) wakeTimes(ctx context.Context, uid actor.UID, stays []actor.TimelineEntry) ([]actor.WakeTimes, []string) {
	ctx, cancel := context.WithTimeout(ctx, wakeTimesWait)
	defer cancel()
	nodes := d.router.Nodes()
	answers := make([][]actor.WakeTimes, len(nodes))
	failures := make([]error, len(nodes))
	var asking sync.WaitGroup
	for i, n := range nodes {
		if n.Holder == d.self.Holder {
			answers[i] = d.metrics.Recent.WakesOf(uid)
		} else if slices.ContainsFunc(stays, func(stay actor.TimelineEntry) bool { return stay.Node == n.Node }) {
			asking.Go(func() { answers[i], failures[i] = peer.WakesQuestion.Ask(ctx, d.dialer, n.Addr, uid) })
		}
	}
	asking.Wait()
	byNode := map[string][]actor.WakeTimes{}
	for i, n := range nodes {
		if failures[i] == nil {
			byNode[n.Node] = answers[i]
		}
	}
	return overview.LatestWakes(slices.Concat(answers...)), overview.UntimedOn(stays, byNode, time.Now())
}
