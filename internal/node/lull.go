package node

import "time"

// followLull adds a background actor's signs of work to a view, and puts off its checkpoint if it has none.
// policy/lifecycle/lull.go makes the decisions.
func (a *localActor) followLull(v view) {
	inc := a.inc
	if !v.Background.On || !v.Awake() {
		return
	}
	mayBeInLull := v.MayBeInLull()
	if mayBeInLull || v.Inc.Unmarked {
		a.sampleLull(v.Now)
	}
	if !mayBeInLull {
		inc.lull.NoteWork(v.Now)
	}
	inc.lull.NoteWork(a.instance.LastTraffic())
	inc.lull.NoteWork(v.Inc.LastBusy)
	v.Lull = inc.lull
	v.Lull.Exact = inc.spec.ExactTimers
	if dueAt, ok := v.PutOffCheckpoint(inc.hasUnsavedWork()); ok {
		inc.progress.DueAt = dueAt
		v.Inc.DueAt = dueAt
	}
}

// markPoll comes before a stopped guest is continued. It returns false if the incarnation has ended.
// A turn that the network has caused is no poll. Either a request or a call has marked the record, or the node is closing a connection.
func (a *localActor) markPoll(v view) bool {
	if !v.Background.On || !v.WakesByItself() {
		return true
	}
	a.inc.lull.NotePoll()
	return a.inc.marked() || a.markHeld()
}

func (a *localActor) sampleLull(now time.Time) {
	tally := a.instance.Tally()
	a.inc.lull.Sample(now, a.instance.CPUTime(), tally.Changes)
	if tally.Unknown {
		a.inc.lull.NoteWork(now)
	}
}
