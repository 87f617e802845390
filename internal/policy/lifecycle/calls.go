package lifecycle

import "time"

// An outbound connection that is in use is a hold. So is the gap between two calls of a guest that works with no client,
// such as a coding agent that runs a tool between two answers of its model.
//
// callGap is how long that gap may last while the guest does not compute. Nine in ten runs of a tool take less than 14 s.
const callGap = 15 * time.Second

// unreadPoll is how often a guest that has to leave is asked whether it has read its answers. It is a judgement.
const unreadPoll = 100 * time.Millisecond

// Calls is what is known of a guest's outbound calls. The zero value is ready.
type Calls struct {
	InUse int // InUse counts the connections that are in use.
	Held  int // Held counts the calls that wait, because Holding is set.
	// Unread counts those that have bytes which a sleep would drop. It is followed only while the actor has to leave.
	Unread int
	// MayComeBack is set if the node can have an actor resumed that has gone to sleep between two calls.
	MayComeBack bool
	// Holding is set while the guest's new calls are held back.
	Holding bool
	// Limit is when calls stop counting as a hold. It is the template's --max-busy after a request last made progress.
	Limit time.Time

	// Departure says when the actor has to leave the node. It is zero if it need not.
	Departure Departure
	// Attended is set if it has to, and a request or a stream has been open for some time.
	Attended bool

	lastUse  time.Time // lastUse is the latest time that NoteUse has been given.
	gapUntil time.Time // gapUntil is when the gap after the last call stops being a hold.

	// These are for turn.go.
	awaitsRest bool      // awaitsRest is set while a gap lasts for an answer that may be unfinished.
	stepBegan  time.Time // stepBegan is when the last answer came, or the guest's client left.
	askedFor   time.Time // askedFor is the gapUntil about which the guest's kernel was last asked.
	hadTool    bool      // hadTool is set if its last answer was that a process is still there.
	paused     bool      // paused is set once the gap has been extended for a wait.
}

// Departure is the time that a drain, a move or a shutdown gives an actor. Began is zero if new calls should be held back at once.
type Departure struct {
	Began, Deadline time.Time
	// CallDeadline is until when a call in progress is waited for, if that is after Deadline.
	CallDeadline time.Time
}

// CallsEnd returns when a call in progress is reset.
func (d Departure) CallsEnd() time.Time { return later(d.Deadline, d.CallDeadline) }

// NoteUse notes when a server last answered. unattended is set if no request or stream has been open since then.
// A call that ends within its request is that request's work, and no gap follows it.
func (c *Calls) NoteUse(at time.Time, unattended bool) {
	if !at.After(c.lastUse) {
		return
	}
	c.lastUse = at
	if unattended || at.Before(c.gapUntil) || c.awaitsRest {
		c.BeginStep(at, at)
	}
}

// BeginGap holds the actor for a gap between two calls.
func (c *Calls) BeginGap(at time.Time) { c.gapUntil = later(c.gapUntil, at.Add(callGap)) }

// ExtendGap notes that the guest is computing. If that is in a gap, the gap begins again.
func (c *Calls) ExtendGap(now time.Time) {
	if now.Before(c.gapUntil) {
		c.BeginGap(now)
	}
}

// InProgress reports whether the guest is in a call or between two, and so has a hold.
func (c *Calls) InProgress(now time.Time) bool {
	return now.Before(c.Limit) && (c.InUse > 0 || c.Held > 0 || c.awaitsRest || now.Before(c.gapUntil))
}

// calling is Calls.InProgress. It sets the alarm for when the result will change.
func (f *Facts) calling() bool {
	c := &f.Calls
	if !c.InProgress(f.Now) {
		return false
	}
	f.ReachedOrSetAlarm(c.Limit)
	f.ReachedOrSetAlarm(c.gapUntil.Add(-askAhead))
	f.ReachedOrSetAlarm(c.gapUntil)
	return true
}

// maySleepBetweenCalls reports whether only the gap after a call keeps the guest awake, and a sleep would cost it nothing but time.
func (f *Facts) maySleepBetweenCalls() bool {
	c := &f.Calls
	if !c.MayComeBack || !f.mayStepAside() || f.Doubted() || f.Head != nil || f.Draining {
		return false
	}
	return f.Inc.Working == 0 && f.ReachedOrSetAlarm(f.Inc.HoldUntil) && f.calling() && c.InUse == 0
}

// AwaitsCall reports whether an actor that has to leave the node should first finish a call.
func (f *Facts) AwaitsCall() bool {
	c := &f.Calls
	if c.Unread > 0 && !f.ReachedOrSetAlarm(c.Limit) {
		return !f.ReachedOrSetAlarm(f.Now.Add(unreadPoll))
	}
	return c.InUse > 0 && !f.ReachedOrSetAlarm(c.Departure.CallsEnd()) && !f.ReachedOrSetAlarm(c.Limit)
}

// ShouldHoldCalls reports whether the guest's new calls should wait, so that it can leave between two of them.
//
// A request that has not begun its response is always waited for, so its calls go on. A stream may well end by itself,
// and gets the first third of the time. The rest is for the call that is then in progress.
func (f *Facts) ShouldHoldCalls() bool {
	d := f.Calls.Departure
	switch {
	case f.GivingWay:
		return true
	case d.Deadline.IsZero():
		return false
	case !f.Calls.Attended:
		return true
	case f.Inc.AwaitingResponse:
		return false
	}
	return d.Began.IsZero() || f.ReachedOrSetAlarm(d.Began.Add(d.Deadline.Sub(d.Began)/3))
}

// stuckBetweenCalls reports whether the guest's streams could go on only after a call that is held back.
func (f *Facts) stuckBetweenCalls() bool {
	c := &f.Calls
	return c.Holding && c.Attended && c.Held > 0 && c.InUse == 0
}
