// Package storecheck does the work of `torpor store check`. It proves that every template and each actor's
// newest checkpoint (its head) can be read, and counts the good copies of their packs.
package storecheck

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

const (
	// These limits on parallel reads are judgements. packsAtOnce applies to each actor.
	actorsAtOnce = 8
	packsAtOnce  = 4
	// maxHeadMoves bounds how often an actor is checked again because it has a newer head.
	maxHeadMoves = 20
)

// Finding is the state of one template or actor.
type Finding struct {
	Kind       string      `json:"kind"` // Kind is "template" or "actor". The command adds "catalog", "key" and "build".
	Name       string      `json:"name"`
	Checkpoint actor.Epoch `json:"checkpoint,omitempty"`
	Packs      int         `json:"packs"`
	Copies     int         `json:"copies"`            // Copies counts the good copies of the pack that has fewest.
	Problem    string      `json:"problem,omitempty"` // Problem is empty if all is well.
	Build      string      `json:"-"`                 // Build is the sandbox build without which its memory is lost, if there is one.
}

type checker struct {
	registry *registry.Registry
	store    store.Counter
	key      *checkpoint.Key
	want     int // want is how many good copies each pack should have.
	// templates has the finding for each template. It is only read once the checks of actors have begun, so it needs no lock.
	templates map[actor.UID]checkedTemplate
	// inNode is set in a node, which has little RAM to spare. It checks one actor at a time, and adds to templates as it goes.
	inNode bool

	// inherited has the counts of the packs that a checkpoint has of another owner, which all the forks of one source share.
	inherited sharedCounts
}

func newChecker(reg *registry.Registry, st store.Counter, key *checkpoint.Key, want int) *checker {
	return &checker{registry: reg, store: st, key: key, want: want, templates: map[actor.UID]checkedTemplate{}}
}

type checkedTemplate struct {
	Finding
	progress
}

// progress is what has been learnt of the packs of one template, or of one actor's heads.
type progress struct {
	owner    actor.UID             // owner is that template or actor.
	copies   map[actor.PackID]int  // copies has the latest count of each pack.
	verified map[actor.PackID]bool // verified has the packs whose pages have been read through an index.
}

func newProgress(owner actor.UID) progress {
	return progress{owner: owner, copies: map[actor.PackID]int{}, verified: map[actor.PackID]bool{}}
}

// checkAll calls report, one at a time, for each template and each actor. Fewer than
// c.want copies is a problem. An actor that has no checkpoint is as good as its template.
func (c *checker) checkAll(ctx context.Context, report func(Finding)) error {
	if err := c.checkTemplates(ctx, report); err != nil {
		return err
	}
	return c.checkActors(ctx, "", "", report)
}

func (c *checker) checkTemplates(ctx context.Context, report func(Finding)) error {
	templates, err := c.registry.Templates().List(ctx)
	if err != nil {
		return err
	}
	for _, t := range templates {
		done := newProgress(t.UID)
		f, _ := c.checkTemplate(ctx, Finding{Kind: "template", Name: t.Name}, t, done)
		if f.Problem != "" {
			now, err := c.registry.Garbage().Owner(ctx, t.UID)
			if err != nil {
				return err
			}
			if now.Template == nil {
				continue // The template was deleted during the check.
			}
		}
		if t.HoldsAnActor() {
			f.Build = t.Build
		}
		c.templates[t.UID] = checkedTemplate{f, done}
		report(f)
	}
	return nil
}

// checkActors checks the actors that eachActor finds.
func (c *checker) checkActors(ctx context.Context, after, last actor.ID, report func(Finding)) error {
	var mu sync.Mutex // mu is held while report runs.
	work, ctx := errgroup.WithContext(ctx)
	atOnce := actorsAtOnce
	if c.inNode {
		atOnce = 1
	}
	work.SetLimit(atOnce + 1) // One more goroutine lists the actors.
	checkOne := func(rec actor.Record) error {
		if c.inNode {
			if err := c.learnTemplateOf(ctx, rec); err != nil {
				return err
			}
		}
		f, exists, err := c.checkActor(ctx, rec)
		if exists && err == nil {
			mu.Lock()
			defer mu.Unlock()
			report(f)
		}
		return err
	}
	work.Go(func() error {
		return eachActor(ctx, c.registry, after, last, func(rec actor.Record) { work.Go(func() error { return checkOne(rec) }) })
	})
	return work.Wait()
}

// eachActor calls fn for each actor whose id follows after, up to last. If last is empty, it goes on to the end.
func eachActor(ctx context.Context, reg *registry.Registry, after, last actor.ID, fn func(actor.Record)) error {
	for {
		recs, more, err := reg.Actors().List(ctx, after, 1000)
		for _, rec := range recs {
			if last != "" && rec.ID > last {
				return nil
			}
			after = rec.ID
			fn(rec)
		}
		if err != nil || !more {
			return err
		}
	}
}

// checkActor checks one actor's head and fallbacks. The collector deletes the packs that only older ones used. So it believes a problem
// only if those have not changed meanwhile, or if a pack lacks copies twice in a row. exists is false if the actor has been deleted.
func (c *checker) checkActor(ctx context.Context, rec actor.Record) (f Finding, exists bool, err error) {
	done := newProgress(rec.UID)
	var short []actor.PackID
	for range maxHeadMoves {
		f = Finding{Kind: "actor", Name: string(rec.ID), Checkpoint: rec.Head.Epoch, Build: rec.Head.Build}
		root := rec.Head.Root
		if root.IsZero() {
			t, err := c.registry.Templates().Of(ctx, rec)
			if actor.CodeOf(err) == actor.NotFound {
				return f, false, nil
			}
			if err != nil {
				return f, true, err
			}
			if known, ok := c.templates[t.UID]; ok {
				f.Packs = known.Packs
				f.Copies = known.Copies
				f.Problem = known.Problem
				return f, true, nil
			}
			root = t.Root
		}
		shortBefore := short
		if c.needsNoServer(root.Pack) && (root.Pack.Owner != rec.UID || rec.Cooling().Stage == actor.InBucket) {
			f, short = c.checkInherited(ctx, f, rec, done)
		} else if f, short = c.check(ctx, f, root, done); f.Problem == "" {
			f, short = c.checkFallbacks(ctx, f, rec, done)
		}
		if f.Problem == "" {
			return f, true, nil
		}
		now, err := c.registry.Garbage().Owner(ctx, rec.UID)
		if err != nil || now.Actor == nil || slices.Equal(now.Actor.Roots(), rec.Roots()) {
			return f, now.Actor != nil, err
		}
		if i := slices.IndexFunc(short, func(id actor.PackID) bool { return slices.Contains(shortBefore, id) }); i >= 0 {
			// The rest of the finding may be the collector's doing. This pack was in use at its first count, since a later head has it.
			f.Copies = done.copies[short[i]]
			f.Problem = fmt.Sprintf("pack %s has %d of %d good copies", short[i], f.Copies, c.want)
			return f, true, nil
		}
		rec = *now.Actor
	}
	f.Problem = "its head moves too fast to be checked: pause it, and check again"
	return f, true, nil
}

// checkFallbacks adds the first problem of an actor's fallbacks to the finding of its sound head. Its results are those of check.
func (c *checker) checkFallbacks(ctx context.Context, f Finding, rec actor.Record, done progress) (Finding, []actor.PackID) {
	for _, fallback := range rec.Fallbacks {
		found, short := c.check(ctx, Finding{}, fallback.Root, done)
		f.Copies = min(f.Copies, found.Copies)
		if found.Problem != "" {
			f.Problem = fmt.Sprintf("is sound, but not its fallback, checkpoint %d: %s", fallback.Epoch, found.Problem)
			return f, short
		}
	}
	return f, nil
}

// check reads the checkpoint at root, and fills in f. It also returns the packs that it knows to lack copies.
// It adds to done, and does not repeat the work that has passed there, nor any count that a template's own check has made.
func (c *checker) check(ctx context.Context, f Finding, root actor.Root, done progress) (_ Finding, short []actor.PackID) {
	packs, err := checkpoint.Packs(ctx, c.store, c.key, root)
	if err != nil {
		f.Problem = err.Error()
		return f, nil
	}
	if slices.ContainsFunc(packs, c.needsNoServer) {
		root = actor.Root{} // Its index may be in the bucket.
	}
	return c.checkPacks(ctx, f, root, packs, done)
}

// checkPacks is check for packs that have been listed. If root is zero, it only counts their good copies.
func (c *checker) checkPacks(ctx context.Context, f Finding, root actor.Root, packs []actor.PackID,
	done progress) (_ Finding, short []actor.PackID) {
	copies := make([]int, len(packs))
	errs := make([]error, len(packs))
	var work errgroup.Group
	work.SetLimit(packsAtOnce)
	// The newest packs are counted first, since they are the soonest to be deleted.
	for i, id := range slices.Backward(packs) {
		if n, counted := c.templates[id.Owner].copies[id]; counted {
			copies[i] = n
			continue
		}
		copies[i] = done.copies[id]
		if copies[i] < c.want {
			work.Go(func() error {
				count := func() (int, error) { return c.goodCopies(ctx, id) }
				if id.Owner == done.owner {
					copies[i], errs[i] = count()
				} else {
					copies[i], errs[i] = c.inherited.count(id, c.want, count)
				}
				return errs[i]
			})
		}
	}
	countErr := work.Wait()

	var worst actor.PackID
	f.Packs = len(packs)
	f.Copies = math.MaxInt
	for i, id := range packs {
		if copies[i] < f.Copies {
			f.Copies = copies[i]
			worst = id
		}
		if errs[i] != nil {
			continue
		}
		done.copies[id] = copies[i]
		if copies[i] < c.want {
			short = append(short, id)
		}
	}
	if len(packs) == 0 {
		f.Copies = c.want
	}
	isVerified := func(id actor.PackID) bool {
		return done.verified[id] || c.templates[id.Owner].verified[id] || c.leavesOut(id)
	}
	sound, err := checkpoint.VerifyRest(ctx, c.store, c.key, root, isVerified)
	for _, id := range sound {
		done.verified[id] = true
	}
	switch {
	case err != nil:
		f.Problem = "cannot be read: " + err.Error()
	case countErr != nil:
		f.Problem = countErr.Error()
	case f.Copies < c.want:
		f.Problem = fmt.Sprintf("can be read, but pack %s has %d of %d good copies", worst, f.Copies, c.want)
	}
	return f, short
}

// goodCopies counts the good copies of a pack. If any is authentic, only those count. The oldest packs have no tag to show that,
// but their names have no nonce either.
func (c *checker) goodCopies(ctx context.Context, id actor.PackID) (int, error) {
	var untagged atomic.Int32
	authentic, err := c.store.Copies(ctx, id, func(data []byte) error {
		if err := checkPack(id, data); err != nil || c.key.Authentic(data) {
			return err
		}
		untagged.Add(1)
		return errors.New("it has no valid tag")
	})
	if authentic == 0 && untagged.Load() > 0 && id.Nonce == 0 {
		return int(untagged.Load()), ctx.Err()
	}
	return authentic, err
}

// checkPack returns nil if data is an undamaged copy of the pack with this id.
func checkPack(id actor.PackID, data []byte) error {
	name, err := checkpoint.CheckPack(data)
	if err == nil && name != id {
		err = fmt.Errorf("it is a copy of %s", name)
	}
	return err
}
