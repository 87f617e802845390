package lifecycle

import (
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// A wake from packs needs no worker while it loads: see schedule/loading.go. This file says when that is over.
const (
	// LoadingLookEvery is how often a guest that is loading is looked at.
	LoadingLookEvery = 4 * time.Millisecond
	// We promise that a guest computes for at most 100 ms without a worker. The rest of that is for a look that comes late.
	loadingBudget = 60 * time.Millisecond
	// A guest has loaded once it has computed for loadedAfter, and has waited for no page or block meanwhile. It is a judgement.
	loadedAfter = 15 * time.Millisecond
	// longestLoading keeps guests that wait for a slow store from filling the stage for good. It is a judgement.
	longestLoading = 2 * time.Second
)

// Meters is what a guest has done since its start, as of some time.
type Meters struct {
	At     time.Time
	CPU    time.Duration
	Misses int64 // Misses counts the pages and blocks that it has waited for.
}

// Loading follows a guest from the end of its restore.
type Loading struct{ first, lastMiss Meters }

// BeginLoading returns the Loading of a guest that has just been restored.
func BeginLoading(now Meters) Loading { return Loading{first: now, lastMiss: now} }

// Over notes a look at the guest, and reports whether it needs a worker from now on.
func (l *Loading) Over(now Meters) bool {
	if now.Misses != l.lastMiss.Misses {
		l.lastMiss = now
	}
	return now.CPU-l.first.CPU >= loadingBudget || now.CPU-l.lastMiss.CPU >= loadedAfter || now.At.Sub(l.first.At) >= longestLoading
}

// mayWake reports whether the scheduler lets a sleeping actor wake.
func (f *Facts) mayWake() bool {
	return f.Order == schedule.Run || f.Order == schedule.Load && !f.HasInstance
}

// NoteLoaded notes that the guest has been stopped because it has loaded, and has no worker yet. Its first turn is still to come.
func (t *Turns) NoteLoaded(now time.Time) {
	*t = Turns{Stopped: true, stoppedAt: now, RunnableAt: now, Loaded: true}
}
