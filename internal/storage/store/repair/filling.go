package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A server that comes back with an empty disk marks itself as filling, and the cluster is not ready while one is marked.
// One node lists the whole store for the packs that are short of copies, waits until the reviews have repaired those,
// and then takes the marks off. It adds no pack to its list later, because in a busy store some put is always half done.

// looksPerSurvey is how many times in Config.Every that node looks, if looking takes no time.
const looksPerSurvey = 10

// A shortfall has, for each volume that has been listed, the keys that have been short of copies at every look.
type shortfall map[int]map[seaweed.Key]replica.Servers

// keepWatchingFills calls Config.Filled for each filling server, once the copies that it lost have been replaced.
func (r *repairer) keepWatchingFills(ctx context.Context) {
	var (
		servers replica.Servers
		short   shortfall
		took    time.Duration
	)
	for wait.Sleep(ctx, r.Every/looksPerSurvey+took) == nil {
		took = 0
		now := r.store.Servers()
		filling := slices.DeleteFunc(slices.Clone(now), func(s *replica.Server) bool { return s.Filling == "" })
		if len(filling) == 0 || !r.mine(0) {
			continue
		}
		if !slices.EqualFunc(servers, now, func(a, b *replica.Server) bool { return a.StoreServer == b.StoreServer }) {
			servers = now
			short = shortfall{}
		}
		began := time.Now()
		madeUp := r.isMadeUp(ctx, survey(ctx, now), short)
		took = min(time.Since(began), r.Every)
		if !madeUp {
			continue
		}
		for _, server := range filling {
			if err := r.Filled(ctx, server.StoreServer); err != nil && ctx.Err() == nil {
				r.Log.Warn("cannot record that a store server has been filled", "server", server.Name, "error", err)
			}
		}
	}
}

// isMadeUp brings short up to date, and reports whether it has no pack left that repair could copy.
func (r *repairer) isMadeUp(ctx context.Context, view *view, short shortfall) bool {
	madeUp := true
	for volume := 1; volume <= seaweed.Volumes; volume++ {
		before, listed := short[volume]
		if listed && (len(before) == 0 || !madeUp) {
			continue
		}
		// A pack that is only on servers which cannot be listed would not be seen at all.
		if slices.ContainsFunc(view.volumeStates(volume), func(s volumeState) bool { return !s.volume.Open() }) {
			return false
		}
		holders, complete := view.list(ctx, volume)
		if !complete {
			return false
		}
		maps.DeleteFunc(holders, func(key seaweed.Key, servers replica.Servers) bool {
			return len(servers) >= replica.Copies || listed && before[key] == nil
		})
		short[volume] = maps.Collect(maps.All(holders)) // The copy lets go of the room that the other keys took.
		for key, servers := range holders {
			if !madeUp {
				break
			}
			madeUp = r.isBeyondRepair(ctx, volume, key, servers)
		}
	}
	return madeUp
}

// isBeyondRepair reports whether all the holders find their copies of a pack damaged or gone. No waiting would help it.
func (r *repairer) isBeyondRepair(ctx context.Context, volume int, key seaweed.Key, holders replica.Servers) bool {
	for _, server := range holders {
		id, err := identify(ctx, server, volume, key)
		if err == nil {
			err = r.newJob(r.repairing, id).inspect(ctx, server)
		}
		if !needsNewCopy(err) {
			return false
		}
	}
	return true
}
