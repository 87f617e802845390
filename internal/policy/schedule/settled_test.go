package schedule

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestASettledTableHasNothingNewToDecide(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	table := New(3, 1<<30, new(Predictor[int]))
	now := time.Unix(1, 0)
	settled := 0
	for step := range 50_000 {
		k := random.IntN(5)
		running := table.Order(k) == Run
		s := State{Wants: running != (random.IntN(8) == 0), Bytes: int64(100+random.IntN(120)) << 20}
		s.Awake = running && s.Wants
		s.Idle = s.Awake && random.IntN(2) == 0
		table.Update(k, s)
		if !table.Settled() {
			table.Plan(now)
			continue
		}
		settled++
		if random.IntN(3) == 0 {
			if changed := table.Plan(now); len(changed) > 0 {
				t.Fatalf("at step %d, a settled table had news for %v", step, changed)
			}
		}
	}
	if settled < 1000 {
		t.Errorf("the table was settled only %d times", settled)
	}
}
