package cooling

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/cold"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A move announces its packs in the registry, writes them, and commits a head that names them. It never holds the actor.
// If the record has changed meanwhile the commit fails, and the announced packs are collected. policy/ownership/move.go says
// why that is safe. The packs that a fork or a snapshot has pinned stay where they are, since to copy them would free nothing.

// These are the steps of a move, as Config.Passed gets them.
const (
	stepBegun     = "move-begun"
	stepCopied    = "move-copied" // This one comes after each few megabytes of pages.
	stepWritten   = "move-written"
	stepCommitted = "move-committed"
)

// Steps lists the steps of a move.
var Steps = []string{stepBegun, stepCopied, stepWritten, stepCommitted}

// These are judgements.
const (
	// A node that is serving actors rests for busyRest times as long as it has worked on a move.
	busyRest = 7
	// maxRest bounds one such rest, since the work may have been only a long wait.
	maxRest = time.Second
	// checkEvery is how often a move looks whether its actor has woken.
	checkEvery = time.Second
	// A move is given up if it has copied nothing for stallTimeout.
	stallTimeout = 5 * time.Minute
)

// move brings one actor as near to the goal as it can come. The error is actor.ErrFenced if the actor has been used or deleted.
func (m *mover) move(ctx context.Context, rec actor.Record) error {
	ctx, cancel := wait.WithPatience(ctx, stallTimeout)
	defer cancel()
	err := m.checkUnchanged(ctx, rec)
	if err == nil && rec.Held() {
		rec, err = m.Close(ctx, rec)
	}
	if err != nil || !m.isDue(rec) || !ownership.MayMove(rec) {
		return fencedIfDeleted(err)
	}
	err = m.fencedIfChanged(ctx, rec, m.moveSleeper(ctx, rec))
	if errors.Is(err, actor.ErrDamaged) {
		if rec, shed := m.shedDamagedFallbacks(ctx, rec); shed {
			return m.move(ctx, rec)
		}
	}
	return err
}

// shedDamagedFallbacks gives up those fallbacks of a sound head that the store has lost, since no rewind to them can succeed.
// The bucket's word is not taken for a loss. The scrubber frees their packs.
func (m *mover) shedDamagedFallbacks(ctx context.Context, rec actor.Record) (_ actor.Record, shed bool) {
	verify := func(root actor.Root) error {
		defer wait.Progress(ctx)
		return checkpoint.VerifyOwn(ctx, cold.Doubting(m.Tiered), m.Key, root)
	}
	if verify(rec.Head.Root) != nil {
		return rec, false
	}
	had := rec.FallbackNumbers()
	rec.Fallbacks = slices.DeleteFunc(slices.Clone(rec.Fallbacks), func(f actor.Fallback) bool {
		return f.Root.Pack.Owner == rec.UID && errors.Is(verify(f.Root), actor.ErrDamaged)
	})
	if len(rec.Fallbacks) == len(had) {
		return rec, false
	}
	m.Log.Warn("giving up the damaged fallbacks of a sound actor", "actor", rec.ID, "had", had, "keeps", rec.FallbackNumbers())
	rec, _, err := m.Registry.Steps().Apply(ctx, ownership.Step{Record: rec})
	return rec, err == nil
}

func (m *mover) moveSleeper(ctx context.Context, rec actor.Record) error {
	rewrite, err := checkpoint.OpenRewrite(ctx, m.Store, m.Tiered, m.Key, rec.Head.Root, rec.FallbackRoots()...)
	if err != nil {
		return err
	}
	if rewrite.Tier, err = m.Registry.ColdPlace(ctx); err != nil {
		return err
	}
	own := rewrite.OwnPacks()
	free, err := m.Registry.Garbage().Unpinned(ctx, rec.UID, own)
	if err != nil {
		return err
	}
	rec.Cooled = rec.Cooling()
	if len(free) == len(own) { // Otherwise each pass looks again whether the pins have gone.
		rec.Cooled.Stage = m.goal
	}
	if !rewrite.Choose(free, m.goal) {
		if rec.Cooled.Stage == m.goal {
			_, _, err = m.Registry.Steps().Apply(ctx, ownership.Step{Record: rec})
		}
		return err
	}
	if _, err := m.Close(ctx, rec); err != nil { // A paused actor may still have a sandbox, which the new head would not match.
		return err
	}
	return m.runRewrite(ctx, rec, rewrite, m.goal)
}

// runRewrite takes the steps of a move, once the packs to empty have been chosen. to is actor.Uncooled if it is only to tidy the actor.
func (m *mover) runRewrite(ctx context.Context, rec actor.Record, rewrite *checkpoint.Rewrite, to actor.CoolingStage) error {
	first := ownership.FirstMoved(rec, actor.NewNonce(), to)
	move, err := m.Registry.Cooling().Begin(ctx, rec, registry.Move{First: first, By: m.Self})
	if err != nil {
		return err
	}
	if err := m.writeAndCommit(ctx, rec, move, rewrite, to); err != nil {
		return errors.Join(err, m.Registry.Cooling().GiveUp(ctx, move))
	}
	m.Stats.Live.Add(rewrite.Live())
	m.Stats.Moved.Add(1)
	m.Passed(stepCommitted)
	return nil
}

func (m *mover) writeAndCommit(
	ctx context.Context, rec actor.Record, move registry.Move, rewrite *checkpoint.Rewrite, to actor.CoolingStage,
) error {
	// A registry that is rebuilt then knows of the move, and has its packs collected. The catalog then has the head's commit too.
	if err := m.Registry.AwaitCatalog(ctx, move.Revision, true); err != nil {
		return err
	}
	m.Passed(stepBegun)
	rewrite.Pace = m.pacer(rec)
	done, err := rewrite.Run(ctx, move.First)
	if err != nil {
		return err
	}
	m.Passed(stepWritten)
	if to == actor.Uncooled && done.Freed <= 0 {
		return errNoGain
	}
	rec.Usage.Stored = done.Own
	rec.Usage.Cold = done.OwnCold
	rec.Fallbacks = slices.Clone(rec.Fallbacks)
	for i, bytes := range done.ColdUpTo {
		rec.Fallbacks[len(rec.Fallbacks)-1-i].Cold = bytes
	}
	rec.Cooled.NeedsTier = done.AllCold > 0
	return m.Registry.Cooling().Commit(ctx, move, ownership.Move(rec, done.Root, done.Dropped, done.Fallbacks...))
}

// pacer returns the checkpoint.Rewrite.Pace of one move, with which it gives way to wakes.
func (m *mover) pacer(rec actor.Record) func(context.Context) error {
	resumed := time.Now()
	checked := resumed
	return func(ctx context.Context) (err error) {
		m.Passed(stepCopied)
		wait.Progress(ctx)
		if m.Busy() {
			err = wait.Sleep(ctx, min(busyRest*time.Since(resumed), maxRest))
		}
		if time.Since(checked) >= checkEvery {
			checked = time.Now()
			err = cmp.Or(err, m.checkUnchanged(ctx, rec))
		}
		resumed = time.Now()
		return err
	}
}

// checkUnchanged returns actor.ErrFenced unless rec is still the actor's record.
func (m *mover) checkUnchanged(ctx context.Context, rec actor.Record) error {
	now, _, err := m.Registry.Actors().Get(ctx, rec.ID)
	if err == nil && now.Revision != rec.Revision {
		return actor.ErrFenced
	}
	return fencedIfDeleted(err)
}

// fencedIfChanged returns actor.ErrFenced in place of an error, unless rec is still the actor's record.
// The packs of an actor that has woken may have been collected, which is no failure.
func (m *mover) fencedIfChanged(ctx context.Context, rec actor.Record, err error) error {
	if err != nil && errors.Is(m.checkUnchanged(ctx, rec), actor.ErrFenced) {
		return actor.ErrFenced
	}
	return err
}

func fencedIfDeleted(err error) error {
	if actor.CodeOf(err) == actor.NotFound {
		return actor.ErrFenced
	}
	return err
}
