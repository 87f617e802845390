package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements.
const (
	// advanceEvery is how often a backup lets garbage go, and shows that it is alive.
	advanceEvery = time.Second
	notesPerPage = 1000
	// catalogWait bounds the wait for the catalog, which only a running node writes.
	catalogWait = 2 * time.Minute
)

// Source is a running cluster.
type Source struct {
	Registry *registry.Registry
	Store    store.ObjectStore
	// Packs reads any pack, wherever it is kept.
	Packs store.Store
	Keys  *trust.Keys
}

// Options are the ways in which backups differ.
type Options struct {
	// Reread also reads the packs that the destination has already, and replaces any that are damaged.
	Reread bool
	// Rate is the most bytes that are copied in a second. Zero is no limit.
	Rate int64
}

// Create adds a backup to a destination, which may be empty.
//
// It has the actors that are at work saved, has the collector keep all garbage, and only then reads the registry from the catalog.
// So every pack that those keys name is there to be copied, however long that takes.
func Create(ctx context.Context, from Source, to store.Scanner, o Options, p *Progress) (s Summary, err error) {
	ctx, cancel := context.WithCancelCause(iopriority.With(ctx, iopriority.Background))
	defer cancel(nil)
	defer func() {
		if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
	}()
	s.Began = time.Now().UTC().Truncate(time.Second)
	d, err := prepare(ctx, from, to)
	if err != nil {
		return s, err
	}
	endTurn, err := d.takeTurn(ctx, toCreate, cancel)
	if err != nil {
		return s, err
	}
	defer endTurn()
	c := from.copierTo(d, p)
	c.reread = o.Reread
	if o.Rate > 0 {
		limiter := rate.NewLimiter(rate.Limit(o.Rate), pack.Size)
		c.pace = func(ctx context.Context, bytes int) error { return limiter.WaitN(ctx, min(bytes, pack.Size)) }
	}
	if c.has, err = stockOf(ctx, to); err != nil {
		return s, err
	}
	objects, err := to.Objects(ctx) // A flaw is put before its pack, so it is listed after.
	if err != nil {
		return s, err
	}
	c.doubt(ofKinds(objects, kindFlaw)...)
	if s.Unsaved, err = saveHeld(ctx, from, p); err != nil {
		return s, err
	}

	guard, err := from.Registry.Garbage().GuardBackup(ctx)
	if err != nil {
		return s, err
	}
	defer tidy(ctx, guard.End)
	var copied atomic.Int64 // The backup has all that it needs of what was garbage at this revision.
	defer repeat(ctx, cancel, func(ctx context.Context) error { return guard.Advance(ctx, copied.Load()) })()
	if err := d.putKeys(ctx, from, &s); err != nil {
		return s, fmt.Errorf("copy the registry: %w", err)
	}
	var all []registry.Named
	if all, s.Contents, err = d.checkpoints(ctx, s); err != nil {
		return s, err
	}
	if err := c.copyGuarded(ctx, from, &copied, all); err != nil {
		return s, err
	}
	if err := c.completeBuilds(ctx, from.Store, d, all); err != nil {
		return s, err
	}
	s.LeftOut = c.takeDamagedFallbacks(all)
	return d.finish(ctx, s, c)
}

func (from Source) copierTo(d Destination, p *Progress) *copier {
	c := newCopier(&coldOrMissing{Store: from.Packs}, d.Store, d.Key, p)
	c.noteFlaw = d.noteFlaw
	return c
}

// tidy makes a last call, even if ctx has ended. What it fails to remove runs out by itself.
func tidy(ctx context.Context, remove func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
	defer cancel()
	_ = remove(ctx)
}

// prepare sees that a destination is this cluster's, and that the cluster's present secret opens it, and no earlier one.
// Only a drill leaves that to the others whose destination it is.
func prepare(ctx context.Context, from Source, to store.Scanner) (d Destination, err error) {
	d.Store = spared{to}
	if d.Key, err = datakey.Load(ctx, from.Store, from.Keys); err != nil {
		return d, err
	}
	own, err := datakey.Wrappings(ctx, from.Store, from.Keys, d.Key)
	if err != nil {
		return d, err
	}
	objects, err := listDestination(ctx, d.Store)
	if err != nil {
		return d, err
	}
	wrapping := own[len(own)-1]
	earlier := slices.DeleteFunc(ofKinds(objects, store.KindKey), func(o store.Object) bool { return o == wrapping })
	if slices.ContainsFunc(earlier, func(o store.Object) bool { return o.DataKeyID() != wrapping.DataKeyID() }) {
		return d, errors.New("it holds the backups of another cluster: give each cluster a folder or a prefix of its own")
	}
	restored, err := from.Registry.Restored(ctx)
	if err != nil {
		return d, err
	}
	if restored.Held && len(earlier) > 0 && !d.hasOnlyLine(ctx, restored.Name) {
		if _, err := datakey.LoadEarlier(ctx, d.Store, from.Keys); err != nil {
			return d, fmt.Errorf("a restored cluster that is not released cannot change which secret opens others' backups, "+
				"so give it a folder or a prefix of its own: %w", err)
		}
		return d, store.MarkFormat(ctx, to)
	}
	if err := errors.Join(store.MarkFormat(ctx, to), d.keepTwice(ctx, from.Store, wrapping.ID())); err != nil {
		return d, err
	}
	return d, d.delete(ctx, packsHolding(earlier))
}

// hasOnlyLine reports whether a destination is known to have backups of one Line, and of no other.
func (d Destination) hasOnlyLine(ctx context.Context, line string) bool {
	all, err := d.List(ctx)
	return err == nil && len(all) > 0 && !slices.ContainsFunc(all, func(s Summary) bool { return s.Line() != line })
}

// stockOf lists the packs and objects that a folder or a bucket has. Each is false.
func stockOf(ctx context.Context, st store.Scanner) (map[actor.PackID]bool, error) {
	has := map[actor.PackID]bool{}
	objects, err := st.Objects(ctx)
	for _, o := range objects {
		has[o.ID()] = false
	}
	return has, errors.Join(err, st.Scan(ctx, func(id actor.PackID) error {
		has[id] = false
		return nil
	}))
}

// putKeys copies the registry, as it is at one revision during the call, and names the backup.
func (d Destination) putKeys(ctx context.Context, from Source, s *Summary) error {
	waiting, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	if err := from.Registry.AwaitCatalog(waiting, 0, true); err != nil {
		return fmt.Errorf("%w: a backup needs a running node, and a store that takes writes", err)
	}
	restored, err := from.Registry.Restored(waiting)
	if err != nil {
		return err
	}
	s.Restore = restored.Name
	s.Held = restored.Held
	const tries = 5 // A try fails if the catalog gets a new snapshot meanwhile.
	for try := 1; ; try++ {
		number, err := d.takeNumber(ctx, s.Began)
		if err != nil {
			return err
		}
		found, err := catalog.Catalog{Store: from.Store, Key: d.Key}.ReadVerified(ctx, from.Registry)
		if found == nil {
			return cmp.Or(err, catalog.ErrNone)
		}
		if err := d.markFormat(ctx, from.Registry); err != nil {
			return err
		}
		s.Name = nameOf(number)
		s.Cluster = found.Cluster
		s.Generation, s.Revision = found.Generation, found.Revision
		if s.Pages, err = d.catalog().PutPages(ctx, number<<pageBits, found.Each); !errors.Is(err, store.ErrNotFound) || try == tries {
			return err
		}
	}
}

// markFormat records the cluster's format again, since an upgrade may have been finished after the backup began.
func (d Destination) markFormat(ctx context.Context, reg *registry.Registry) error {
	if err := reg.CheckFormat(ctx); err != nil {
		return err
	}
	return store.MarkFormat(ctx, d.Store)
}

// A bid's number is that of a backup, followed by bidBits random ones.
const bidBits = 26

// takeNumber returns a number for a new backup, which no other has. It puts a bid and then looks for others, so of two
// backups that want one number, at least one sees the other. A prune deletes the bids.
func (d Destination) takeNumber(ctx context.Context, began time.Time) (uint64, error) {
	var own store.Object
	for {
		objects, err := d.Store.Objects(ctx)
		if err != nil {
			return 0, err
		}
		free := uint64(began.Unix())
		for _, o := range ofKinds(objects, store.KindPart) {
			free = max(free, o.Number>>pageBits+1)
		}
		contested := false
		for _, o := range ofKinds(objects, kindBid) {
			free = max(free, o.Number>>bidBits+1)
			contested = contested || o != own && o.Number>>bidBits == own.Number>>bidBits
		}
		if own.Kind != 0 && !contested {
			return own.Number >> bidBits, nil
		}
		if contested {
			free += rand.Uint64N(3) // Otherwise two that keep in step would meet again.
		}
		own = store.Object{Kind: kindBid, Number: free<<bidBits | rand.Uint64N(1<<bidBits)}
		if err := d.put(ctx, own, nil); err != nil {
			return 0, err
		}
	}
}

// copyGuarded copies every checkpoint and sandbox build. Those of owners that have made garbage go first, so that it need not be kept long.
func (c *copier) copyGuarded(ctx context.Context, from Source, copied *atomic.Int64, all []registry.Named) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	waiting := map[actor.UID][]*registry.Named{}
	for i, n := range all {
		waiting[n.Owner] = append(waiting[n.Owner], &all[i])
	}
	defer repeat(ctx, cancel, func(ctx context.Context) error { return c.copyAheadOfCollector(ctx, from.Registry, waiting, copied) })()
	err := errors.Join(c.copyBuilds(ctx, from.Store), c.copyAll(ctx, all))
	return cmp.Or(context.Cause(ctx), err)
}

// repeat calls step once in advanceEvery until stop is called, and passes its errors to fail.
func repeat(ctx context.Context, fail context.CancelCauseFunc, step func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var stepping sync.WaitGroup
	stepping.Go(func() {
		for wait.Sleep(ctx, advanceEvery) == nil {
			if err := step(ctx); err != nil && ctx.Err() == nil {
				fail(err)
			}
		}
	})
	return func() {
		cancel()
		stepping.Wait()
	}
}

// copyAheadOfCollector copies the waiting checkpoints whose owners have garbage, and then sets copied to a revision for the guard.
func (c *copier) copyAheadOfCollector(ctx context.Context, reg *registry.Registry, waiting map[actor.UID][]*registry.Named,
	copied *atomic.Int64) error {
	state, err := reg.Catalog().State(ctx)
	var urgent []registry.Named
	for after, more := "", true; more && err == nil; {
		var notes []registry.Note
		notes, more, err = reg.Garbage().Notes(ctx, 0, 1, after, notesPerPage)
		for _, note := range notes {
			after = note.Key
			for _, n := range waiting[note.Owner] {
				urgent = append(urgent, *n)
			}
			delete(waiting, note.Owner)
		}
	}
	if err == nil {
		err = inParallel(ctx, urgent, checkpointsAtOnce, c.copyCheckpoint)
	}
	if err == nil {
		copied.Store(state.Revision)
	}
	return err
}

// finish sees that the destination lists every pack that the backup needs, and puts the summary.
func (d Destination) finish(ctx context.Context, s Summary, c *copier) (Summary, error) {
	if err := d.spareVictims(ctx, c.has); err != nil {
		return s, fmt.Errorf("keep packs from a prune that has not ended: %w", err)
	}
	listed, err := stockOf(ctx, d.Store)
	if err != nil {
		return s, err
	}
	for id, needed := range c.has {
		if !needed {
			continue
		}
		if _, there := listed[id]; !there {
			return s, fmt.Errorf("pack %s has gone from the destination meanwhile: run the backup again", id)
		}
		s.Packs++
	}
	s.Added = c.progress.Bytes.Load()
	s.Damaged = c.takeDamage()
	s.Ended = time.Now().UTC().Truncate(time.Second)
	return s, d.putSummary(ctx, s)
}
