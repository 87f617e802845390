package placement

import (
	"sync"
	"time"
)

// Acks learns how long one router should wait for a node to queue an attempt. If nodes are slow because
// all are overloaded, or because this router is, each attempt that is given up only adds to the load.
// The zero value is ready.
type Acks struct {
	mu    sync.Mutex
	extra time.Duration // extra is added to AckTimeout.
}

const maxAckTimeout = 8 * AckTimeout

// Timeout returns how long to wait. That is AckTimeout while nodes are quick.
func (a *Acks) Timeout() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return AckTimeout + a.extra
}

// Took notes how long a node took, or was waited for in vain.
// The timeout rises at once to twice that time, and falls by half of its excess at each quick answer.
func (a *Acks) Took(d time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.extra = max(min(2*d, maxAckTimeout)-AckTimeout, a.extra/2)
}
