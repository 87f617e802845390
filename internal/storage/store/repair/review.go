package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// menders is how many volumes a node mends at once.
const menders = 4

// mark is all that a view says of one volume on one server. While no mark changes, neither does what a review would find.
type mark struct {
	server        actor.StoreServer
	volume        seaweed.Volume
	lost, accepts bool
}

func (v *view) marks(volume int) (marks []mark) {
	for _, server := range v.servers {
		s := v.states[server.Name]
		marks = append(marks, mark{server.StoreServer, s.volume(volume), s.lost, s.accepts(volume)})
	}
	return marks
}

// keepReviewing reviews each of our volumes that has changed since it was last found in order.
func (r *repairer) keepReviewing(ctx context.Context) {
	var settledAt [seaweed.Volumes + 1][]mark
	for ok := true; ok; ok = sleep(ctx, r.Every) {
		var (
			group     errgroup.Group
			unsettled atomic.Int64
			moves     = &allowance{left: r.Every / moveShare, applies: r.Link.InUse}
		)
		group.SetLimit(menders)
		for volume := 1; volume <= seaweed.Volumes; volume++ {
			if !r.mine(uint64(volume)) {
				continue
			}
			group.Go(func() error {
				view := r.view.Load()
				if marks := view.marks(volume); !slices.Equal(marks, settledAt[volume]) {
					left, inOrder := r.review(ctx, view, volume, moves)
					unsettled.Add(int64(left))
					if inOrder {
						settledAt[volume] = marks
					}
				}
				return nil
			})
		}
		group.Wait()
		r.Stats.Unsettled.Store(unsettled.Load())
	}
}

// review mends the packs of a volume that are out of place, and returns how many it could not.
//
// The volume is in order only if there was nothing to mend. A mend goes by the newest view, so it may have
// done nothing because a server was down or full for a moment, which the marks of this view do not show.
func (r *repairer) review(ctx context.Context, view *view, volume int, moves *allowance) (left int, inOrder bool) {
	holders, complete := view.list(ctx, volume)
	if !complete {
		view = view.withoutSilent()
	}
	var keys []seaweed.Key
	for key := range holders {
		if !view.settled(volume, key, holders[key]) {
			keys = append(keys, key)
		}
	}
	// Those with the fewest copies are in most danger.
	slices.SortFunc(keys, func(a, b seaweed.Key) int { return len(holders[a]) - len(holders[b]) })
	for _, key := range keys {
		mend := func() bool { return ctx.Err() == nil && r.mendKey(ctx, r.mending, volume, key, holders[key]) }
		if safe(holders[key]) && moves.applies() {
			mend = moves.limit(mend)
		}
		if !mend() {
			left++
		}
	}
	return left, complete && len(keys) == 0
}

// keepScrubbing reads every copy of every pack in our volumes, over and over.
func (r *repairer) keepScrubbing(ctx context.Context) {
	for pause := r.ScrubPause; sleep(ctx, pause); {
		start := time.Now()
		// In random order, or a node that often restarts would never reach the last.
		for _, i := range rand.Perm(seaweed.Volumes) {
			if volume := i + 1; r.mine(uint64(volume)) && r.view.Load().holdsAny(volume) {
				holders, _ := r.view.Load().list(ctx, volume)
				for key := range holders {
					r.giveWay(ctx)
					if ctx.Err() != nil {
						return
					}
					r.mendKey(ctx, r.scrubbing, volume, key, holders[key])
					if cost := min(len(r.Nodes()), seaweed.Volumes) * judgeCost; cost > leastCost {
						r.scrubbing.spend(ctx, cost)
					}
				}
			}
		}
		r.Log.Debug("scrubbed our share of the store", "took", time.Since(start))
		pause = max(r.ScrubPause, min(2*time.Since(start), time.Hour)) // a small store rests most of the time
	}
}

// giveWay holds the scrubber to a pack a minute while wakes queue for the link. Even one
// pack in flight fills a slow link's buffers, and then faults lose packets.
func (r *repairer) giveWay(ctx context.Context) {
	for range 60 {
		if r.Link.Delay() <= iopriority.Slow || !sleep(ctx, time.Second) {
			return
		}
	}
}

func (v *view) holdsAny(volume int) bool {
	return slices.ContainsFunc(v.marks(volume), func(m mark) bool { return m.volume.Puts > m.volume.Deletes })
}

// heedReads mends at once the packs that this node's reads have found fault with.
func (r *repairer) heedReads(ctx context.Context) {
	// One wake reports a pack many times, and a full server makes its packs seem faulty for good.
	recent := make(map[actor.PackID]bool)
	forget := time.Tick(2 * r.Every)
	for {
		select {
		case <-ctx.Done():
			return
		case <-forget:
			clear(recent)
		case id := <-r.store.NeedsRepair():
			if !recent[id] {
				recent[id] = true
				order := r.store.Servers().Order(seaweed.GroupOfPack(id))
				likely := order[:min(len(order), 2*replica.Copies)]
				view := r.view.Load()
				if !r.hasVolumes() {
					view = survey(ctx, likely)
				}
				r.mend(ctx, r.mending, view, id, likely)
			}
		}
	}
}
