package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
)

// This file follows a guest that runs on before a freeze or a commit. policy/lifecycle/grace.go says why it does.

// graceAfterCut returns the grace that a cut which has just been made needs, if any.
func (a *localActor) graceAfterCut() lifecycle.Grace {
	if !a.awake() || !a.tellsTimers() || a.turns.StoppedWhileBlocked() {
		return lifecycle.Grace{}
	}
	return lifecycle.NewGrace(time.Now(), a.instance.CPUTime())
}

// endCutGrace notes that every task of the guest is blocked, so that it has finished whatever it was doing at the last cut.
func (a *localActor) endCutGrace() {
	if s := a.inc.save; s != nil {
		s.grace = lifecycle.Grace{}
	}
}

// lookAtGrace finds out how far the guest has got.
func (a *localActor) lookAtGrace() {
	a.uploaded.Add(1) // A grace has a bound, so a pause or a fork may count it as progress.
	s := a.inc.save
	if s != nil && s.grace.Open() && a.allBlocked() {
		a.endCutGrace()
		return
	}
	used := a.instance.CPUTime()
	awaitsStore := a.instance.AwaitsStore()
	a.settling.Grace.NoteWork(time.Now(), used, awaitsStore)
	if s != nil {
		s.grace.NoteWork(time.Now(), used, awaitsStore)
	}
}

// allBlocked reports whether every task of the guest is blocked.
// A starved sandbox is late with its timers and its news, so silence proves nothing. It must say that no timer is due.
func (a *localActor) allBlocked() bool {
	if !a.turns.RunnableAt.IsZero() {
		return false
	}
	var next time.Duration
	err := a.interruptibly(func() (err error) {
		next, err = a.instance.NextTimer()
		return err
	})
	return err == nil && next > 0
}
