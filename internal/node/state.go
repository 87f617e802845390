package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// state says what a node has of an actor. Only this file changes it, and with it localActor.instance and localActor.inc.
type state uint8

const (
	absent  state = iota // The actor is asleep on disk or in the store. The node has no instance and no incarnation.
	cached               // The node has a frozen instance on some rung, which equals the checkpoint at cachedRoot, and no incarnation.
	bare                 // The node has an incarnation, whose instance is being started or has just been thrown away.
	frozen               // The node has an incarnation, whose guest is asleep, and has yet to be saved or released.
	resting              // The node has an incarnation, whose guest is asleep on some rung, and equals the head.
	stopped              // The guest is in the middle of its work, without a worker. Clients see it as "waiting".
	running              // The guest is on a worker.
)

func (s state) String() string {
	return [...]string{"absent", "cached", "bare", "frozen", "resting", "stopped", "running"}[s]
}

// enter changes the state, which must be one of from.
func (a *localActor) enter(to state, from ...state) {
	if !slices.Contains(from, a.state) {
		panic(fmt.Sprintf("actor %s cannot go from %v to %v", a.id, a.state, to))
	}
	a.state = to
}

// These have the meanings that they have in lifecycle.Facts.
func (a *localActor) awake() bool   { return a.running() || a.stopped() }
func (a *localActor) running() bool { return a.state == running }
func (a *localActor) stopped() bool { return a.state == stopped }

// adoptCache makes a frozen instance of rec's head the actor's. from is the value that Torpor-Woke-From will have.
func (a *localActor) adoptCache(instance Instance, rec actor.Record, from string) {
	a.enter(cached, absent)
	a.instance = instance
	a.booting = false
	a.cachedRoot = rec.Head.Root
	a.disk = rec.Limits.Disk
	a.memory = memoryState{partial: true, comingFrom: from}
}

// adoptIncarnation opens the gate of an incarnation that the registry has just accepted, and makes it the actor's.
func (a *localActor) adoptIncarnation(inc *incarnation) {
	if a.instance == nil {
		a.enter(bare, absent)
	} else {
		a.enter(frozen, cached)
	}
	inc.gate.Open(inc.rec.Revision)
	a.inc = inc
	a.fence = inc.rec.Fence
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	a.endIncarnation = inc.end
	a.lastFence = inc.rec.Fence
}

// adoptInstance makes an instance that has just started from rec the actor's.
func (a *localActor) adoptInstance(instance Instance, rec actor.Record, template actor.Template) {
	a.enter(running, bare)
	a.instance = instance
	a.booting = rec.Head.Build == ""
	a.memory = memoryState{}
	fromWarmTemplate := rec.Head.Root.IsZero() && template.Build != ""
	if restored := rec.Head.Build != "" || fromWarmTemplate; restored {
		a.memory = memoryState{partial: true, ownPacks: rec.Head.Build != "", wokeFrom: schedule.Closed}
	}
}

// noteWoken follows a thaw, or the start of an instance.
func (a *localActor) noteWoken() {
	a.enter(running, frozen, running)
	a.inc.noteThaw()
	a.inc.awake.start()
	a.inc.progress.Dirty = true
	a.keepRunning = false
	a.dropped = false
}

// noteStopped follows a stop, and frees the worker.
func (a *localActor) noteStopped(preempted bool) {
	a.enter(stopped, running)
	a.turns.NoteStop(time.Now(), preempted)
	if !preempted {
		a.endCutGrace()
	}
	a.updateScheduler(schedule.State{})
}

// noteLoaded follows a stop at the end of the guest's loading. It had no worker to free, and keeps its place in the line for one.
func (a *localActor) noteLoaded() {
	a.enter(stopped, running)
	a.turns.NoteLoaded(time.Now())
}

// noteContinued follows the end of a stop.
func (a *localActor) noteContinued() {
	a.enter(running, stopped)
	a.turns.NoteContinue(time.Now())
	a.inc.progress.Dirty = true
}

// noteFrozen follows a freeze.
func (a *localActor) noteFrozen(now time.Time) {
	if a.stopped() { // Even if the guest has not run since its last cut, the ledger may have kept an answer since.
		a.inc.progress.Dirty = true
	}
	a.enter(frozen, running, stopped)
	a.inc.awake.stop()
	a.yielded = now
	a.memory.beforeAside = 0
}

// rest follows the commit of a sleeping guest's last work. It resets the guest's outbound connections, as a release would.
func (a *localActor) rest() {
	a.enter(resting, frozen)
	a.instance.SetGate(nil)
	a.inc.progress.DueAt = time.Time{}
}

// endRest comes before the thaw of a resting guest.
func (a *localActor) endRest() {
	a.enter(frozen, resting)
	a.instance.SetGate(a.inc.outbound)
}

// noteHalted follows the end of the guest's processes in a reboot.
func (a *localActor) noteHalted() {
	a.enter(frozen, running, stopped, frozen, resting)
	a.keepRunning = false
	inc := a.inc
	inc.halted = true
	inc.progress.Dirty = true
	inc.progress.AllowSaveNow()
}

// detachInstance takes the instance from the actor, for the caller to close.
func (a *localActor) detachInstance() Instance {
	if a.inc == nil {
		a.enter(absent, cached)
	} else {
		a.enter(bare, frozen, resting, stopped, running)
	}
	a.stopMove()
	instance := a.instance
	a.instance = nil
	a.straying = straying{}
	return instance
}

// afterEnd forgets an incarnation that has ended in the registry, by a failure or by a release.
func (a *localActor) afterEnd() {
	inc := a.inc
	a.node.mu.Lock()
	a.published = nil
	a.mailbox.Reset()
	a.node.mu.Unlock()
	rb := a.rebootFor(inc.activated.Fence)
	if rb != nil {
		a.discard() // The instance may have been halted, so it is no cache of the head.
	}
	if a.instance == nil {
		a.enter(absent, bare)
	} else {
		a.enter(cached, frozen, resting)
	}
	close(inc.endRecorded)
	a.fence = inc.activated.Fence + 1
	a.inc = nil
	a.keepRunning = false
	a.noteSave(nil)
	if rb != nil {
		rb.incarnationEnded(inc)
	}
}
