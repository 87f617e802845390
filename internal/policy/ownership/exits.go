package ownership

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A guest that was about to exit when its head was cut exits at every wake, and promise 1 allows no other head.
// So after some exits, the node first observes a woken guest while it holds the requests back. If the guest exits
// even so, then no request is to blame and no id is spent. Its wakes are then spaced out. The times are judgements.
const (
	// ObservationPeriod is how long such a guest runs before it gets a request.
	ObservationPeriod = time.Second

	// The time between the wakes of such a guest doubles from minBackoff to maxBackoff.
	minBackoff = time.Second
	maxBackoff = 30 * time.Second
)

// Exit is Abandon for a guest that ended by itself. asked says whether the guest had been given a request.
func Exit(r actor.Record, asked bool, cause string, now time.Time) Step {
	r.Exits.Count++
	if !asked {
		r.Exits.Unasked++
	}
	r.Exits.At = now.UnixMilli()
	r.Exits.Cause = cause
	r.Exits.Unrestorable = false
	return Abandon(r)
}

// NeedsObservation reports whether the next guest should be observed before it gets a request.
// A guest that crashes only after requests is observed ever more seldom: after 3 exits, 7, 15 and so on.
func NeedsObservation(r actor.Record) bool {
	n := r.Exits.Count
	oneBelowPowerOfTwo := n&(n+1) == 0
	return r.Exits.Unasked > 0 || n >= 3 && oneBelowPowerOfTwo
}

// CrashLooping reports whether the guest keeps exiting without having had a request.
func CrashLooping(r actor.Record) bool { return r.Exits.Unasked >= 2 }

// CrashBackoff returns how much longer the actor should be left asleep.
func CrashBackoff(r actor.Record, now time.Time) time.Duration {
	if !CrashLooping(r) || r.Held() {
		return 0
	}
	backoff := min(minBackoff<<min(r.Exits.Unasked-2, 16), maxBackoff)
	// Clocks differ, and one that has gone back must not strand the actor.
	return max(0, backoff-now.Sub(time.UnixMilli(r.Exits.At)).Abs())
}
