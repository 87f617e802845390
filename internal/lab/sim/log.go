package sim

import (
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// nodeLog is the log that a node has now. Its entries are kept with their actors, in simActor.logged.
// It is served beside the registry, as its anchors are, but it does not wait in the registry's queues.
type nodeLog struct{ sealed bool }

// askLog runs use once the node has a log that is open. It takes a new one if its own has been sealed.
// It fails unless the node still holds the actor under that fence.
func (n *node) askLog(t *task, deadline, cost time.Duration, s *simActor, fence actor.Fence, use func()) error {
	logs := n.registry.logs
	for {
		var used bool
		err := n.askMembers(t, deadline, func() time.Duration { return cost }, func() error {
			log := logs[n.self.Holder]
			used = !log.sealed && s.seenHeld[log] == fence
			if used {
				use()
			}
			return nil
		})
		if err != nil || used {
			return err
		}
		// Somebody has sealed a log of this node's since the registry last showed the incarnation.
		err = n.askWithLease(t, deadline, true, func() error {
			if logs[n.self.Holder].sealed {
				logs[n.self.Holder] = new(nodeLog)
			}
			switch {
			case s.rec.Fence != fence || s.rec.Holder != n.self.Holder:
				return actor.ErrFenced
			case n.registry.leased[n.self.Holder] == nil:
				return errNoLease
			}
			s.noteHeld(logs[n.self.Holder])
			return nil
		})
		if err != nil {
			return err
		}
	}
}

// noteHeld notes that the actor's incarnation had not ended when its holder took a log.
func (s *simActor) noteHeld(log *nodeLog) {
	if s.seenHeld == nil {
		s.seenHeld = map[*nodeLog]actor.Fence{}
	}
	s.seenHeld[log] = s.rec.Fence
}

// confirm is the gate.
func (n *node) confirm(t *task, deadline time.Duration, s *simActor, fence actor.Fence) error {
	if n.cfg.noGate {
		return nil
	}
	return n.askLog(t, deadline, 0, s, fence, func() {})
}

// apply makes one of the node's own steps. A deliver goes to its log.
func (n *node) apply(t *task, deadline time.Duration, s *simActor, step ownership.Step) (actor.Record, []actor.Entry, error) {
	if step.Work {
		add := func() { s.logged = append(s.logged, ownership.LogEntryOf(step)) }
		return step.Record, nil, n.askLog(t, deadline, n.cfg.Costs.LogAppend, s, step.Record.Fence, add)
	}
	if !step.Record.Held() {
		delete(s.seenHeld, n.registry.logs[n.self.Holder]) // This closes the gate.
		saved := func(e actor.Entry) bool { return e.Seq <= step.Clear }
		step.Add = slices.DeleteFunc(ownership.CatchUp(s.rec, s.logged).Add, saved)
	}
	return n.transact(t, deadline, s, step, nil)
}

// reap seals the log of the holder of rec, and ends the incarnation with what that log has.
func (n *node) reap(t *task, deadline time.Duration, s *simActor, rec actor.Record) (actor.Record, error) {
	var sealed *nodeLog
	var caughtUp ownership.Step
	err := n.askMembers(t, deadline, func() time.Duration { return n.cfg.Costs.LogAppend }, func() error {
		sealed = n.registry.logs[rec.Holder]
		sealed.sealed = !n.cfg.noSeal
		caughtUp = ownership.CatchUp(rec, s.logged)
		return nil
	})
	if err != nil {
		return rec, err
	}
	step := ownership.Reap(caughtUp.Record)
	step.Add = caughtUp.Add
	reaped, _, err := n.transact(t, deadline, s, step, sealed)
	return reaped, err
}
