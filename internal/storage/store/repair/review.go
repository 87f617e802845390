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
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// parallelVolumes is how many volumes a node repairs at once.
const parallelVolumes = 4

// A volumeState is all that a view says of one volume on one server. While none changes, neither does what a review would
// find.
type volumeState struct {
	server        actor.StoreServer
	volume        seaweed.Volume
	lost, accepts bool
	nearlyFull    bool
}

func (v *view) volumeStates(volume int) (volumeStates []volumeState) {
	for _, server := range v.servers {
		s := v.states[server.Name]
		volumeStates = append(volumeStates, volumeState{server.StoreServer, s.volume(volume), s.lost, s.accepts(volume), s.nearlyFull()})
	}
	return volumeStates
}

// keepReviewing reviews each of our volumes that has changed since it was last found in order.
func (r *repairer) keepReviewing(ctx context.Context) {
	var settledAt [seaweed.Volumes + 1][]volumeState
	for ok := true; ok; ok = wait.Sleep(ctx, r.Every) == nil {
		var (
			group     errgroup.Group
			unsettled atomic.Int64
			moves     = &allowance{left: r.Every / moveShare, applies: r.Link.InUse}
		)
		group.SetLimit(parallelVolumes)
		for volume := 1; volume <= seaweed.Volumes; volume++ {
			if !r.mine(uint64(volume)) {
				continue
			}
			group.Go(func() error {
				view := r.view.Load()
				if volumeStates := view.volumeStates(volume); !slices.Equal(volumeStates, settledAt[volume]) {
					left, inOrder := r.review(ctx, view, volume, moves)
					unsettled.Add(int64(left))
					if inOrder {
						settledAt[volume] = volumeStates
					}
				}
				return nil
			})
		}
		group.Wait()
		r.Stats.Unsettled.Store(unsettled.Load())
	}
}

// review repairs the packs of a volume that are out of place, and returns how many it could not.
//
// The volume is in order only if there was nothing to repair. A repair goes by the newest view, so it may have done
// nothing because a server was down or full for a moment, which this view does not show.
func (r *repairer) review(ctx context.Context, view *view, volume int, moves *allowance) (left int, inOrder bool) {
	holders, complete := view.list(ctx, volume)
	if r.isOfTwoClusters(volume, holders) {
		return len(holders), false
	}
	if !complete {
		view = view.withoutSilent()
	}
	var keys []seaweed.Key
	inPlace := func(key seaweed.Key) bool {
		return view.settled(volume, key, holders[key]) || view.spread(volume, key, holders[key])
	}
	if named := r.store.CatalogServers(); volume == seaweed.CatalogVolume && named != nil {
		set := among(view.candidates(seaweed.CatalogGroup), named)
		inPlace = func(key seaweed.Key) bool { return view.settledIn(set, named, key.Object(), holders[key]) }
	}
	for key := range holders {
		if !inPlace(key) {
			keys = append(keys, key)
		}
	}
	// Those with the fewest copies are in most danger.
	slices.SortFunc(keys, func(a, b seaweed.Key) int { return len(holders[a]) - len(holders[b]) })
	for _, key := range keys {
		repair := func() bool { return ctx.Err() == nil && r.repairKey(ctx, r.repairing, volume, key, holders[key]) }
		if safe(holders[key]) && moves.applies() {
			repair = moves.limit(repair)
		}
		if !repair() {
			left++
		}
	}
	return left, complete && len(keys) == 0
}

// isOfTwoClusters reports whether a volume has the objects of two clusters. Repair would mix those up, so it leaves them alone.
func (r *repairer) isOfTwoClusters(volume int, holders map[seaweed.Key]replica.Servers) bool {
	if volume != seaweed.CatalogVolume {
		return false
	}
	err := replica.CheckOneCluster(holders)
	if err != nil {
		r.Log.Error("the catalog is not being repaired", "error", err)
	}
	return err != nil
}

// keepScrubbing reads every copy of every pack in our volumes, over and over.
func (r *repairer) keepScrubbing(ctx context.Context) {
	pause := r.ScrubPause
	for wait.Sleep(ctx, pause) == nil {
		start := time.Now()
		// The order is random, because otherwise a node that often restarts would never reach the last volume.
		for _, i := range rand.Perm(seaweed.Volumes) {
			volume := i + 1
			if r.mine(uint64(volume)) && r.view.Load().holdsAny(volume) {
				r.scrub(ctx, volume)
			}
			if ctx.Err() != nil {
				return
			}
		}
		r.Log.Debug("scrubbed our share of the store", "took", time.Since(start))
		// A small store is left alone for most of the time.
		pause = max(r.ScrubPause, min(2*time.Since(start), time.Hour))
	}
}

// scrub reads every copy of every pack in one volume, and repairs what it finds wrong.
func (r *repairer) scrub(ctx context.Context, volume int) {
	holders, _ := r.view.Load().list(ctx, volume)
	if r.isOfTwoClusters(volume, holders) {
		return
	}
	for key := range holders {
		r.yieldToWakes(ctx)
		if ctx.Err() != nil {
			return
		}
		r.repairKey(ctx, r.scrubbing, volume, key, holders[key])
		if cost := min(len(r.Nodes()), seaweed.Volumes) * registryCost; cost > minCost {
			r.scrubbing.spend(ctx, cost)
		}
	}
}

// yieldToWakes holds the scrubber to a pack a minute while wakes queue for the link. Even one
// pack in flight fills a slow link's buffers, and then faults lose packets.
func (r *repairer) yieldToWakes(ctx context.Context) {
	for range 60 {
		if r.Link.Delay() <= iopriority.Slow || wait.Sleep(ctx, time.Second) != nil {
			return
		}
	}
}

// holdsAny reports whether any server has a pack in a volume.
func (v *view) holdsAny(volume int) bool {
	return slices.ContainsFunc(v.volumeStates(volume), func(m volumeState) bool { return m.volume.Puts > m.volume.Deletes })
}

// keepRepairingReported repairs at once each pack of which this node's reads have found a copy to be damaged or missing.
func (r *repairer) keepRepairingReported(ctx context.Context) {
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
				order := r.store.Servers().Order(seaweed.GroupOfPack(id)).NamedFirst(r.store.NamedFor(id))
				likely := order[:min(len(order), 2*replica.Copies)]
				view := r.view.Load()
				if !r.hasVolumes() {
					view = survey(ctx, likely)
				}
				if store.IsObject(id) {
					holders, _ := view.list(ctx, seaweed.CatalogVolume)
					if r.isOfTwoClusters(seaweed.CatalogVolume, holders) {
						continue
					}
				}
				r.repair(ctx, r.repairing, view, id, likely)
			}
		}
	}
}
