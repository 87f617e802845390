package registry

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/heartbeat"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// countBeatsEvery is how often an onlooker reads the nodes' heartbeats. It is a judgement.
const countBeatsEvery = 500 * time.Millisecond

// An Onlooker stands in for a Session in a process that has no lease, and so cannot tell by itself that a stall has struck every node.
type Onlooker struct {
	r *Registry
	// changes counts the changes of the list of nodes, and outlasted those that a whole lease has followed.
	changes, outlasted atomic.Int64
}

// Onlooker returns one that knows nothing until its Watch.
func (ns Nodes) Onlooker() *Onlooker { return &Onlooker{r: ns.r} }

// Recovering is like Session.Recovering. It reports true from the start of Watch, and whenever a node has come or gone,
// until some node has sent a whole lease's heartbeats. The others have then had their time to return.
func (o *Onlooker) Recovering() bool { return o.outlasted.Load() != o.changes.Load() }

// Watch is Nodes.Watch, and keeps Recovering up to date. It may be called once.
func (o *Onlooker) Watch(ctx context.Context, fn func([]actor.Node)) error {
	var last map[actor.Holder]bool
	err := o.r.Nodes().Watch(ctx, func(nodes []actor.Node) {
		leased := map[actor.Holder]bool{}
		for _, n := range nodes {
			leased[n.Holder] = true
		}
		if last == nil || !maps.Equal(leased, last) {
			o.changes.Add(1)
		}
		last = leased
		fn(nodes)
	})
	if err == nil {
		go o.countBeats(ctx)
	}
	return err
}

// countBeats raises outlasted to changes whenever some node has sent a whole lease's heartbeats since changes last rose.
func (o *Onlooker) countBeats(ctx context.Context) {
	var counting int64
	first := map[string]int64{} // first has each heartbeat key's version when the count began. A heartbeat adds one.
	for wait.Sleep(ctx, countBeatsEvery) == nil {
		if latest := o.changes.Load(); latest != counting {
			counting = latest
			clear(first)
		}
		if o.outlasted.Load() == counting {
			continue
		}
		resp, err := o.r.Read(ctx, kv.GetSpan(schema.Prefixed(heartbeat.Prefix+schema.NodePrefix)))
		if err != nil {
			continue
		}
		for _, beat := range kv.All(resp, 0) {
			if version, seen := first[string(beat.Key)]; !seen {
				first[string(beat.Key)] = beat.Version
			} else if beat.Version-version > beatsPerLease {
				o.outlasted.Store(counting)
			}
		}
	}
}
