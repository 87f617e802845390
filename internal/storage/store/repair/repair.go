// Package repair keeps the store whole and small, with no operator.
//
// Every node runs it, and takes a share of the volumes. It compares the servers' indexes of each, and
// mends any pack that is not on exactly the three servers that it prefers. A scrubber does the same
// for every pack, slowly, to find rot and orphans. Vacuum gives the space of deleted packs back.
//
// It keeps no state and takes no locks. Two nodes may mend one pack at once, because a good copy is
// removed only when the pack is dead, or when three copies ahead of it in its order have just been verified and synced.
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

// Config describes one node's part in repair.
type Config struct {
	// Store is a *replica.Store, or a store.Scanner. The latter has nothing to mend from, and is only swept of dead packs.
	Store store.Store
	// Self is this node's name, and Nodes returns those of the live nodes.
	Self  string
	Nodes func() []string
	// Check checks a whole pack, and returns its name.
	Check func([]byte) (actor.PackID, error)
	// Dead reports whether a pack will never be needed again.
	Dead  func(context.Context, actor.PackID) (bool, error)
	Stats *Stats // may be nil
	Log   *slog.Logger

	// The rest may be zero.

	Link       *iopriority.Link // shared with the node's wakes and saves, which go first
	Every      time.Duration    // between looks at the servers
	Grace      time.Duration    // how long a server may be down before its copies are made elsewhere
	Rate       int              // bytes a second that mending may read and write
	ScrubRate  int              // the same for the scrubber
	ScrubPause time.Duration    // the least between one scrub of everything and the next
}

// Stats counts this node's work.
type Stats struct {
	Copied        atomic.Int64 // copies made
	Damaged       atomic.Int64 // damaged copies met
	Unrepairable  atomic.Int64 // times that a live pack had no good copy to mend from
	Trimmed       atomic.Int64 // spare copies removed
	DeadDeleted   atomic.Int64 // dead packs deleted
	ScrubbedBytes atomic.Int64
	Vacuums       atomic.Int64 // volumes seen to have been rewritten
	Unsettled     atomic.Int64 // packs that the last look left unmended; it falls too
}

const (
	// leastCost is what a pack counts for against a rate, however small it is.
	leastCost = 128 << 10
	// The scrubber asks the registry about each pack. A pack also counts for judgeCost for each node that
	// scrubs, so that at the usual rate all of them together ask about 256 a second at most.
	judgeCost   = 16 << 10
	deadTimeout = 10 * time.Second
)

// Run works until ctx ends.
func Run(ctx context.Context, cfg Config) {
	cfg.Every = cmp.Or(cfg.Every, 5*time.Second)
	cfg.Grace = cmp.Or(cfg.Grace, 30*time.Second)
	cfg.Rate = cmp.Or(cfg.Rate, 64<<20)
	cfg.ScrubRate = cmp.Or(cfg.ScrubRate, 4<<20)
	cfg.ScrubPause = cmp.Or(cfg.ScrubPause, 30*time.Second)
	cfg.Link = cmp.Or(cfg.Link, new(iopriority.Link))
	cfg.Stats = cmp.Or(cfg.Stats, new(Stats))
	r := &repairer{Config: cfg, mending: newPace(cfg.Rate), scrubbing: newPace(cfg.ScrubRate)}

	switch st := cfg.Store.(type) {
	case store.Scanner:
		for sleep(ctx, r.ScrubPause) {
			r.sweep(ctx, st)
		}
	case *replica.Store:
		r.store = st
		r.view.Store(new(view))
		r.look(ctx)
		var wg sync.WaitGroup
		for _, loop := range []func(context.Context){r.keepSurveying, r.keepReviewing, r.keepScrubbing, r.keepVacuuming, r.heedReads} {
			wg.Go(func() { loop(ctx) })
		}
		wg.Wait()
	}
}

type repairer struct {
	Config
	store              *replica.Store
	view               atomic.Pointer[view]
	mending, scrubbing pace
}

// transfer calls a server to move a pack, when the link has room.
func (r *repairer) transfer(ctx context.Context, server *replica.Server, fn func(context.Context) error) error {
	return r.Link.Do(iopriority.With(ctx, iopriority.Background), store.UsualPack, func() error { return server.Do(ctx, fn) })
}

// mine reports whether an item of work falls to this node, by rendezvous hashing.
func (r *repairer) mine(item uint64) bool {
	own := replica.Score(replica.Seed(r.Self), item)
	for _, node := range r.Nodes() {
		if replica.Score(replica.Seed(node), item) > own {
			return false
		}
	}
	return true
}

// dead is false when in doubt: a needless copy does no harm. Only an object's writer knows when that is dead.
func (r *repairer) dead(ctx context.Context, id actor.PackID) bool {
	if store.IsObject(id) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, deadTimeout)
	defer cancel()
	dead, err := r.Dead(ctx, id)
	if err != nil {
		r.Log.Debug("cannot tell whether a pack is dead", "pack", id, "error", err)
	}
	return dead && err == nil
}

// sweep deletes the dead packs of a store that keeps one copy. One node does it all, because each would have to list it all.
func (r *repairer) sweep(ctx context.Context, st store.Scanner) {
	if !r.mine(0) {
		return
	}
	err := st.Scan(ctx, func(id actor.PackID) error {
		if !r.dead(ctx, id) {
			r.scrubbing.spend(ctx, 0)
			return ctx.Err()
		}
		found, err := st.Delete(ctx, id)
		if found {
			r.Stats.DeadDeleted.Add(1)
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		r.Log.Warn("cannot sweep the store", "error", err)
	}
}

// pace holds work to a number of bytes a second.
type pace struct{ limiter *rate.Limiter }

func newPace(perSecond int) pace { return pace{rate.NewLimiter(rate.Limit(perSecond), 16<<20)} }

func (p pace) spend(ctx context.Context, bytes int) {
	// It fails only when ctx ends, and then so does the work.
	_ = p.limiter.WaitN(ctx, min(max(bytes, leastCost), p.limiter.Burst()))
}

// sleep reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
