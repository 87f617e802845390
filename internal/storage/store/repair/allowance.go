package repair

import (
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

// While a node has actors to serve, it spends only one part in moveShare of its time on moving packs that are safe but
// out of place. A share of time suits any link. A rate in bytes would fill a slow link, and delay every call that
// crosses it.
const moveShare = 16

// safe reports whether a pack has all its copies, on different machines, and on servers that are not retiring.
func safe(holders replica.Servers) bool {
	machines := map[string]bool{}
	for _, s := range holders {
		if s.Retiring {
			return false
		}
		machines[s.Machine] = true
	}
	return len(machines) >= replica.Copies
}

// An allowance is the time that one round of reviews may spend on work that could be left to the next round.
type allowance struct {
	applies func() bool // applies reports whether such work should be limited now.

	mu   sync.Mutex // mu is held during the work.
	left time.Duration
}

// limit wraps work so that it fails at once if the time is used up, or other limited work is running. So it never keeps
// urgent work waiting for long.
func (a *allowance) limit(work func() bool) func() bool {
	return func() bool {
		if !a.mu.TryLock() {
			return false
		}
		defer a.mu.Unlock()
		if a.left <= 0 {
			return false
		}
		began := time.Now()
		defer func() { a.left -= time.Since(began) }()
		return work()
	}
}
