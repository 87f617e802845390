package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
)

// The cap lets in six of the commands, and after that none of the short requests, which are as large.
func TestWorkInProgressDoesNotStandStillForLong(t *testing.T) {
	if err := playCommands(false); err != nil {
		t.Error(err)
	}
}

// These actors have no call open, so the cap counts them.
func TestLongBuildsShutNoWakeOut(t *testing.T) {
	t.Run("turns", func(t *testing.T) { knownbug.Expect(t, "EAS-1", playTurnsInRAM(t, false)) })
	t.Run("backlog", func(t *testing.T) { knownbug.Expect(t, "EAS-1", playBacklog(endlessBuild)) })
	t.Run("storm", func(t *testing.T) { knownbug.Expect(t, "EAS-1", playStormBesideHogs(false)) })
}

// The cap does not count these actors.
func TestWorkThatHasCallsOpenDoesNotStandStillForLong(t *testing.T) {
	knownbug.Expect(t, "KB-27", playCommands(true))
}

// playCommands has twelve actors run commands on a node with room for two, while short requests for other actors keep coming.
// It returns an error if a command stands still for long.
func playCommands(calls bool) error {
	const size, limit = crowdMemory / 3, 10 * time.Second
	table := New(4, crowdMemory, new(Predictor[int]))
	models := make([]*model, 13)
	var longest time.Duration
	for now := start; now.Sub(start) < 10*time.Minute; now = now.Add(crowdStep) {
		for k, m := range models {
			if m == nil {
				m = &model{habit: computes, size: size, calls: calls, State: State{Wants: true, Since: now, Expect: size}}
				models[k] = m
			}
			table.Update(k, m.State)
		}
		table.Plan(now)
		for k, m := range models {
			m.step(table, k, now)
			if m.Awake && !m.wantedAt.IsZero() {
				longest = max(longest, now.Sub(m.wantedAt))
			}
		}
		if models[0].Awake {
			table.Remove(0)
			models[0] = nil
		}
	}
	if longest > limit {
		return fmt.Errorf("a command stood still for %v", longest)
	}
	return nil
}

// The store hangs, so the saves of the actors that have grown neither end nor fail.
func TestAHungSaveOfAGrownActorHoldsUpNoOther(t *testing.T) {
	table := grownTable(func(s *State) { s.Saving = true }, 400, 400, 400)
	table.Plan(start.Add(stopFor))
	table.Plan(start.Add(time.Minute))
	if table.Order("bystander") != Run {
		t.Error("an actor that is in RAM and has not grown has had no worker for a minute")
	}

	for k := range 3 {
		failed := State{Awake: true, Bytes: 400 * mib, Floor: 20 * mib}
		pin(&failed)
		table.Update(fmt.Sprint(k), failed)
	}
	table.Plan(start.Add(2 * time.Minute))
	if table.Order("bystander") != Run {
		t.Error("the bystander has no worker even once those saves have failed")
	}
}

// The caller's last save has failed, and it is not saved again during its request. That request waits for the callee, which is parked.
func TestACallerWhoseSaveHasFailedKeepsNoCalleeOut(t *testing.T) {
	table := New(2, 1000*mib, next{})
	caller := State{Awake: true, Blocked: true, Answering: true, Bytes: 700 * mib, Floor: 20 * mib}
	callee := State{Wants: true, Since: start, Awake: true, SteppedAside: true, Bytes: 20 * mib, Expect: 700 * mib}
	callee.Rung = Parked
	caller.Pinned = true
	caller.MayStepAside = true // As TestACallerWhoseSaveHasFailedStepsAside in package lifecycle has it.
	table.Update("caller", caller)
	table.Update("callee", callee)
	for now := start; now.Sub(start) < 10*time.Minute; now = now.Add(time.Second) {
		table.Plan(now)
	}
	if table.Order("callee") != Run && !table.Turn("caller").StepAside {
		t.Error("the callee has no worker, and no room is being made for it")
	}
}
