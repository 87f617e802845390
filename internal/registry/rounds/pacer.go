package rounds

import (
	"sync"
	"time"
)

// Pacer begins one node's rounds.
type Pacer struct {
	// Beginning is called just before each round begins, with the number of streams that have
	// waited for it, and the latest pause. It is called with the Pacer locked, so it must not wait.
	Beginning func(streams int, pause time.Duration)

	mu        sync.Mutex
	pause     time.Duration // pause is the latest that a member has asked for.
	notBefore time.Time     // notBefore is the earliest time for the next round.
	next      chan struct{} // next is closed when the next round begins. It is nil while no stream waits.
	streams   int           // streams counts those that have been given next.
}

// Next returns a channel that is closed when the next round begins. That is at once, if the node's pause is over.
func (p *Pacer) Next() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.streams++
	if p.next != nil {
		return p.next
	}
	next := make(chan struct{})
	p.next = next
	p.beginWhenDueLocked()
	return next
}

// beginWhenDueLocked begins the round now if the pause is over, and otherwise looks again when it should be.
func (p *Pacer) beginWhenDueLocked() {
	if left := time.Until(p.notBefore); left > 0 {
		time.AfterFunc(left, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.beginWhenDueLocked()
		})
		return
	}
	p.Beginning(p.streams, p.pause)
	close(p.next)
	p.next = nil
	p.streams = 0
	// Until this round has been answered, the last pause is the best guess at the next.
	p.notBefore = time.Now().Add(p.pause)
}

// Pause takes in the pause that a member has just asked for.
func (p *Pacer) Pause(pause time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pause = pause
	p.notBefore = time.Now().Add(pause)
}
