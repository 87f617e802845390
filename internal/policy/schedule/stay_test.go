package schedule

import (
	"testing"
	"time"
)

// One actor is in RAM with a request in progress, and another has stepped aside and waits to come back.
func TestAFullMailboxGetsNoLongTurnWhileAnothersAnswerWaits(t *testing.T) {
	const size = 600 * mib
	const plain = leastStay + 600*stayPerMiB
	for name, c := range map[string]struct {
		manyRequests, otherAnswers bool
		want                       time.Duration
	}{
		"short requests, and the other owes an answer":   {true, true, plain},
		"one slow request, and the other owes an answer": {false, true, firstAnswerStay},
		"short requests, and the other only has a hold":  {true, false, firstAnswerStay},
	} {
		table := New(2, crowdMemory, new(Predictor[int]))
		table.Update(0, State{Wants: true, Since: start, Expect: size})
		table.Plan(start)
		table.Update(1, State{Wants: true, Since: start, Awake: true, MayStepAside: true, SteppedAside: true, Answering: c.otherAnswers,
			Rung: Parked, Bytes: crowdFloor, Floor: crowdFloor, Expect: size})
		inRAM := State{Wants: true, Since: start, Awake: true, MayStepAside: true, Answering: true, Progressed: start,
			Bytes: size, Floor: crowdFloor, Expect: size}
		var turn time.Duration
		for turn < time.Minute && !table.Turn(0).StepAside {
			turn += crowdStep
			if c.manyRequests {
				inRAM.Progressed = start.Add(turn)
			}
			table.Update(0, inRAM)
			table.Plan(start.Add(turn))
		}
		if turn < c.want || turn > c.want+crowdStep {
			t.Errorf("%s: the turn lasted %v, want %v", name, turn, c.want)
		}
	}
}
