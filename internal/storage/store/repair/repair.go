// Package repair replaces the store's lost and damaged copies, and frees its space, with no operator.
//
// Every node runs it, and takes a share of the volumes. A node surveys the servers every few seconds (view.go). It reviews
// each of its volumes by comparing the servers' indexes (review.go, mirror.go), and repairs any pack that is not on exactly the
// three servers that the pack prefers (job.go). Scrubbers read every copy, slowly, to find corrupt copies and dead
// packs (scrub.go). Vacuums give back the space of deleted packs (vacuum.go). The reviewers also say which packs lack
// copies (census.go), and so whether a server is filled, may stop, or may be removed.
//
// Repair needs no lasting state and takes no locks. Two nodes may repair one pack at once, because a good copy is removed
// only when the pack is dead, or when three copies ahead of it in its order have just been verified and synced.
package repair

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// Config describes one node's part in repair.
type Config struct {
	// Store is a *replica.Store, or a store.Scanner. A Scanner has no second copy to repair from, so only its dead packs
	// are deleted.
	Store store.Store
	// Self is this node's name, and Nodes returns those of the live nodes.
	Self  string
	Nodes func() []string
	// Check checks a whole pack, and returns its name.
	Check func([]byte) (actor.PackID, error)
	// Authentic reports whether a pack that has passed Check is proved to be the cluster's own. Some true packs have no proof,
	// so a copy counts as forged only beside one that has. If Authentic is nil, Check is taken for the proof.
	Authentic func([]byte) bool
	// TrueFrames is the lesser proof that a pack with no tag can have: see pack.Key.HasOnlyTrueFrames. If it is nil, none has that.
	TrueFrames func([]byte) bool
	// Dead reports whether a pack will never be needed again.
	Dead func(context.Context, actor.PackID) (bool, error)
	// Superseded reports whether an object that an old disk has brought back must be erased. It may be nil.
	Superseded func(context.Context, store.Object) (bool, error)
	// Filled takes a server's mark of filling off, unless that has changed. It may be nil if no server has one.
	Filled func(context.Context, actor.StoreServer) error
	// Starts remembers which starts of the servers have been made up for. If it is nil, only marks of filling are watched.
	Starts Starts
	// Asked has this node look at once whether the servers are filled. It closes each channel when it has looked. It may be nil.
	Asked <-chan chan<- struct{}
	// NodesOn returns the live nodes of a machine, and Bookmarks keeps the scrubbers' places. Each may be nil.
	NodesOn   func(machine string) []string
	Bookmarks Bookmarks
	// Census is given this node's mirrors. If it is nil, this node asks no other.
	Census *Census
	Stats  *Stats // Stats may be nil.
	Log    *slog.Logger

	// The other fields have defaults, which Run gives.

	Link       *iopriority.Link // Link is shared with the node's wakes and saves, which go first.
	Every      time.Duration    // Every is the time between surveys of the servers.
	Grace      time.Duration    // Grace is how long a server may be down before its copies are made elsewhere.
	Rate       int              // Rate is how many bytes a second repairs may read and write.
	ScrubRate  int              // ScrubRate is how many bytes a second a scrubber may read. Those of other machines' servers share it.
	ScrubPause time.Duration    // ScrubPause is the shortest time between one scrub of everything and the next.
	// ObjectScrubPause is what that time grows to for objects, while all is sound. If only ScrubPause is set, it does not grow.
	ObjectScrubPause time.Duration
}

// Stats counts this node's work.
type Stats struct {
	Copied        atomic.Int64 // Copied counts the copies that were made.
	Damaged       atomic.Int64 // Damaged counts the damaged copies that were met.
	Unrepairable  atomic.Int64 // Unrepairable counts the times that a live pack had no good copy to repair from.
	Trimmed       atomic.Int64 // Trimmed counts the spare copies that were removed.
	DeadDeleted   atomic.Int64 // DeadDeleted counts the dead packs that were deleted.
	ScrubbedBytes atomic.Int64 // ScrubbedBytes counts the bytes that the scrubber has read.
	ReviewedRows  atomic.Int64 // ReviewedRows counts the rows of indexes that reviews have read.
	Vacuums       atomic.Int64 // Vacuums counts the times that a volume was seen to have been rewritten.
	Unsettled     atomic.Int64 // Unsettled is how many packs the last round of reviews left unrepaired. It can fall.
}

const (
	// minCost is how many bytes a pack counts for against a rate, however small it is.
	minCost = 128 << 10
	// A scrubber asks the registry about each pack. Against ScrubRate, a question counts for registryCost for each node that
	// scrubs, so that at the usual rate all of them together ask about 256 a second at most.
	registryCost = 16 << 10
	// deadTimeout bounds one call of Config.Dead.
	deadTimeout = 10 * time.Second
)

// Run does this node's share of repair until ctx ends.
func Run(ctx context.Context, cfg Config) {
	cfg.Every = cmp.Or(cfg.Every, 5*time.Second)
	cfg.Grace = cmp.Or(cfg.Grace, 30*time.Second)
	cfg.Rate = cmp.Or(cfg.Rate, 64<<20)
	cfg.ScrubRate = cmp.Or(cfg.ScrubRate, 4<<20)
	cfg.ObjectScrubPause = cmp.Or(cfg.ObjectScrubPause, cfg.ScrubPause, 10*time.Minute)
	cfg.ScrubPause = cmp.Or(cfg.ScrubPause, 30*time.Second)
	cfg.Link = cmp.Or(cfg.Link, new(iopriority.Link))
	cfg.Stats = cmp.Or(cfg.Stats, new(Stats))
	r := &repairer{Config: cfg, repairing: newPace(cfg.Rate), scrubbing: newPace(cfg.ScrubRate), asking: newPace(cfg.ScrubRate)}

	switch st := cfg.Store.(type) {
	case store.Scanner:
		for wait.Sleep(ctx, r.ScrubPause) == nil {
			r.sweep(ctx, st)
		}
	case *replica.Store:
		r.store = st
		r.view.Store(new(view))
		r.Census = cmp.Or(r.Census, &Census{Store: st})
		r.Census.repairer.Store(r)
		r.refreshView(ctx)
		var wg sync.WaitGroup
		wg.Go(func() { r.keepSurveying(ctx) })
		wg.Go(func() { r.keepReviewing(ctx) })
		wg.Go(func() { r.keepScrubbing(ctx) })
		wg.Go(func() { r.keepScrubbingObjects(ctx) })
		wg.Go(func() { r.keepVacuuming(ctx) })
		wg.Go(func() { r.keepRepairingReported(ctx) })
		wg.Go(func() { r.keepWatchingFills(ctx) })
		wg.Wait()
	}
}

// A repairer is the state that the loops of one Run share.
type repairer struct {
	Config
	store                *replica.Store
	view                 atomic.Pointer[view] // view is the result of the latest survey.
	repairing, scrubbing pace                 // These limit the rates of repairs and of the scrubber.
	asking               pace                 // asking limits the scrubbers' questions to the registry.
	mirrors              mirrors
	work                 [seaweed.Volumes + 1]volumeWork
	lastStatus           sync.Map // lastStatus has the last seaweed.Status that each server has given, by its address.
}

// A demand is what a transfer asks of the link.
type demand struct {
	class iopriority.Class
	// bytes is the pack's size, or zero if that is not known. A guess takes the link's whole window, though most packs are small.
	bytes int
}

// transfer calls a server to move a pack, when the link has room.
func (r *repairer) transfer(ctx context.Context, server *replica.Server, d demand, fn func(context.Context) error) error {
	return r.Link.Do(iopriority.With(ctx, d.class), cmp.Or(d.bytes, store.UsualPack), func() error { return server.Do(ctx, fn) })
}

// fetch reads a server's whole copy of a pack, and checks it. It returns the bytes even if they fail.
func (r *repairer) fetch(ctx context.Context, server *replica.Server, id actor.PackID, d demand) (data []byte, _ error) {
	err := r.transfer(ctx, server, d, func(ctx context.Context) (err error) {
		data, err = server.Get(ctx, id, 0, -1)
		return err
	})
	if err != nil {
		return data, err
	}
	found, err := r.Check(data)
	if err != nil {
		return data, store.Damaged(id, err)
	}
	if found != id {
		return data, store.Damaged(id, fmt.Errorf("the copy is of pack %s", found))
	}
	return data, nil
}

func (r *repairer) authentic(data []byte) bool { return r.Authentic == nil || r.Authentic(data) }

// mine reports whether an item of work falls to this node, as ownerOf would say. It stops at the first node that comes before this one.
func (r *repairer) mine(item uint64) bool {
	own := replica.Score(replica.Seed(r.Self), item)
	return !slices.ContainsFunc(r.Nodes(), func(node string) bool { return replica.Score(replica.Seed(node), item) > own })
}

// ownerOf returns the node to which an item of work falls, by rendezvous hashing. self counts among the nodes, unless it is empty.
func ownerOf(item uint64, self string, nodes []string) string {
	owner := self
	var highest uint64
	if self != "" {
		highest = replica.Score(replica.Seed(self), item)
	}
	for _, node := range nodes {
		if score := replica.Score(replica.Seed(node), item); score > highest {
			owner, highest = node, score
		}
	}
	return owner
}

// keepTending calls tend for each server that falls to this node, in a goroutine of its own, and again after that has returned.
func (r *repairer) keepTending(ctx context.Context, isMine func(*replica.Server) bool, tend func(ctx context.Context, server string)) {
	var (
		wg     sync.WaitGroup
		tended sync.Map
	)
	defer wg.Wait()
	for wait.Sleep(ctx, r.Every) == nil {
		for _, server := range r.store.Servers() {
			if _, busy := tended.Load(server.Name); !busy && isMine(server) {
				tended.Store(server.Name, true)
				wg.Go(func() {
					defer tended.Delete(server.Name)
					tend(ctx, server.Name)
				})
			}
		}
	}
}

// serverNamed returns nil if the server is no longer listed.
func (r *repairer) serverNamed(name string) *replica.Server {
	servers := r.store.Servers()
	if i := slices.IndexFunc(servers, func(s *replica.Server) bool { return s.Name == name }); i >= 0 {
		return servers[i]
	}
	return nil
}

// dead reports whether a pack will never be needed again. It is false when in doubt, because a needless copy does no
// harm. It is false of every object, because only an object's writer knows when that is dead.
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

// superseded asks Config.Superseded about a pack that holds an object.
func (r *repairer) superseded(ctx context.Context, id actor.PackID) (bool, error) {
	if !store.IsObject(id) || r.Superseded == nil {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, deadTimeout)
	defer cancel()
	return r.Superseded(ctx, store.ObjectIn(id))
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

// A pace limits work to a number of bytes a second.
type pace struct{ limiter *rate.Limiter }

func newPace(perSecond int) pace { return pace{rate.NewLimiter(rate.Limit(perSecond), 16<<20)} }

// spend waits until the rate allows so many bytes.
func (p pace) spend(ctx context.Context, bytes int) {
	// It fails only when ctx ends, and then so does the work.
	_ = p.limiter.WaitN(ctx, min(max(bytes, minCost), p.limiter.Burst()))
}
