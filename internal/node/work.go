package node

import (
	"github.com/torpor-dev/torpor/internal/actor"
)

// An idle guest runs until it is frozen, and may work meanwhile, with no request and no hold. A crash that loses such work
// must count as a rollback, so the record is marked as soon as the guest has changed a file, written output or computed for long.
//
// The mark always comes before the work can show. An answer follows a delivery, which marks the record.
// So does the refusal of a closed port. Outbound traffic and a reader of the log wait for the mark at the gate.
// So no client can tell a guest that is lost with no mark from one that was frozen at its cut.
// That spares a server which only wakes to poll a rollback that would have lost nothing.
// A background actor is never frozen for being idle, so there each poll marks the record too. See lull.go.
// journal/unheld-work.md compares the other designs.

// Tally counts what a guest has done since its instance started. It is described at gvisor.Tally.
type Tally struct {
	Changes, Syncs uint64
	// Unknown is set if the guest's sandbox build cannot count. Such a guest is taken to change and to sync files whenever it runs.
	Unknown bool
}

// tallies has the guest's Tally as of the latest cut, and as of the two latest commits.
type tallies struct{ cut, head, previous Tally }

// startTallies is called before the guest of a new incarnation runs. base is its Tally as of the head.
func (inc *incarnation) startTallies(base Tally) {
	inc.tallies = tallies{cut: base, head: base, previous: base}
}

// changedSinceCut reports whether the guest has changed its files or written output since the latest cut.
func (a *localActor) changedSinceCut() bool {
	inc := a.inc
	if inc.instance == nil || inc.halted { // A reboot counts a rollback in any case.
		return false
	}
	now := inc.instance.Tally()
	if now.Unknown {
		return inc.progress.Dirty
	}
	return now.Changes != inc.tallies.cut.Changes
}

// workedSinceCut is changedSinceCut, and also true of a background actor that has computed for long.
// That one is never idle, so lifecycle.Computing does not follow it.
func (a *localActor) workedSinceCut(v view) bool {
	return a.changedSinceCut() || v.Background.On && v.Awake() && a.inc.lull.ComputedSinceCut()
}

// markCutWork follows a cut. If that holds a change which has come since the last look, it marks the record until the commit.
// It returns false if the incarnation has ended.
func (a *localActor) markCutWork(atCut Tally) bool {
	inc := a.inc
	if atCut.Changes != inc.tallies.cut.Changes && !inc.rec.Unsaved && !inc.halted && !a.markHeld() {
		return false
	}
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	inc.tallies.cut = atCut
	return true
}

// ChangesAreCut is part of gate.Guest.
func (inc *incarnation) ChangesAreCut() bool {
	now := inc.instance.Tally()
	inc.node.mu.Lock()
	defer inc.node.mu.Unlock()
	return !now.Unknown && now.Changes == inc.tallies.cut.Changes
}

// answerWorkCheck is for gate.Questions.Log. If the mark fails, the incarnation ends, and so the output is not confirmed.
func (a *localActor) answerWorkCheck(done chan struct{}) {
	defer close(done)
	if a.changedSinceCut() {
		a.markHeld()
	}
}

// recordAtCrash returns the incarnation's record, with the mark that the guest's last work has not yet been given.
func (a *localActor) recordAtCrash() actor.Record {
	rec := a.inc.rec
	rec.Unsaved = rec.Unsaved || a.changedSinceCut()
	return rec
}
