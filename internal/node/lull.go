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

func (a *localActor) sampleLull(now time.Time) {
	tally := a.instance.Tally()
	a.inc.lull.Sample(now, a.instance.CPUTime(), tally.Changes)
	if tally.Unknown {
		a.inc.lull.NoteWork(now)
	}
}
