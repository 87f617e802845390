package lifecycle

import (
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// A guest's monotonic clock stands still while it sleeps. So a short timer that is pending at a freeze is still pending at the next
// request, however much later that comes. A file watcher that drops a change within 50 ms of the last would miss an edit for good.
//
// So a guest settles before it is frozen: it stays awake until it is blocked, and has no timer that is near. It is stopped whenever
// it is blocked, and so holds a worker only to compute. journal/near-timers.md has the reasons for these times.
const (
	// A timer is near if it expires within settleHorizon of when the guest was first found blocked.
	settleHorizon = 100 * time.Millisecond
	// longestSettle bounds the wait for the timers of a guest that computes, or that waits for a worker.
	longestSettle = 250 * time.Millisecond
	// A watcher may drop a change by comparing the clock, with no timer. So a guest stays awake for afterWatchEvent
	// after a watcher has been told of one. It is a judgement.
	afterWatchEvent = 500 * time.Millisecond
	// settleSlice is how long a guest that settles may compute on a worker that another actor wants.
	settleSlice = 20 * time.Millisecond
	// A timer may expire and wake no task. The timers are then read again after settleReread.
	settleReread = 5 * time.Millisecond
)

// Settling is what is known of a guest that is to be frozen once it has settled. The zero value means that it has not begun to.
type Settling struct {
	began   time.Time
	horizon time.Time // horizon is zero until its timers have been read.
	// WatchEvent is when a watcher of files was last told of a change, before the guest began to settle.
	WatchEvent time.Time
	// Grace can keep a guest that is not blocked awake for longer than its timers do.
	Grace Grace
}

// Begin notes that the guest begins to settle. used is as for NewGrace.
func (s *Settling) Begin(now time.Time, used time.Duration) {
	*s = Settling{began: now, Grace: NewGrace(now, used)}
}

// Begun reports whether Begin has been called.
func (s *Settling) Begun() bool { return !s.began.IsZero() }

// NoteTimer notes that the guest's timers have been read.
func (s *Settling) NoteTimer(now time.Time) {
	if s.Begun() && s.horizon.IsZero() {
		s.horizon = now.Add(settleHorizon)
	}
}

// shouldSettle reports whether a guest that is due to sleep should first begin to settle.
func (f *Facts) shouldSettle() bool {
	if !f.TellsTimers || f.Settling.Begun() || f.Halting || f.isAside() || !f.dueToSleep() {
		return false
	}
	// To read its timers again would make that news too fresh for awaitsOnlyTimer to believe.
	if f.hasNoTimerUntil(f.Now.Add(settleHorizon)) {
		return false
	}
	// A guest that sleeps unattended has its clock count the sleep. One that only shares its worker has its next request already.
	return f.Leaving() || f.Head == nil && !f.HasWork()
}

// IsSettling reports whether the guest has begun to settle, and has not finished.
func (f *Facts) IsSettling() bool {
	return f.awaitsNearTimers() || f.inGrace(f.Settling.Grace) || f.awaitsThrottles()
}

// awaitsThrottles reports whether a guest that settles may have a watcher that would drop the next change.
func (f *Facts) awaitsThrottles() bool {
	return f.Settling.Begun() && f.Awake() && !f.ReachedOrSetAlarm(f.Settling.WatchEvent.Add(afterWatchEvent))
}

// awaitsNearTimers reports whether a guest that settles may still have a timer that is near.
func (f *Facts) awaitsNearTimers() bool {
	s := f.Settling
	if !s.Begun() || !f.Awake() || f.ReachedOrSetAlarm(s.began.Add(longestSettle)) {
		return false
	}
	return s.horizon.IsZero() || !f.hasNoTimerUntil(s.horizon)
}

// hasNoTimerUntil reports whether the guest is known to stay blocked until after a time, unless something comes for it.
func (f *Facts) hasNoTimerUntil(at time.Time) bool {
	t := &f.Turns
	return f.blocked() && !t.timerReadAt.IsZero() && (t.timerAt.IsZero() || t.timerAt.After(at))
}

// shouldReadTimerToSettle is shouldReadTimer for a guest that settles.
func (f *Facts) shouldReadTimerToSettle() bool {
	t := &f.Turns
	return f.blocked() && (f.Settling.horizon.IsZero() || t.timerReadAt.IsZero() || f.ReachedOrSetAlarm(t.timerAt.Add(settleReread)))
}

// shouldPreemptToSettle is ShouldPreempt for a guest that settles.
func (f *Facts) shouldPreemptToSettle() bool {
	wanted := f.Order == schedule.Yield || f.Turn.Wanted
	return wanted && f.ReachedOrSetAlarm(later(f.Settling.began, f.Turns.continuedAt).Add(settleSlice))
}
