package lifecycle

import "time"

// A background actor goes on with its work while no request is open, as an E2B sandbox must. It is busy for as long as it is awake,
// so it takes turns on the workers, and waits without one. It sleeps only if its next timer is far off, or if the node needs its RAM.
// A timer in the registry then wakes it. journal/e2b-running.md gives the reasons for these times.
const (
	// A guest whose next timer is within nearTimer stays awake. A sleep and a wake cost more than to wait that long.
	nearTimer = time.Minute
	// noTimer is how far off a timer must be to count as none, like that of `sleep infinity`.
	noTimer = 365 * 24 * time.Hour

	// A guest's timers are read once it has been stopped for settleFor. The sentry can miss a timer that has just expired,
	// so its answer is believed only when the guest has then stayed blocked for believeAfter.
	settleFor    = 250 * time.Millisecond
	believeAfter = time.Second
	// A timer may expire and wake no task. The timers are then read again after rereadAfter.
	rereadAfter = time.Second

	// A guest stays awake for leastRun after its wake and after each request, however short of RAM the node is.
	leastRun = 2 * time.Second
	// Slack is how long a guest that has given way, or been paused, is left asleep, whatever its timers say.
	Slack = 30 * time.Second
	// A client counts as following a guest for followedFor after the guest's network was last in use.
	// Such a guest is left asleep for only that long, if it has to give way.
	followedFor = 10 * time.Second
)

// Background is what is known of an actor that may sleep in the middle of its work.
type Background struct {
	// On is set for a background actor.
	On bool
	// Streams counts the responses that their router can resume after a sleep. Those are no reason to stay awake.
	Streams int
	// Unsent is set if the guest may have output that the router of such a stream lacks.
	Unsent bool
	// Connections counts the outbound connections that are open. A sleep would reset them.
	Connections int
}

// NoteTimer notes how long it is until a stopped guest's next timer.
func (t *Turns) NoteTimer(now time.Time, next time.Duration) {
	t.timerReadAt = now
	t.timerAt = time.Time{}
	if next < noTimer {
		t.timerAt = now.Add(next)
	}
}

// inBackground reports whether a background actor is awake, and so busy. Until its first request is delivered, it is like any other.
func (f *Facts) inBackground() bool {
	starting := f.Running() && f.Unused && f.Head != nil
	return f.Background.On && f.Awake() && !starting
}

// unattended reports whether a guest is kept awake only by its work in the background, or by streams that can be resumed.
func (f *Facts) unattended() bool {
	inc := f.Inc
	b := f.Background
	switch {
	case !f.Awake() || !b.On && b.Streams == 0:
		return false
	case f.Head != nil || f.Leaving() || f.Forking || inc.SaveFailed || f.Doubted():
		return false
	}
	return inc.Working == b.Streams && f.ReachedOrSetAlarm(inc.HoldUntil) && !f.calling()
}

// blocked reports whether the guest is stopped, and has no reason to run.
func (f *Facts) blocked() bool { return f.Stopped() && f.Turns.RunnableAt.IsZero() }

// shouldReadTimer reports whether it is time to ask when the guest's next timer expires.
func (f *Facts) shouldReadTimer() bool {
	t := &f.Turns
	switch {
	case f.IsSettling():
		return f.shouldReadTimerToSettle()
	case !f.blocked() || !f.unattended():
		return false
	case t.timerReadAt.IsZero():
		return f.ReachedOrSetAlarm(t.stoppedAt.Add(settleFor))
	}
	return !t.timerAt.IsZero() && f.ReachedOrSetAlarm(t.timerAt.Add(rereadAfter))
}

// awaitsOnlyTimer reports whether nothing but a request, or the timer at Turns.timerAt, can give the guest work.
func (f *Facts) awaitsOnlyTimer() bool {
	b := f.Background
	read := f.Turns.timerReadAt
	return f.blocked() && !read.IsZero() && b.Connections == 0 && !b.Unsent && f.ReachedOrSetAlarm(read.Add(believeAfter))
}

// mayGiveWay reports whether a background actor would sleep if its RAM were needed.
// It would not while it computes for a client who follows its output.
func (f *Facts) mayGiveWay() bool {
	if !f.Background.On || !f.unattended() || f.Background.Streams > 0 && f.Computing() {
		return false
	}
	return f.ReachedOrSetAlarm(f.Inc.LastBusy.Add(leastRun))
}

// followed reports whether a client is waiting for the work of a guest: a stream is open, and has lately begun or carried something.
// The guest's output counts too, since its acknowledgement is input. Such a guest takes turns in RAM, and sleeps only as a last resort.
func (f *Facts) followed() bool {
	return f.Background.Streams > 0 && !f.ReachedOrSetAlarm(f.LastInput.Add(followedFor))
}

// shouldSleepUnattended reports whether a guest should be put to sleep, although it is busy.
func (f *Facts) shouldSleepUnattended() bool {
	if f.Turn.GiveWay && f.mayGiveWay() {
		return true
	}
	if !f.unattended() || !f.awaitsOnlyTimer() {
		return false
	}
	if at := f.Turns.timerAt; !at.IsZero() && (!f.Background.On || at.Sub(f.Now) < nearTimer) {
		return false
	}
	idleSince := later(f.Inc.LastBusy, f.Turns.stoppedAt)
	return f.ReachedOrSetAlarm(idleSince.Add(idleFor)) || f.checkpointDue() && f.ReachedOrSetAlarm(idleSince.Add(quietFor))
}

// StreamsAwaitWake reports whether the routers of a guest that is about to be frozen should resume its streams only once it is awake.
// Otherwise they resume them at once, which wakes it. That is right if it has to leave in the middle of work that a client follows.
func (f *Facts) StreamsAwaitWake() bool {
	return !f.Leaving() || f.awaitsOnlyTimer() && (f.Background.On || f.Turns.timerAt.IsZero())
}

// WakeAt returns when a background actor that is about to be frozen must be woken. It is zero if only a request can give it work.
func (f *Facts) WakeAt() time.Time {
	at := f.Now
	if f.awaitsOnlyTimer() {
		at = f.Turns.timerAt
	}
	if at.IsZero() || f.Closing {
		return at
	}
	if !f.Leaving() && f.followed() {
		return later(at, f.Now.Add(followedFor))
	}
	return later(at, f.Now.Add(Slack))
}
