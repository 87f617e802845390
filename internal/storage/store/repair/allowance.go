package repair

import (
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

// While a node has actors to serve, packs that are only out of place get one part in moveShare of its time.
// A share of time suits any link, where a rate in bytes would fill a slow one, and delay every call that crosses it.
const moveShare = 16

// safe reports whether a pack has all its copies, on different machines, and on servers that are staying.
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

// allowance is time for work that can be left to the next round.
type allowance struct {
	applies func() bool

	mu   sync.Mutex
	left time.Duration
}

// limit returns work that fails at once if the time is spent, or is being spent. So it never keeps urgent work waiting for long.
func (a *allowance) limit(work func() bool) func() bool {
	return func() bool {
		if !a.mu.TryLock() {
			return false
		}
		defer a.mu.Unlock()
		if a.left <= 0 {
			return false
		}
		defer func(began time.Time) { a.left -= time.Since(began) }(time.Now())
		return work()
	}
}
