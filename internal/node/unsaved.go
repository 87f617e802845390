package node

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
)

// This file has what the node knows of saves that are late or have failed, and what it tells clients about them.

// noteSave records why the actor's latest save failed. A nil error says that it has been saved, or that its incarnation has ended.
func (a *localActor) noteSave(err error) {
	n := a.node
	n.mu.Lock()
	defer n.mu.Unlock()
	a.saveErr = err
	if errors.Is(err, actor.ErrSaveRefused) || errors.Is(err, actor.ErrDamaged) {
		a.unsaveableSince = cmp.Or(a.unsaveableSince, time.Now())
	} else {
		a.unsaveableSince = time.Time{}
	}
	delete(n.refused, a.uid)
	if refusal, ok := errors.AsType[*actor.StoreError](err); ok {
		a.saveErr = refusal // The rest of the error names only packs.
		n.refused[a.uid] = refusal
		n.lastRefusal = refusal
	}
}

// storeRefusal returns the error of the actor's latest save, if the store refused that. Any goroutine may call it.
func (a *localActor) storeRefusal() *actor.StoreError {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	return a.node.refused[a.uid]
}

// storeProblemLocked says why this node cannot save some of its actors. It is empty unless the store is to blame.
func (n *Node) storeProblemLocked() string {
	if len(n.refused) == 0 {
		return ""
	}
	return fmt.Sprintf("%s cannot save %d of its actors, and they stay in its RAM: %v", n.cfg.Self.Node, len(n.refused), n.lastRefusal)
}

// explainLocked adds the store's problem, if there is one, to the reason why an actor was not woken.
func (n *Node) explainLocked(reason string) string {
	if problem := n.storeProblemLocked(); problem != "" {
		return reason + "; " + problem
	}
	return reason
}

// explain is explainLocked for a caller that does not hold the lock.
func (n *Node) explain(reason string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.explainLocked(reason)
}

// watchCatalog notifies the actor when the catalog gets its last commit, if that may be all that an overdue save lacks.
func (a *localActor) watchCatalog(v view) {
	inc := a.inc
	if !v.SaveOverdue() || inc.watchedCommit == inc.rec.CommitRevision {
		return
	}
	revision := inc.rec.CommitRevision
	inc.watchedCommit = revision
	go func() {
		_ = a.node.awaitCommit(inc.ctx, revision) // This fails only when the incarnation or the node ends.
		a.notify()
	}()
}

// saveOverdueLocked is lifecycle.Facts.SaveOverdue, for goroutines other than the actor's.
func (a *localActor) saveOverdueLocked(now time.Time) bool {
	if a.published == nil {
		return false
	}
	unsavedAt := a.published.progress.UnsavedSince(a.node.cfg.Registry.CatalogMark())
	return !unsavedAt.IsZero() && !now.Before(lifecycle.SaveDeadline(unsavedAt, a.published.checkpointEvery()))
}

// whyHeldLocked says why a request was not delivered in time.
// The actor's goroutine may be stuck in a cut, so this does not wait for it.
func (a *localActor) whyHeldLocked(now time.Time) string {
	if a.saveOverdueLocked(now) {
		const held = "the actor takes no more requests until its overdue checkpoint is complete"
		if err := cmp.Or(a.saveErr, a.node.cfg.Registry.CatalogTrouble()); err != nil {
			return a.withAdvice(fmt.Sprintf("%s: %v", held, err), err)
		}
		if !a.published.awaitingResponse { // Otherwise the save is late only because a request is slow.
			return held + ": its save is still in progress"
		}
	}
	if a.probing.Load() {
		if err := a.node.cfg.Registry.CatalogTrouble(); err != nil {
			return fmt.Sprintf("%s: %v", detailUnrecordable, err)
		}
	}
	if a.waitingFor == detailNoWorker {
		return a.whyNoWorkerLocked()
	}
	return a.withSaveErrLocked(a.waitingFor)
}

// withSaveErrLocked adds the error of the actor's last save, if that failed, to the reason why something waits.
func (a *localActor) withSaveErrLocked(reason string) string {
	if a.saveErr != nil {
		return fmt.Sprintf("%s, and its last save failed: %v", reason, a.saveErr)
	}
	return reason
}

// countRefused returns how many actors' latest saves the store has refused for a cause.
func (n *Node) countRefused(cause actor.StoreCause) (count int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, refusal := range n.refused {
		if refusal.Cause == cause {
			count++
		}
	}
	return count
}
