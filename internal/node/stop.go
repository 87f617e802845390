package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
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

// StopWaiting has Close cut the requests that have not begun their responses. Their guests are saved in the middle of them.
func (n *Node) StopWaiting() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.impatient = true
	for _, a := range n.actors {
		a.notify()
	}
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
func (n *Node) GiveUpUnsaveable(atLeast time.Duration) error {
	return n.giveUp(func(a *localActor) bool {
		return !a.unsaveableSince.IsZero() && time.Since(a.unsaveableSince) >= atLeast
	})
}

// GiveUpFailing is GiveUpUnsaveable for every actor whose last save has failed, whatever the cause.
func (n *Node) GiveUpFailing() error {
	return n.giveUp(func(a *localActor) bool { return a.saveErr != nil })
}

func (n *Node) giveUp(hopeless func(*localActor) bool) (lost error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range n.actors {
		inc := a.published
		if inc == nil || inc.ctx.Err() != nil || !hopeless(a) {
			continue
		}
		inc.end(a.saveErr)
		lost = errors.Join(lost, fmt.Errorf("%s could not be saved, and will resume from its last checkpoint: %w", a.id, a.saveErr))
	}
	return lost
}

// maxNamed is how many actors Held names, so that its text fits a line of the log.
const maxNamed = 5

// Held returns how many actors would lose work if the node ended now. why names a few, and says what keeps each.
// Those that more time may not help come first.
func (n *Node) Held() (count int, why string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var stuck, slow []string
	for _, a := range n.actors {
		inc := a.published
		if inc == nil || inc.ctx.Err() != nil {
			continue
		}
		switch {
		case inc.owesResponseLocked():
			stuck = append(stuck, fmt.Sprintf("%s has a request that has not begun its response", a.id))
		case !inc.unsaved:
		case !a.unsaveableSince.IsZero():
			stuck = append(stuck, fmt.Sprintf("%s cannot be saved: %v. %s", a.id, a.saveErr, actor.RebootAdvice(a.id)))
		case a.saveErr != nil:
			stuck = append(stuck, fmt.Sprintf("the last save of %s failed: %v", a.id, a.saveErr))
		default:
			slow = append(slow, fmt.Sprintf("%s waits for its save, the store or the registry", a.id))
		}
	}
	slices.Sort(stuck)
	slices.Sort(slow)
	all := append(stuck, slow...)
	return len(all), strings.Join(all[:min(len(all), maxNamed)], "; ")
}
