// Package cooling finds the actors that have slept for long, and makes them cheap to keep. It moves their live pages to
// the cold tier, or compacts them in the store if there is no bucket. docs/cold-tier.md says what an operator sees of that.
// It also tidies sleepers that are not yet cold, if their packs have many dead bytes: see tidy.go.
//
// No index of last use exists, since every commit would have to keep it. Instead the nodes read all the records once in
// a while. They share one cursor: a node advances it past a few cold actors, and then moves those, one at a time.
// So a pass reads each record about once however many nodes there are, and an idle node takes more of the work than a busy one.
// An actor that is missed, as when its node dies, is met again in the next pass. move.go has the steps of one move.
package cooling

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/cold"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements.
const (
	// The rest between two passes is one part in restShare of Config.After.
	restShare = 8
	// A node looks at the cursor at least once in about maxLookEvery.
	maxLookEvery = 10 * time.Minute
	// A node reads recordsPerPage records at a time, takes on at most actorsPerTurn of them, and then waits for turnPause.
	recordsPerPage = 128
	actorsPerTurn  = 16
	turnPause      = 100 * time.Millisecond
	// reachTimeout bounds a look at the bucket.
	reachTimeout = time.Minute
)

// Config describes one node's part in the work.
type Config struct {
	Registry *registry.Registry
	Store    store.Store
	// Tiered has the packs of both tiers. If it has a URL, actors move to that bucket.
	Tiered *cold.Store
	Key    *checkpoint.Key
	// After is how long an actor must have slept. With zero, none is moved.
	After time.Duration
	Self  actor.Holder
	// Alive reports whether a node seems to have its lease. A wrong answer only wastes work.
	Alive func(actor.Holder) bool
	// Close has a sleeper's node let go of it, and returns the record as it is afterwards.
	Close func(context.Context, actor.Record) (actor.Record, error)
	// Busy reports whether this node is serving actors.
	Busy func() bool
	// Calm reports whether most of this node's workers are free.
	Calm func() bool
	// Warm reports whether an actor's last node may still have its sandbox, or some of its packs.
	Warm func(context.Context, actor.Record) bool
	// Passed is called after each step of a move, with one of Steps.
	Passed func(step string)
	Stats  *Stats
	Log    *slog.Logger
}

// Stats counts this node's work.
type Stats struct {
	Moved   atomic.Int64 // Moved counts the actors that it has moved to the bucket, compacted or tidied.
	Live    atomic.Int64 // Live counts the live bytes that those actors had in packs of their own.
	Failed  atomic.Int64 // Failed counts the moves that have failed, other than by a wake or a deletion.
	Stalled atomic.Int64 // Stalled is 1 if its last look at the bucket failed, and otherwise 0.
	Shared  atomic.Int64 // Shared is 1 if it has last found that it may not delete from the bucket, and otherwise 0.
}

type mover struct {
	Config
	goal     actor.CoolingStage
	started  time.Time
	prepared bool        // prepared is set once the registry has this node's URL of the bucket.
	claimed  atomic.Bool // claimed is set once the bucket has had this node's claim.
}

func newMover(cfg Config) *mover {
	m := &mover{Config: cfg, goal: actor.Compacted, started: time.Now()}
	if cfg.Tiered.URL != "" {
		m.goal = actor.InBucket
	}
	return m
}

// Run works until ctx ends.
func Run(ctx context.Context, cfg Config) {
	m := newMover(cfg)
	if m.goal == actor.InBucket {
		m.mayWrite(ctx) // An operator hears of a wrong bucket at once.
		var enrolling sync.WaitGroup
		defer enrolling.Wait()
		enrolling.Go(func() { m.keepEnrolled(ctx) })
	}
	lookEvery := maxLookEvery
	if cfg.After > 0 {
		lookEvery = min(max(cfg.After/restShare, turnPause), maxLookEvery)
	}
	for wait.Sleep(ctx, lookEvery+rand.N(lookEvery)) == nil {
		if err := m.look(ctx); err != nil && ctx.Err() == nil {
			m.Log.Warn("cannot look for cold actors", "error", err)
		}
	}
}

// look takes turns in the pass that is due or under way, until that ends or another node is quicker.
func (m *mover) look(ctx context.Context) error {
	if err := m.giveUpStranded(ctx); err != nil || !m.mayWrite(ctx) || m.After == 0 {
		return err
	}
	for more := true; more && wait.Sleep(ctx, turnPause) == nil; {
		var due []actor.Record
		var err error
		if due, more, err = m.takeTurn(ctx); err != nil {
			return err
		}
		for _, rec := range due {
			work := m.tidy
			if m.isDue(rec) {
				work = m.move
			}
			err := work(ctx, rec)
			if err == nil || ctx.Err() != nil || errors.Is(err, actor.ErrFenced) {
				continue
			}
			m.Stats.Failed.Add(1)
			m.Log.Warn("cannot move a cold actor, which stays as it is until the next pass", "actor", rec.ID, "error", err)
			if !m.mayWrite(ctx) {
				return nil
			}
		}
	}
	return nil
}

// takeTurn advances the cursor, and returns the actors to move or tidy that it has passed.
// more is set if the node should take another turn.
func (m *mover) takeTurn(ctx context.Context) (due []actor.Record, more bool, err error) {
	cursor, err := m.Registry.Cooling().Cursor(ctx)
	// Clocks differ, and one that was far ahead must not put off the next pass.
	if err != nil || cursor.After == "" && time.Since(cursor.Ended).Abs() < m.After/restShare {
		return nil, false, err
	}
	page, more, err := m.Registry.Actors().List(ctx, cursor.After, recordsPerPage)
	if err != nil {
		return nil, false, err
	}
	for _, rec := range page {
		if len(due) == actorsPerTurn {
			more = true
			break
		}
		cursor.After = rec.ID
		if m.isDue(rec) || m.mayTidy(rec) {
			due = append(due, rec)
		}
	}
	if !more {
		cursor.After = ""
		cursor.Ended = time.Now()
	}
	if ours, err := m.Registry.Cooling().Advance(ctx, cursor); !ours {
		return nil, false, err
	}
	return due, more, nil
}

// isDue reports whether an actor has packs of its own, has slept for long enough, and has yet to reach the goal.
func (m *mover) isDue(rec actor.Record) bool {
	return m.hasSlept(rec, m.After) && rec.Head.Root.Pack.Owner == rec.UID && rec.Cooling().Stage < m.goal
}

// hasSlept reports whether an actor has been at rest for so long.
// One that was last saved by a release that kept no dates counts as having slept since this node started.
func (m *mover) hasSlept(rec actor.Record, length time.Duration) bool {
	lastUse := time.Unix(cmp.Or(rec.Usage.LastUse, m.started.Unix())+1, 0) // The record's time is rounded down.
	return !rec.Unsaved && rec.Hold.IsZero() && time.Since(lastUse) >= length
}

// mayWrite reports whether the bucket is there or, if the node has none, whether the store has room for a second copy of an actor.
func (m *mover) mayWrite(ctx context.Context) bool {
	if m.goal == actor.Compacted {
		return m.storeHasRoom()
	}
	err := m.reachBucket(ctx)
	if err == nil {
		m.Stats.Stalled.Store(0)
	} else if ctx.Err() == nil && m.Stats.Stalled.Swap(1) == 0 {
		m.Log.Warn("the cold tier's bucket cannot be used, so no actor moves there, and those that are there cannot wake", "error", err)
	}
	return err == nil
}

func (m *mover) storeHasRoom() bool {
	nearlyFull := false
	if bounded, ok := m.Store.(store.Bounded); ok {
		_, nearlyFull = bounded.NearlyFull()
	}
	return !nearlyFull
}

func (m *mover) reachBucket(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	if !m.prepared {
		if err := m.prepareBucket(ctx); err != nil {
			return err
		}
		m.prepared = true
	}
	if err := m.Tiered.Reach(ctx); err != nil {
		return err
	}
	return m.claim(ctx)
}

// prepareBucket makes the cluster's folder, if no node has. It tells the registry of a new URL only if the folder is there too.
func (m *mover) prepareBucket(ctx context.Context) error {
	place, err := m.Registry.Cooling().AgreeOnPlace(ctx)
	if err != nil || place.URL == m.Tiered.URL {
		return err
	}
	if err := cold.Prepare(ctx, m.Tiered.URL, place); err != nil {
		return err
	}
	place.URL = m.Tiered.URL
	return m.Registry.Cooling().SetPlace(ctx, place)
}

// giveUpStranded gives up the moves of nodes that are gone, and any that this node has left behind.
//
// Preconditions: this node has no move in progress.
func (m *mover) giveUpStranded(ctx context.Context) error {
	moves, err := m.Registry.Cooling().Moves(ctx)
	for _, move := range moves {
		if move.By == m.Self || !m.Alive(move.By) {
			err = errors.Join(err, m.Registry.Cooling().GiveUp(ctx, move))
		}
	}
	return err
}
