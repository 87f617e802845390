package repair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// parallelVolumes is how many volumes a node repairs at once.
const parallelVolumes = 4

// volumeWork keeps a node's reviews and its answers to a census from repeating each other's reads of one volume.
// Those all share Config.Rate, so a cluster that was asked whether it is ready would otherwise be much slower to become so.
type volumeWork struct {
	// repairing is held from a listing of the volume until the packs that it showed have been repaired.
	repairing sync.Mutex
	// foundCopyable is when a census last read a pack that lacked copies, and found it sound.
	foundCopyable atomic.Pointer[time.Time]
}

// lockSoon takes w.repairing, unless somebody has more than a few packs to repair. The second that it waits is a judgement.
func (w *volumeWork) lockSoon(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for !w.repairing.TryLock() {
		if wait.Sleep(ctx, 10*time.Millisecond) != nil {
			return false
		}
	}
	return true
}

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
				r.mirrors.drop(volume)
				settledAt[volume] = nil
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
	r.work[volume].repairing.Lock()
	defer r.work[volume].repairing.Unlock()
	m := r.mirrors.lock(volume, view.servers)
	rows, failed := m.refresh(ctx, view, false)
	r.Stats.ReviewedRows.Add(int64(rows))
	complete := len(failed) == 0
	if !complete {
		view = view.without((*replica.Server).Silent)
	}
	holders := m.misplaced(view)
	m.Unlock()
	if volume == seaweed.CatalogVolume {
		if r.isOfTwoClusters(ctx, holders) {
			return len(holders), false
		}
		maps.DeleteFunc(holders, view.objectIsInPlace(r.store.CatalogServers()))
	}
	keys := slices.Collect(maps.Keys(holders))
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

// isOfTwoClusters reports whether a listing has the objects of two clusters. Repair would mix those up, so it leaves them alone.
func (r *repairer) isOfTwoClusters(ctx context.Context, objects map[seaweed.Key]replica.Servers) bool {
	err := r.store.CheckOneCluster(ctx, objects)
	if err != nil {
		r.Log.Error("the catalog is not being repaired", "error", err)
	}
	return err != nil
}

// hasTwoClusters is isOfTwoClusters for a caller that has no listing.
func (r *repairer) hasTwoClusters(ctx context.Context, view *view, volume int) bool {
	if volume != seaweed.CatalogVolume {
		return false
	}
	objects, _ := view.list(ctx, volume)
	return r.isOfTwoClusters(ctx, objects)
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
				likely := order.Likely()
				if view := r.viewOf(ctx, likely); !r.hasTwoClusters(ctx, view, seaweed.PlaceOf(id).Volume) {
					r.repair(ctx, r.repairing, view, id, likely)
				}
			}
		}
	}
}
