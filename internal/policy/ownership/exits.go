package ownership

import (
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A guest that was about to exit when its head was cut exits at every wake, and promise 1 allows
// no other head. So after some exits it is first watched, with its requests held back. If it exits
// even so, no request is to blame and none is spent, and its wakes are spaced out.
const (
	// ObservationPeriod is how long such a guest runs before it gets a request.
	ObservationPeriod = time.Second

	minRest, maxRest = time.Second, 30 * time.Second
)

// Exit is Abandon for a guest that ended by itself. asked says whether it had got a request.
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

// NeedsObservation reports whether the next guest should be watched. One that only its requests crash
// is watched ever more seldom: after 3 exits, 7, 15 and so on.
func NeedsObservation(r actor.Record) bool {
	n := r.Exits.Count
	return r.Exits.Unasked > 0 || n >= 3 && n&(n+1) == 0
}

// CrashLooping reports whether the guest keeps exiting by itself.
func CrashLooping(r actor.Record) bool { return r.Exits.Unasked >= 2 }

// CrashBackoff returns how much longer the actor should be left asleep.
func CrashBackoff(r actor.Record, now time.Time) time.Duration {
	if !CrashLooping(r) || r.Held() {
		return 0
	}
	rest := min(minRest<<min(r.Exits.Unasked-2, 16), maxRest)
	// Clocks differ, and one that has gone back must not strand the actor.
	return max(0, rest-now.Sub(time.UnixMilli(r.Exits.At)).Abs())
}
