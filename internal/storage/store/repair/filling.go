package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// A server that starts may lack copies that it once had, and the cluster is not ready until those have been replaced.
// One with an empty disk knows that, and marks itself as filling. One with an old copy of its disk cannot know, and it starts
// without the registry. So every start counts as a loss until the registry names it among the starts that have been made up for.
//
// One node lists the whole store for the packs that are short of copies, waits until those have been repaired, and then takes the
// marks off and records the starts. It adds no pack to its list later, because in a busy store some put is always half done.

const (
	// looksPerSurvey is how many times in Config.Every that node looks while a server is filling, if looking takes no time.
	looksPerSurvey = 10
	// fewPacks is the most packs of one volume that a look repairs by itself. A restart leaves a few that were put or deleted
	// meanwhile, and the cluster should not have to wait for the next review of those.
	fewPacks = 16
)

// Starts is the part of *registry.Registry that remembers which starts of the servers have been made up for.
type Starts interface {
	FilledStarts(context.Context) (actor.StoreStarts, error)
	PutFilledStarts(context.Context, actor.StoreStarts) error
}

// A shortfall has, for each volume that has been listed, the keys that have been short of copies at every look.
type shortfall map[int]map[seaweed.Key]replica.Servers

// A fillWatch is what one look hands on to the next.
type fillWatch struct {
	// short holds only for these servers and starts.
	servers replica.Servers
	starts  actor.StoreStarts
	short   shortfall
}

// keepWatchingFills looks now and then if that falls to this node, and also whenever it is asked to.
func (r *repairer) keepWatchingFills(ctx context.Context) {
	var (
		watch fillWatch
		pause time.Duration
	)
	for {
		var asker chan<- struct{}
		select {
		case <-ctx.Done():
			return
		case asker = <-r.Asked:
		case <-time.After(pause):
		}
		pause = r.Every
		began := time.Now()
		if (asker != nil || r.mine(0)) && r.lookAtFills(ctx, &watch) {
			pause = r.Every/looksPerSurvey + min(time.Since(began), r.Every)
		}
		if asker != nil {
			close(asker)
		}
	}
}

// lookAtFills records that the servers are filled, if the copies that they lost have been replaced.
// It reports whether it is waiting for repair.
func (r *repairer) lookAtFills(ctx context.Context, watch *fillWatch) (waiting bool) {
	servers := r.store.Servers()
	filling := slices.DeleteFunc(slices.Clone(servers), func(s *replica.Server) bool { return s.Filling == "" })
	view := survey(ctx, servers)
	starts := actor.StoreStarts{}
	for _, server := range servers {
		if !view.states[server.Name].up() {
			return false
		}
		starts[server.Addr] = view.states[server.Name].Start
	}
	restarted := r.areNew(ctx, starts)
	if len(filling) == 0 && !restarted {
		return false
	}
	sameServers := slices.EqualFunc(watch.servers, servers, func(a, b *replica.Server) bool { return a.StoreServer == b.StoreServer })
	if !sameServers || !maps.Equal(watch.starts, starts) {
		*watch = fillWatch{servers: servers, starts: starts, short: shortfall{}}
	}
	if !r.isMadeUp(ctx, view, watch.short) {
		return true
	}
	*watch = fillWatch{}
	if restarted {
		if err := r.Starts.PutFilledStarts(ctx, starts); err != nil && ctx.Err() == nil {
			r.Log.Warn("cannot record that the store servers lack no copies", "error", err)
		}
	}
	for _, server := range filling {
		if err := r.Filled(ctx, server.StoreServer); err != nil && ctx.Err() == nil {
			r.Log.Warn("cannot record that a store server has been filled", "server", server.Name, "error", err)
		}
	}
	return false
}

// areNew reports whether the registry says that other starts than these were the last to be made up for.
func (r *repairer) areNew(ctx context.Context, starts actor.StoreStarts) bool {
	if r.Starts == nil {
		return false
	}
	filled, err := r.Starts.FilledStarts(ctx)
	return err == nil && !maps.Equal(filled, starts)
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
		if !slices.ContainsFunc(view.volumeStates(volume), func(s volumeState) bool { return s.volume.Puts > 0 }) {
			short[volume] = nil
			continue
		}
		holders, complete := view.list(ctx, volume)
		if complete && !listed {
			before = shortOf(holders)
			if r.repairFew(ctx, view, volume, before, holders) {
				holders, complete = view.list(ctx, volume)
			}
		}
		if !complete {
			return false
		}
		maps.DeleteFunc(holders, func(key seaweed.Key, _ replica.Servers) bool { return before[key] == nil })
		short[volume] = shortOf(holders)
		for key, servers := range short[volume] {
			if !madeUp {
				break
			}
			madeUp = r.isBeyondRepair(ctx, volume, key, servers)
		}
	}
	return madeUp
}

// shortOf returns the part of a listing that lacks copies.
func shortOf(holders map[seaweed.Key]replica.Servers) map[seaweed.Key]replica.Servers {
	short := map[seaweed.Key]replica.Servers{}
	for key, servers := range holders {
		if len(servers) < replica.Copies {
			short[key] = servers
		}
	}
	return short
}

// repairFew repairs the packs of a volume that are short of copies, unless they are many. It reports whether it tried any.
func (r *repairer) repairFew(ctx context.Context, v *view, volume int, short, all map[seaweed.Key]replica.Servers) bool {
	if len(short) == 0 || len(short) > fewPacks || r.isOfTwoClusters(volume, all) {
		return false
	}
	for key, holders := range short {
		r.repairKeyBy(ctx, r.repairing, func() *view { return v }, volume, key, holders)
	}
	return true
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
