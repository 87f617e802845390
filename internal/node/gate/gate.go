// Package gate holds an incarnation's output until it may leave the node. Output waits for up to four things, in this order:
//
//  1. The mark: the actor's record says that there is unsaved work, so a crash would count as a rollback (promise 1).
//  2. Syncs: a complete checkpoint has all that the guest had synced (promise 1).
//  3. The catalog: the store has the incarnation's latest step, so a rebuilt registry would know of it (promise 4).
//  4. The fence: the registry confirms, after the output was made, that this node still holds the actor (promise 3).
//
// PassTraffic and PassLog make all four waits. An answer follows a delivery, which has marked the record.
// So it calls AwaitSyncs for the bytes of a stream, and always Confirm, which makes the last two waits.
//
// Only the actor's goroutine can mark the record, or tell which checkpoint will have a sync. The gate asks it through Questions.
package gate

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// Registry is the part of node.Registry that the gate calls.
type Registry interface {
	AwaitRecorded(ctx context.Context, revision int64) error
	Confirm(ctx context.Context, rec actor.Record) error
}

// Guest says how far an incarnation's work is saved. Any goroutine may call it.
type Guest interface {
	// ChangesAreCut reports whether the latest cut is known to have all the guest's changes to files, and all its output.
	ChangesAreCut() bool
	// HasUnsavedSync reports whether the guest may have synced files since the cut of the latest checkpoint that a client may hear of.
	HasUnsavedSync() bool
	// AwaitCheckpointOf returns once the checkpoint that some output needs is complete, or ctx has ended. It then forgets the output.
	AwaitCheckpointOf(ctx context.Context, held *HeldOutput) error
}

// Config describes one incarnation.
type Config struct {
	Registry Registry
	Guest    Guest
	// Activated is the record that began the incarnation.
	Activated actor.Record
	// Life ends, with the reason, as soon as anyone knows that the incarnation is over. The gate calls End if it finds a fence.
	Life context.Context
	End  context.CancelCauseFunc
}

// Questions has what the gate asks the actor's goroutine.
type Questions struct {
	// Traffic and Log ask for the mark, for outbound traffic and for a reader of the log.
	// The goroutine marks the record if that is needed, and closes the channel. If the mark fails, it must end the incarnation first.
	Traffic, Log chan chan struct{}
	// Syncs asks which checkpoint will have all that the guest has synced so far. See HeldOutput.Answer.
	Syncs chan *HeldOutput
}

// Gate is one incarnation's gate. It confirms nothing until Open.
type Gate struct {
	Questions Questions

	cfg  Config
	open chan struct{} // open is closed once the registry knows of the incarnation.

	// lossCounts is set while a crash would surely count as a rollback. Nobody need then ask for the mark.
	lossCounts atomic.Bool
	// latestStep is the revision of the activation, or of the latest delivery or hold.
	latestStep atomic.Int64
	// recordedStep is a value of latestStep that the catalog is known to have.
	recordedStep atomic.Int64
	// checkingFence is set while the question of CheckFence is open. foundFenced has its answer, if that was a fence.
	checkingFence atomic.Bool
	foundFenced   atomic.Pointer[error]
}

// New returns the gate of an incarnation that the registry does not yet know of.
func New(cfg Config) *Gate {
	return &Gate{
		Questions: Questions{Traffic: make(chan chan struct{}), Log: make(chan chan struct{}), Syncs: make(chan *HeldOutput)},
		cfg:       cfg,
		open:      make(chan struct{}),
	}
}

// Open says that the registry has accepted the incarnation, at a revision.
func (g *Gate) Open(revision int64) {
	g.NoteStep(revision)
	close(g.open)
}

// Opened is closed by Open.
func (g *Gate) Opened() <-chan struct{} { return g.open }

// PassTraffic returns nil once the outbound traffic that the guest has made so far may leave.
func (g *Gate) PassTraffic(ctx context.Context) error {
	err := g.awaitMark(ctx)
	if err == nil {
		err = g.AwaitSyncs(ctx, callPatience)
	}
	if err == nil {
		err = g.Confirm(ctx)
	}
	return err
}

// PassLog returns nil once all that the guest has printed so far may leave.
func (g *Gate) PassLog(ctx context.Context) error {
	if err := g.awaitWorkMarked(ctx); err != nil {
		return err
	}
	if err := g.AwaitSyncs(ctx, StreamPatience); err != nil { // The output may say that a commit has been made.
		return fmt.Errorf("the output waits for a checkpoint of what the guest has synced: %w", err)
	}
	return g.Confirm(ctx)
}

// Confirm asks the registry whether this node still holds the actor, and returns nil
// if output that was made before the call may leave. It first waits for the catalog.
func (g *Gate) Confirm(ctx context.Context) error {
	ctx, cancel := wait.Within(ctx, g.cfg.Life)
	defer cancel()
	select {
	case <-g.open:
	case <-ctx.Done():
	}
	err := ctx.Err()
	if err == nil {
		err = g.outwaitStore(ctx)
	}
	if err == nil {
		err = g.cfg.Registry.Confirm(ctx, g.cfg.Activated)
	}
	if errors.Is(err, actor.ErrFenced) {
		g.cfg.End(err)
	}
	if cause := context.Cause(g.cfg.Life); cause != nil {
		return cause
	}
	return err
}

// CheckFence begins to ask the registry whether the incarnation is fenced, and calls answered once FoundFence has the answer.
// It does nothing, and returns false, while an earlier question is open.
func (g *Gate) CheckFence(answered func()) bool {
	if g.checkingFence.Swap(true) {
		return false
	}
	go func() {
		// This does not end the incarnation, since the fence may be that of a release which the actor's goroutine has yet to hear of.
		if err := g.cfg.Registry.Confirm(g.cfg.Life, g.cfg.Activated); errors.Is(err, actor.ErrFenced) {
			g.foundFenced.Store(&err)
		}
		g.checkingFence.Store(false)
		answered()
	}()
	return true
}

// FoundFence returns the error with which CheckFence has met a fence, or nil.
func (g *Gate) FoundFence() error {
	if err := g.foundFenced.Load(); err != nil {
		return *err
	}
	return nil
}
