package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// This file has what a node's stop needs besides Drain and Close.

// AwaitCalls has the drain in progress wait up to limit for outbound calls, even past its deadline. Close ends that wait.
func (n *Node) AwaitCalls(limit time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.callDeadline = time.Now().Add(limit)
}

// NoteRelieved says that another node serves. Close cuts no serial request for as long as it keeps hearing that.
func (n *Node) NoteRelieved() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.relievedAt = time.Now()
}

// Calling reports whether any actor has an outbound call in progress.
func (n *Node) Calling() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range n.actors {
		if a.published != nil && a.published.inCall {
			return true
		}
	}
	return false
}

// Awaited reports whether any guest has yet to begin a response, even one whose client has gone.
func (n *Node) Awaited() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range n.actors {
		if a.published == nil {
			continue
		}
		for x := range a.published.exchanges {
			if x.working && x.began.IsZero() && !x.isTimerCall() {
				return true
			}
		}
	}
	return false
}

// GiveUpUnsaveable crashes the actors whose saves have been failing for a while because of the actor itself: its sandbox refuses them,
// or its last checkpoint is damaged. A stop has frozen their guests, so more waiting would change nothing. It returns an error for each.
//
// It does not reboot them. That would keep their newest files, but lose the memory in a checkpoint that clients know to be saved.
func (n *Node) GiveUpUnsaveable(atLeast time.Duration) (lost error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range n.actors {
		inc := a.published
		if inc == nil || inc.ctx.Err() != nil || a.unsaveableSince.IsZero() || time.Since(a.unsaveableSince) < atLeast {
			continue
		}
		inc.end(a.saveErr)
		lost = errors.Join(lost, fmt.Errorf("%s could not be saved, and will resume from its last checkpoint: %w", a.id, a.saveErr))
	}
	return lost
}

// Held returns how many actors would lose acknowledged work if the node ended now. why names one of them, and says what keeps it.
func (n *Node) Held() (count int, why string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range n.actors {
		inc := a.published
		if inc == nil || inc.ctx.Err() != nil || !inc.unsaved {
			continue
		}
		count++
		switch {
		case inc.owesResponseLocked():
			why = fmt.Sprintf("%s has a request that has not begun its response", a.id)
		case !a.unsaveableSince.IsZero():
			why = fmt.Sprintf("%s will soon be rolled back: %v. %s", a.id, a.saveErr, actor.RebootAdvice(a.id))
		case a.saveErr != nil:
			why = fmt.Sprintf("the last save of %s failed: %v", a.id, a.saveErr)
		case why == "":
			why = fmt.Sprintf("%s waits for its save, the store or the registry", a.id)
		}
	}
	return count, why
}
