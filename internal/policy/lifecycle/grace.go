package lifecycle

import "time"

// A guest may have chosen to exit, and have yet to make the call. Nothing shows that, and a checkpoint of it would exit at every wake.
// By the clock that state can last for seconds, since the guest may lack a worker, a processor, or the pages of code that it has never run.
// But the guest is not blocked meanwhile, and needs little processor time.
//
// So a guest that is not blocked gets a grace, in which it runs on: before it is frozen, and between a cut and its commit.
// The grace ends when the guest blocks, or has computed for a while. By then such a guest has begun to exit, which the node can see.
// journal/grace.md has the measurements behind these times.
const (
	// graceWork is the processor time that ends a grace.
	graceWork = 50 * time.Millisecond
	// longestGrace bounds the wait for a guest that does not get to run, since promise 1 needs its answers saved.
	longestGrace = 5 * time.Second
	// A guest is looked at again after a quarter of the time that its grace has lasted, within these bounds.
	soonestLook = time.Millisecond
	latestLook  = 100 * time.Millisecond
)

// Grace follows one grace. The zero value means that there is none, or that it has ended.
type Grace struct {
	began  time.Time
	lookAt time.Time     // lookAt is when the guest is next looked at.
	used   time.Duration // used is all the processor time of the sandbox, as of the latest look.
	worked time.Duration // worked is how much of that counts towards graceWork.
}

// NewGrace begins a grace. used is all the processor time that the guest's sandbox has used.
func NewGrace(now time.Time, used time.Duration) Grace { return Grace{began: now, used: used} }

// Open reports whether the grace has begun, and has not ended.
func (g *Grace) Open() bool { return !g.began.IsZero() }

// NoteWork takes the result of a look. A sandbox that waits for the store uses processor time too, and that does not count.
func (g *Grace) NoteWork(now time.Time, used time.Duration, awaitsStore bool) {
	if !g.Open() {
		return
	}
	if !awaitsStore {
		g.worked += max(used-g.used, 0)
	}
	g.used = used
	g.lookAt = now.Add(min(max(now.Sub(g.began)/4, soonestLook), latestLook))
	if g.worked >= graceWork {
		*g = Grace{}
	}
}

// StoppedWhileBlocked reports whether none of the guest's code has run since all its tasks were found blocked.
func (t *Turns) StoppedWhileBlocked() bool {
	foundBlocked := !t.timerAt.Equal(t.timerReadAt) // A guest that is not blocked says that its next timer is due at once.
	return t.Stopped && (!t.preempted || foundBlocked)
}

// inGrace reports whether the guest must still run on. One that has been set aside cannot, until it has been saved and lowered.
func (f *Facts) inGrace(g Grace) bool {
	if !g.Open() || !f.Awake() || f.Turns.StoppedWhileBlocked() || f.isAside() || f.Halting {
		return false
	}
	return !f.ReachedOrSetAlarm(g.began.Add(longestGrace))
}

// CommitAwaitsGrace reports whether a cut has been uploaded, and the guest must run on before it is committed.
func (f *Facts) CommitAwaitsGrace() bool {
	return f.Inc != nil && f.Inc.UploadEnded && f.inGrace(f.Inc.CutGrace)
}

// shouldLookAtGrace reports whether a commit or a freeze waits for a grace, and it is time to see how far the guest has got.
func (f *Facts) shouldLookAtGrace() bool {
	if f.CommitAwaitsGrace() && f.ReachedOrSetAlarm(f.Inc.CutGrace.lookAt) {
		return true
	}
	g := f.Settling.Grace
	return f.inGrace(g) && !f.awaitsNearTimers() && f.ReachedOrSetAlarm(g.lookAt)
}
