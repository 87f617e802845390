package schedule

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// grownTable has a bystander of 300 MiB, and builders that were small and now hold the given MiB. All but the first have a worker.
func grownTable(change func(*State), sizes ...int64) *Table[string] {
	table := New(len(sizes), 1000*mib, next{})
	busy := func(size int64) State {
		return State{Wants: true, Awake: true, MayStepAside: true, Since: start, Bytes: size * mib, Floor: 20 * mib}
	}
	for i := range sizes {
		table.Update(fmt.Sprint(i), busy(30))
	}
	table.Plan(start)
	table.Update("bystander", busy(300))
	table.Plan(start)
	table.Update("0", State{})
	for i, size := range sizes {
		s := busy(size)
		change(&s)
		table.Update(fmt.Sprint(i), s)
	}
	table.Plan(start)
	return table
}

func TestActorsThatGrowPastTheBoundAreStoppedAndThenLowered(t *testing.T) {
	table := grownTable(func(*State) {}, 200, 250, 300)
	for k, want := range map[string]bool{"0": true, "1": true, "2": false, "bystander": false} {
		if got := table.Turn(k); got.Withheld != want || got.StepAside {
			t.Errorf("actor %s has the turn %+v, want Withheld to be %v", k, got, want)
		}
	}
	if table.Order("0") != None || table.Order("bystander") != Run {
		t.Errorf("the worker should go to the bystander, but the orders are %d and %d", table.Order("0"), table.Order("bystander"))
	}
	table.Plan(start.Add(stopFor))
	for k, want := range map[string]bool{"0": true, "1": false, "2": false, "bystander": false} {
		if got := table.Turn(k); got.StepAside != want {
			t.Errorf("actor %s has the turn %+v, want StepAside to be %v", k, got, want)
		}
	}
}

func pin(s *State) {
	s.MayStepAside = false
	s.MayAwaitSave = true
	s.Pinned = true
}

func TestEvenTheLargestActorStopsGrowingWhileItCannotBeSaved(t *testing.T) {
	table := grownTable(pin, 30, 800)
	if !table.Turn("1").Withheld || table.Turn("0").Withheld || table.Turn("bystander").Withheld {
		t.Errorf("the turns are %+v, %+v and %+v", table.Turn("0"), table.Turn("1"), table.Turn("bystander"))
	}
}

// Clients' requests and connections have taken RAM from the actors, which are busy and do not grow.
func TestBusyActorsMakeRoomWhenTheirPartShrinks(t *testing.T) {
	table := New(4, 1000, next{})
	for i := range 3 {
		table.Update(fmt.Sprint(i), State{Awake: true, MayStepAside: true, Bytes: 300, Floor: 20})
	}
	table.Plan(start)
	for _, c := range []struct{ memory, aside int64 }{{700, 1}, {100, 2}} {
		table.SetMemory(c.memory)
		table.Plan(start)
		table.Plan(start.Add(overFor))
		var aside int64
		for i := range 3 {
			if table.Turn(fmt.Sprint(i)).StepAside {
				aside++
			}
		}
		if aside != c.aside {
			t.Errorf("with %d bytes, %d actors step aside, want %d", c.memory, aside, c.aside)
		}
	}
}

func TestActorsThatCannotBeSavedStopGrowingAndHoldUpNoOther(t *testing.T) {
	table := grownTable(pin, 400, 400, 400)
	table.Plan(start.Add(time.Hour))
	for _, k := range []string{"0", "1", "2"} {
		if got := table.Turn(k); !got.Withheld || got.StepAside {
			t.Errorf("actor %s has the turn %+v", k, got)
		}
	}
	if table.Order("bystander") != Run {
		t.Error("the bystander has no worker")
	}
}

// builder is a model of an actor under a hold that grows by 40 MiB in each step in which it runs, up to its size.
type builder struct {
	State
	size, reached int64
	loweredAt     time.Time
}

func (b *builder) step(table *Table[int], k int, now time.Time) {
	turn := table.Turn(k)
	switch {
	case b.Moving != NoMove && now.Before(b.loweredAt):
	case b.Moving != NoMove:
		b.Ladder = Ladder{Rung: Parked}
		b.Bytes = crowdFloor
	case turn.StepAside:
		b.Wants = false
		b.SteppedAside = true
		b.Moving = table.Move(k)
		b.loweredAt = now.Add(3 * time.Second)
	case table.Order(k) == Run && b.Wants:
		if !turn.Withheld {
			b.reached = min(b.reached+40*mib, b.size)
		}
		b.State = State{Awake: true, MayStepAside: true, Floor: crowdFloor, Bytes: b.reached, Expect: b.reached}
	case !b.Wants && b.reached < b.size:
		b.Wants = true
		b.Since = now
	}
}

// Many small actors each begin a build at the same moment. All of them finish, and the node stays near its bound.
func TestACrowdThatGrowsAtOnceTakesTurns(t *testing.T) {
	const workers, largest = 4, 400 * mib
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		table := New(workers, crowdMemory, new(Predictor[int]))
		builders := make([]*builder, 5+random.IntN(35))
		for k := range builders {
			builders[k] = &builder{size: largest - random.Int64N(300)*mib, reached: 20 * mib}
			builders[k].State = State{Awake: true, MayStepAside: true, Floor: crowdFloor, Bytes: 20 * mib}
		}
		unfinished := len(builders)
		for now := start; unfinished > 0; now = now.Add(crowdStep) {
			for k, b := range builders {
				table.Update(k, b.State)
			}
			table.Plan(now)
			var held int64
			unfinished = 0
			for k, b := range builders {
				b.step(table, k, now)
				held += b.Bytes
				if b.reached < b.size {
					unfinished++
				}
			}
			if held > crowdMemory+largest+workers*40*mib {
				t.Fatalf("with seed %d, the actors hold %d MiB", seed, held/mib)
			}
			if now.Sub(start) > 15*time.Minute {
				t.Fatalf("with seed %d, %d builds have not finished", seed, unfinished)
			}
		}
	}
}

func TestOnAFullMachineTheLargestWaitsForTheOthersToMakeRoom(t *testing.T) {
	table := grownTable(func(*State) {}, 200, 250, 300)
	table.SetMachineRoom(1000 * mib)
	table.Plan(start.Add(stopFor))
	if got := table.Turn("2"); !got.Withheld || got.StepAside {
		t.Errorf("the largest has the turn %+v", got)
	}
	table.Update("0", State{})
	table.Plan(start.Add(2 * stopFor))
	if got := table.Turn("2"); got.Withheld {
		t.Errorf("once there is room, the largest has the turn %+v", got)
	}
}

// To step aside would put more writes on the disk that the sleeper's save is waiting for.
func TestAnActorThatHasGrownFirstWaitsForASaveThatWillMakeRoom(t *testing.T) {
	table := grownTable(func(*State) {}, 200, 250, 300)
	table.Update("bystander", State{Bytes: 300 * mib, Saving: true})
	table.Plan(start.Add(awaitSavesFor - time.Second))
	if got := table.Turn("0"); table.Order("bystander") != Evict || !got.Withheld || got.StepAside {
		t.Errorf("the sleeper has the order %d, and the smallest that has grown the turn %+v", table.Order("bystander"), got)
	}
	table.Plan(start.Add(awaitSavesFor))
	if !table.Turn("0").StepAside {
		t.Error("it waits for a save that may never end")
	}
}

// The store hangs, and each actor that gets a worker grows. The steady one goes on, unless the machine itself is full.
func TestEachFurtherActorThatGrowsDoublesThePause(t *testing.T) {
	table := grownTable(func(s *State) { s.Saving = true }, 600, 600, 600)
	waiter := func(size int64) State {
		return State{Wants: true, Awake: true, MayStepAside: true, Since: start, Bytes: size * mib}
	}
	table.Remove("bystander")
	wantOrder := func(k string, want Order, at time.Duration) {
		t.Helper()
		table.Update(k, State{Awake: true, MayStepAside: true, Bytes: mib})
		table.Update(k, waiter(1))
		table.Plan(start.Add(at))
		if got := table.Order(k); got != want {
			t.Errorf("after %v, %s has the order %d, want %d", at, k, got, want)
		}
	}
	wantOrder("steady", None, firstPause-time.Second)
	wantOrder("steady", Run, firstPause)
	table.Update("grower", waiter(100))
	wantOrder("untried", None, firstPause)
	wantOrder("steady", Run, 2*firstPause)
	wantOrder("untried", None, 3*firstPause-time.Second)
	table.Update("steady", State{})
	wantOrder("untried", Run, 3*firstPause)
	table.SetMachineRoom(1000 * mib)
	wantOrder("untried", None, time.Hour)
}

// Such a report says only that the worker is free. If it took the actor out of the count, two actors would let each other run by turns.
func TestTheReportOfAStopLetsNoOtherGrownActorRun(t *testing.T) {
	table := grownTable(func(*State) {}, 200, 250, 300)
	table.Update("1", State{Awake: true, Bytes: 250 * mib})
	table.Update("2", State{Awake: true, Bytes: 300 * mib})
	wantOrders(t, table, map[string]Order{"0": None})
}
