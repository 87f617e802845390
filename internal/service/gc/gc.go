// Package gc is the garbage collector. It deletes the packs that no checkpoint will name again.
//
// Each step that makes garbage leaves a note in the registry, in the same transaction,
// so the work follows the garbage and not the number of actors. The nodes share the
// notes out. A dead pack is dead for good, so it does no harm if two nodes take one
// note, or if one stalls halfway. What the notes miss, the scrubber finds with a Detector.
//
// A pack is deleted only once the store's catalog has the step that made it dead. Otherwise a registry
// that is rebuilt from the catalog could have a head that names it. The store must then show
// that this registry is its present one (proof.go). Without that proof, the garbage is kept.
//
// A pack that a fork or a snapshot shares is dead only once its owner has let go of it, and every pin has too.
// An owner keeps the packs of its fallbacks as it does those of its head.
package gc

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// At most maxCollectors nodes collect, because each scan that finds garbage lists the catalog. It is a judgement.
	// At 600 wakes a second, each has about 40 notes a second.
	maxCollectors = 16

	// A scan reads notesPerPage notes in one call, and removes about notesPerWrite in one. It works on
	// notesAtOnce notes at a time, and deletes packsAtOnce packs of each at a time. These are judgements.
	notesPerPage  = 512
	notesPerWrite = 64
	notesAtOnce   = 16
	packsAtOnce   = 8
	// A scan that deletes anything costs a listing of the catalog and a rise of its mark, however little it deletes.
	// So one that has met only a few notes of ordinary commits is followed by restScans more pauses. See journal/small-cycles.md.
	restScans = 4
	// absentRun is how many packs in a row must be absent to end a search for
	// orphans. A save has several uploads in flight, so a crash leaves gaps.
	absentRun = 16

	// A note that fails waits twice as long each time, up to maxRetry.
	maxRetry = time.Minute
	// noteTimeout bounds one attempt at one note.
	noteTimeout = 5 * time.Minute
)

// Config describes one node's part in collection.
type Config struct {
	Registry *registry.Registry
	Store    store.Store
	Key      *checkpoint.Key
	Proof    *Proof
	// StandIn is nil, unless checkpoints have no manifests.
	StandIn StandIn
	// Self is this node's name, and Nodes returns those of the live nodes, sorted.
	Self  string
	Nodes func() []string
	Stats *Stats // Stats may be nil.
	Log   *slog.Logger

	// Every is the time between scans of the notes. Zero means a second.
	Every time.Duration
	// Linger is the time before the second search for orphans, which a stalled node may still be writing. Orphans are
	// the packs of a save that was never committed. It is also how long a template's builder may lack a lease. Zero means 30 s.
	Linger time.Duration

	// rare is set if Every is so long that the collector takes no further rests.
	rare bool
}

// StandIn lists the packs of the checkpoints that a stand-in for the sandboxes has saved, as in test/fleet.
type StandIn interface {
	Packs(actor.Root) []actor.PackID
}

// packsOf returns the packs that a checkpoint names. standIn may be nil.
func packsOf(ctx context.Context, standIn StandIn, st store.Store, key *checkpoint.Key, root actor.Root) ([]actor.PackID, error) {
	if standIn != nil {
		return standIn.Packs(root), nil
	}
	return checkpoint.Packs(ctx, st, key, root)
}

// Stats counts this node's work.
type Stats struct {
	Packs   atomic.Int64 // Packs counts the packs that it has deleted.
	Waiting atomic.Int64 // Waiting is the number of notes that the last scan left unfinished.
}

type collector struct {
	Config
	// waiting has the notes that have been tried. It may be forgotten: a note that is new to a node is done from its start.
	waiting map[string]*progress
	// stranded has the builds whose builders have no lease, and since when.
	stranded map[actor.UID]time.Time
	retired  retiredBuilds
	// replacedDue is when to look again for replaced templates that have no actor left.
	replacedDue time.Time
	// resting is how many more scans are left out.
	resting int
}

// progress is how far this node has come with one note.
type progress struct {
	due      time.Time     // due is when the next attempt may be made.
	retry    time.Duration // retry is the pause after the last failure.
	searched uint32        // searched is the pack number at which the first search for orphans ended, or 0 until it has.
}

// Run works until ctx ends.
func Run(ctx context.Context, cfg Config) {
	cfg.Every = cmp.Or(cfg.Every, time.Second)
	cfg.Linger = cmp.Or(cfg.Linger, 30*time.Second)
	cfg.Stats = cmp.Or(cfg.Stats, new(Stats))
	c := &collector{Config: cfg, retired: retiredBuilds{usedAfter: map[string]actor.ID{}}}
	for wait.Sleep(ctx, c.Every) == nil {
		nodes := collectorsAmong(c.Nodes())
		share := slices.Index(nodes, c.Self)
		if share < 0 {
			continue
		}
		var err error
		if c.resting > 0 {
			c.resting--
		} else {
			err = c.scan(ctx, share, len(nodes))
		}
		if share == 0 && err == nil {
			err = errors.Join(c.reapBuilds(ctx), c.freeRetiredBuilds(ctx), c.deleteReplacedTemplates(ctx))
		}
		if err != nil && ctx.Err() == nil {
			c.Log.Warn("cannot look for garbage", "error", err)
		}
	}
}

// collectorsAmong picks nodes from all over the sorted list, since neighbours there may share a machine or a rack.
func collectorsAmong(nodes []string) []string {
	collectors := make([]string, min(len(nodes), maxCollectors))
	for i := range collectors {
		collectors[i] = nodes[(2*i+1)*len(nodes)/(2*len(collectors))]
	}
	return collectors
}

// scan goes once through one share of the notes.
func (c *collector) scan(ctx context.Context, share, shares int) error {
	var work errgroup.Group
	work.SetLimit(notesAtOnce)
	var mu sync.Mutex
	left := map[string]*progress{}
	var done []registry.Note
	// remove takes the finished notes out of the registry, in one write, if there are at least so many.
	// If that fails, they are only done again.
	remove := func(least int) error {
		mu.Lock()
		if len(done) < least {
			mu.Unlock()
			return nil
		}
		notes := done
		done = nil
		mu.Unlock()
		return c.Registry.Garbage().Collected(ctx, notes...)
	}
	met, ordinary := 0, true
	for after, more := "", true; more; {
		var notes []registry.Note
		var err error
		if notes, more, err = c.Registry.Garbage().Notes(ctx, share, shares, after, notesPerPage); err != nil {
			return errors.Join(err, work.Wait())
		}
		for _, note := range notes {
			after = note.Key
			met++
			ordinary = ordinary && isOfACommit(note.Garbage)
			p := cmp.Or(c.waiting[note.Key], new(progress))
			work.Go(func() (err error) {
				finished := false
				if !time.Now().Before(p.due) {
					finished, err = c.attempt(ctx, note, p)
				}
				mu.Lock()
				if finished {
					done = append(done, note)
				} else {
					left[note.Key] = p
				}
				mu.Unlock()
				return errors.Join(err, remove(notesPerWrite))
			})
		}
	}
	if err := errors.Join(work.Wait(), remove(1)); err != nil && ctx.Err() == nil {
		c.Log.Warn("cannot delete some garbage, and will try again", "error", err)
	}
	c.waiting = left
	c.Stats.Waiting.Store(int64(len(left)))
	if ordinary && 0 < met && met < notesPerWrite && len(left) == 0 && !c.rare {
		c.resting = restScans
	}
	return nil
}

// isOfACommit reports whether a note has only the packs that a commit has dropped.
func isOfACommit(g actor.Garbage) bool {
	return g.Deleted.IsZero() && g.Orphans == actor.PackID{} && g.Unpin == actor.PackID{}
}

// attempt does what is due for a note, and reports whether that was the last of it.
func (c *collector) attempt(ctx context.Context, note registry.Note, p *progress) (done bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, noteTimeout)
	defer cancel()
	defer func() {
		if err != nil {
			p.retry = min(2*p.retry+c.Every, maxRetry)
			p.due = time.Now().Add(p.retry)
		}
		if errors.Is(err, registry.ErrInUse) || errors.Is(err, errColdPack) { // The note waits, and that is no failure.
			err = nil
		}
	}()
	if err := awaitFinal(ctx, c.Registry, c.Proof, note.Revision); err != nil {
		return false, err
	}
	if p.searched != 0 {
		// All else has been done. To look again for a manifest that has gone would ask every store server, and fail if one is down.
		_, err = c.deleteOrphans(ctx, note.Owner, note.Orphans, p.searched)
		return err == nil, err
	}
	if note.Unpin != (actor.PackID{}) {
		if err := c.Registry.Garbage().Unpin(ctx, note.Unpin); err != nil {
			return false, err
		}
	}
	err = c.deleteUnneeded(ctx, note.Garbage, note.Packs)
	if err == errNotYet {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	if err := c.deleteCheckpoints(ctx, note.Garbage); err != nil {
		return false, err
	}
	if note.Orphans == (actor.PackID{}) {
		return true, nil
	}
	end, err := c.deleteOrphans(ctx, note.Owner, note.Orphans, 0)
	if err != nil {
		return false, err
	}
	p.searched = end
	p.due = time.Now().Add(c.Linger)
	return false, nil
}

// delete deletes those of packs that are owner's, and reports whether any of them existed.
func (c *collector) delete(ctx context.Context, owner actor.UID, packs []actor.PackID) (bool, error) {
	var found atomic.Int64
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(packsAtOnce)
	for _, id := range packs {
		if id.Owner != owner {
			continue
		}
		work.Go(func() error {
			existed, err := c.Store.Delete(ctx, id)
			if existed {
				found.Add(1)
			}
			return err
		})
	}
	err := work.Wait()
	c.Stats.Packs.Add(found.Load())
	return found.Load() > 0, err
}

// deleteCheckpoints deletes the checkpoints of a deleted owner. The manifests' packs go last, since they are the only lists of the others.
func (c *collector) deleteCheckpoints(ctx context.Context, g actor.Garbage) error {
	var manifests, others []actor.PackID
	var unread error // A fallback in a bucket that is away must not keep the store from being freed.
	for _, root := range append([]actor.Root{g.Deleted}, g.DeletedFallbacks...) {
		if root.IsZero() || root.Pack.Owner != g.Owner {
			continue
		}
		packs, err := packsOf(ctx, c.StandIn, c.Store, c.Key, root)
		switch {
		case errors.Is(err, store.ErrNotFound):
			continue
		case errors.Is(err, actor.ErrDamaged):
			c.Log.Warn("a deleted checkpoint is damaged, so its packs are left for the scrubber", "error", err)
		case err != nil:
			unread = err
		}
		manifests = append(manifests, root.Pack)
		others = append(others, packs...)
	}
	others = slices.DeleteFunc(others, func(id actor.PackID) bool { return slices.Contains(manifests, id) })
	slices.SortFunc(others, actor.PackID.Compare)
	if err := cmp.Or(c.deleteUnneeded(ctx, g, slices.Compact(others)), unread); err != nil {
		return err
	}
	return c.deleteUnneeded(ctx, g, manifests)
}

// deleteOrphans deletes packs upward from next until absentRun in a row are absent, and returns the number
// at which it stopped. It goes at least to atLeast, because an earlier search has left all before that absent.
func (c *collector) deleteOrphans(ctx context.Context, owner actor.UID, next actor.PackID, atLeast uint32) (uint32, error) {
	for {
		run := make([]actor.PackID, absentRun)
		for i := range run {
			run[i] = next
			next.N++
		}
		found, err := c.delete(ctx, owner, run)
		finished := !found && next.N >= atLeast
		if err != nil || finished {
			return next.N, err
		}
	}
}

// reapBuilds gives up the templates whose builders are gone. It waits
// first, because a node whose lease ran out may take a new one and carry on.
func (c *collector) reapBuilds(ctx context.Context) error {
	builds, err := c.Registry.TemplateBuilds().Stranded(ctx)
	if err != nil {
		return err
	}
	stranded := map[actor.UID]time.Time{}
	for uid, by := range builds {
		stranded[uid] = cmp.Or(c.stranded[uid], time.Now())
		if time.Since(stranded[uid]) >= c.Linger {
			err = errors.Join(err, c.Registry.TemplateBuilds().Reap(ctx, uid, by))
		}
	}
	c.stranded = stranded
	return err
}

// deleteReplacedTemplates deletes, once in scansPerLook scans, the templates that have lost their names and their last actors.
func (c *collector) deleteReplacedTemplates(ctx context.Context) error {
	if time.Now().Before(c.replacedDue) {
		return nil
	}
	c.replacedDue = time.Now().Add(scansPerLook * c.Every)
	return c.Registry.Templates().DeleteUnusedReplaced(ctx)
}
