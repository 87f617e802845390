package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/conduct"
)

// noWorker is what a letter is told if its actor could not be woken. Actors that cannot be saved may be the reason.
const noWorker = "no worker was free, or there was no room in RAM"

// noteSave records why the actor's latest save failed. With nil, it has been saved, or its incarnation has ended.
func (r *resident) noteSave(err error) {
	n := r.n
	n.mu.Lock()
	defer n.mu.Unlock()
	r.saveErr = err
	delete(n.refused, r.uid)
	if refusal, ok := errors.AsType[*actor.StoreError](err); ok {
		r.saveErr = refusal // the rest of the error names only packs
		n.refused[r.uid] = refusal
		n.lastRefusal = refusal
	}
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

func (n *Node) explain(reason string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.explainLocked(reason)
}

// saveOverdueLocked is conduct.Facts.SaveOverdue, for goroutines other than the resident's.
func (r *resident) saveOverdueLocked(now time.Time) bool {
	inc := r.shown
	return inc != nil && !inc.unsavedAt.IsZero() && !now.Before(conduct.SaveDeadline(inc.unsavedAt, r.n.cfg.CheckpointEvery))
}

// whyHeldLocked says why a letter was not delivered in time. The resident may be stuck in a cut, so this does not wait for it.
func (r *resident) whyHeldLocked(now time.Time) string {
	if r.saveOverdueLocked(now) {
		unsavedFor := now.Sub(r.shown.unsavedAt).Round(100 * time.Millisecond)
		held := fmt.Sprintf("the actor takes no more requests until it has been saved, because it has work that has been unsaved for %v", unsavedFor)
		if r.saveErr != nil {
			return fmt.Sprintf("%s: %v", held, r.saveErr)
		}
		if !r.shown.unbegun { // or else the save is late only because a request is slow
			return held + ": its save is still in progress"
		}
	}
	if r.waitingFor == noWorker {
		return r.n.explainLocked(noWorker)
	}
	if r.saveErr != nil {
		return fmt.Sprintf("%s, and its last save failed: %v", r.waitingFor, r.saveErr)
	}
	return r.waitingFor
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
