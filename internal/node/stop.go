package node

import (
	"fmt"
	"time"
)

// This file has what a node's stop needs besides Drain and Close.

// AwaitCalls has the drain in progress wait up to limit for outbound calls, even past its deadline. Close ends that wait.
func (n *Node) AwaitCalls(limit time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.callDeadline = time.Now().Add(limit)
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

// Held returns how many actors would lose work if the node ended now. why names one of them, and says what keeps it.
func (n *Node) Held() (count int, why string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range n.actors {
		inc := a.published
		if inc == nil || inc.ctx.Err() != nil {
			continue
		}
		count++
		switch {
		case inc.awaitingResponse:
			why = fmt.Sprintf("%s has a request that has not begun its response", a.id)
		case a.saveErr != nil:
			why = fmt.Sprintf("the last save of %s failed: %v", a.id, a.saveErr)
		case why == "":
			why = fmt.Sprintf("%s waits for its save, the store or the registry", a.id)
		}
	}
	return count, why
}
