package cgroup

import (
	"sync"
	"time"
)

// A short request makes hundreds of handoffs between threads, and on a busy machine each can wait for the end of some build's time
// slice. So a guest that computes for long yields: it gets the kernel's idle class, which any other guest preempts at once.
// That is only while guests compete for processors that are short. Otherwise the kernel would take the guest's for idle ones,
// and leave spare ones unused. These values are judgements, and journal/storms.md has what they gain.
const (
	// A group yields once it has used yieldAfter of processor time beyond keptShare of one processor.
	// It stops yielding as soon as it gets less than that share, so it cannot starve. journal/small-tails.md compares two shares.
	yieldAfter = 100 * time.Millisecond
	keptShare  = 0.5
)

// Yielder has a group yield to its siblings while it computes for long. It is safe for concurrent use.
type Yielder struct {
	group Group
	meter *shortageMeter

	mu       sync.Mutex
	yielding bool
	excused  int           // excused counts the calls of Excuse that have not ended.
	at       time.Time     // at is the time of the last Settle.
	used     time.Duration // used is what the group had used by then.
	excess   time.Duration // excess is what it has lately used beyond keptShare, up to yieldAfter.
}

// shortage is shared by all the Yielders of a process, since they have the same processors.
var shortage = shortageMeter{read: readIdleness}

// NewYielder returns the Yielder of a group.
func NewYielder(g Group) *Yielder { return &Yielder{group: g, meter: &shortage} }

// Settle decides whether the group yields, from all the processor time that it has used by now. Only a group that is running does.
func (y *Yielder) Settle(used time.Duration, running bool, now time.Time) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if !y.at.IsZero() {
		kept := time.Duration(keptShare * float64(now.Sub(y.at)))
		y.excess = min(max(y.excess+used-y.used-kept, 0), yieldAfter)
	}
	if used > y.used {
		y.meter.noteRun(y, now)
	}
	y.at, y.used = now, used
	y.setLocked(running && y.excused == 0 && y.excess == yieldAfter && y.meter.isContested(now))
}

// Excuse keeps the group from yielding until end is called.
func (y *Yielder) Excuse() (end func()) {
	y.mu.Lock()
	defer y.mu.Unlock()
	y.excused++
	y.setLocked(false)
	return func() {
		y.mu.Lock()
		defer y.mu.Unlock()
		y.excused--
	}
}

func (y *Yielder) setLocked(yielding bool) {
	if yielding == y.yielding {
		return
	}
	y.yielding = yielding
	value := 0
	if yielding {
		value = 1
	}
	_ = write(y.group.CPU, "cpu.idle", value) // Before Linux 5.15 there is no such file, and no group yields.
}
