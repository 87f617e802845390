package schedule

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// loads is the state of an actor whose request came so long after the start, and will wake it from its packs.
func loads(after time.Duration) State {
	return State{Wants: true, Loading: true, Since: start.Add(after), Expect: 100}
}

// busyTable returns a table whose one worker is taken by "busy".
func busyTable() *Table[string] {
	table := New(1, 1000, next{})
	table.Update("busy", State{Wants: true, Awake: true, Bytes: 100})
	table.Plan(start)
	return table
}

func TestAWakeLoadsWithoutAWorkerAndKeepsItsPlace(t *testing.T) {
	table := busyTable()
	table.Update("first", loads(-3*time.Millisecond))
	wantOrders(t, table, map[string]Order{"busy": Run, "first": Load})
	if table.Turn("busy").Wanted {
		t.Error("a turn ends for a wake that cannot use the worker yet")
	}
	table.Update("second", loads(-2*time.Millisecond))
	wantOrders(t, table, map[string]Order{"first": Load, "second": None})

	table.EndLoading("first")
	table.Update("first", State{Wants: true, Awake: true, Bytes: 100, Since: start.Add(time.Second)})
	wantOrders(t, table, map[string]Order{"busy": Run, "first": None, "second": None})
	table.Remove("busy")
	wantOrders(t, table, map[string]Order{"first": Run, "second": Load})
	table.Remove("first")
	wantOrders(t, table, map[string]Order{"second": Run})
}

func TestAWakeThatLoadsHandsItsWorkerToOneThatCanUseIt(t *testing.T) {
	table := New(1, 1000, next{})
	table.Update("slow", loads(0))
	table.Update("quick", loads(time.Millisecond))
	wantOrders(t, table, map[string]Order{"slow": Run, "quick": Load})
	table.EndLoading("quick")
	wantOrders(t, table, map[string]Order{"slow": Load, "quick": Run})
}

func TestSomeWakesDoNotLoadWithoutAWorker(t *testing.T) {
	for name, change := range map[string]func(*State){
		"lacks RAM":           func(s *State) { s.Expect = 950 },
		"may try other nodes": func(s *State) { s.MayMove = true },
		"has a quota":         func(s *State) { s.Owner = Owner{Tenant: "t", Quota: 5} },
	} {
		table := busyTable()
		table.SetPermits("t", 5)
		s := loads(0)
		change(&s)
		table.Update(name, s)
		wantOrders(t, table, map[string]Order{name: None})
	}
}

func TestAWakeDoesNotLoadBehindBoots(t *testing.T) {
	boot := State{Wants: true, Booting: true, Since: start, Expect: 100}
	table := New(2, 1000, next{})
	table.Update("first boot", boot)
	table.Update("busy", State{Wants: true, Awake: true, Bytes: 100, Since: start})
	table.Plan(start)
	table.Update("second boot", boot)
	table.Update("wake", loads(time.Millisecond))
	wantOrders(t, table, map[string]Order{"second boot": None, "wake": None})
	if !table.Turn("busy").Ending {
		t.Error("the turn of the only guest that would give up its worker does not end")
	}
	table.Remove("busy")
	wantOrders(t, table, map[string]Order{"second boot": Run, "wake": None})
	table.Update("first boot", State{Wants: true, Awake: true, Bytes: 100})
	wantOrders(t, table, map[string]Order{"wake": Load})
}

func TestTheTurnThatEndsIsNotABoots(t *testing.T) {
	table := New(2, 1000, next{})
	table.Update("boot", State{Wants: true, Booting: true, Expect: 100})
	table.Plan(start.Add(-time.Second))
	table.Update("busy", State{Wants: true, Awake: true, Bytes: 100})
	table.Plan(start)
	table.Update("waiter", State{Wants: true, Awake: true, Bytes: 100, Since: start})
	table.Plan(start)
	if !table.Turn("busy").Ending {
		t.Error("the waiter has to wait for the boot")
	}
}

func TestAWakeThatLoadsKeepsItsWorkerFromOneThatCannotUseItOrMayMove(t *testing.T) {
	for name, s := range map[string]State{
		"new":             {Booting: true, Expect: 100},
		"frozen, booting": {Booting: true, Bytes: 100},
		"may move":        {MayMove: true, Bytes: 100},
	} {
		table := New(1, 1000, next{})
		table.Update("wake", loads(0))
		table.Plan(start)
		s.Wants = true
		s.Since = start.Add(time.Millisecond)
		table.Update(name, s)
		wantOrders(t, table, map[string]Order{"wake": Run, name: None})
	}
}

// Otherwise a short request could end before the worker came, and leave its actor asleep beside a free worker.
func TestAWakeWaitsForTheWorkerOfAnIdleActor(t *testing.T) {
	table := busyTable()
	table.Update("busy", State{Wants: true, Awake: true, Idle: true, Bytes: 100})
	table.Update("wake", loads(0))
	wantOrders(t, table, map[string]Order{"busy": Yield, "wake": None})
}

func TestAWakeThatMayMoveLoadsOnlyIfAWorkerIsAboutToBeFree(t *testing.T) {
	for age, want := range map[time.Duration]Order{0: None, time.Second - usualLoad/2: Load, 2 * time.Second: None} {
		table := busyTable()
		table.Update("busy", State{Wants: true, Awake: true, Bytes: 100, Length: time.Second})
		s := loads(0)
		s.MayMove = true
		table.Update("wake", s)
		table.Plan(start.Add(age))
		if got := table.Order("wake"); got != want {
			t.Errorf("%v into a request of 1 s, the wake has order %d, want %d", age, got, want)
		}
	}
}

func TestAnActiveActorLoadsThoughAStormFillsTheStage(t *testing.T) {
	table := busyTable()
	for i, k := range []string{"a", "b", "c"} {
		s := loads(time.Duration(i))
		s.Dormant = true
		table.Update(k, s)
	}
	wantOrders(t, table, map[string]Order{"a": Load, "b": None})
	table.Update("active", loads(time.Second))
	wantOrders(t, table, map[string]Order{"a": Load, "b": None, "active": Load})
}

func TestAWakeFromPacksIsExpectedToNeedWhatSuchWakesHave(t *testing.T) {
	var sizes Sizes[int]
	for k := range 20 {
		sizes.Observe(k, "kind", 1000)
	}
	sizes.Observe(-1, "kind", 8000)
	if got := sizes.ExpectFromPacks(-1, "kind"); got != 8000 {
		t.Errorf("before any such wake, an actor of 8000 bytes is expected to need %d", got)
	}
	for k := range 19 {
		sizes.ObserveFromPacks(k, "kind", 500)
	}
	got := [...]int64{sizes.ExpectFromPacks(0, "kind"), sizes.ExpectFromPacks(-1, "kind"), sizes.Expect(-1, "kind")}
	if want := [...]int64{500, 4000, 8000}; got != want {
		t.Errorf("the expected sizes are %d, want %d", got, want)
	}
	sizes.ObserveFromPacks(19, "kind", 1000)
	if got := sizes.ExpectFromPacks(-1, "kind"); got != 8000 {
		t.Errorf("after one wake that needed all, an actor of 8000 bytes is expected to need %d", got)
	}
}

func TestOthersLightWakesTakeLittleOffALargeActorsSize(t *testing.T) {
	var sizes Sizes[int]
	sizes.Observe(-1, "kind", 200<<20)
	for k := range 20 {
		sizes.Observe(k, "kind", 200<<20)
		sizes.ObserveFromPacks(k, "kind", 10<<20)
	}
	if got := sizes.ExpectFromPacks(-1, "kind"); got != 168<<20 {
		t.Errorf("an actor of 200 MiB is expected to need %d MiB", got>>20)
	}
}

// request is one that loads for some steps, and then computes for some, which it can do only on a worker.
type request struct {
	State
	load, compute int
	arrived       int
}

// step plays one step of the request under its order, and reports whether it has ended.
func (j *request) step(table *Table[int], k int) bool {
	order := table.Order(k)
	switch {
	case order != Run && order != Load:
		return false
	case j.load > 0:
		j.load--
	default:
		j.compute--
	}
	j.Awake = true
	j.Bytes = j.Expect
	j.Loading = j.load > 0
	table.Update(k, j.State)
	return j.compute == 0
}

// These are the bounds of the line and the stage, for random requests at up to twice what the workers can serve.
func TestTheLineAndTheStageKeepTheirBounds(t *testing.T) {
	const tick, longestLoad, longestCompute = 10 * time.Millisecond, 15, 50
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		workers := 1 + random.IntN(8)
		table := New(workers, int64(100*(workers+random.IntN(2*workers))), new(Predictor[int]))
		perTick := 2 * random.Float64() * float64(workers) / (longestCompute / 2)
		open := map[int]*request{}
		var order []int
		deadlines := map[int]int{}
		for now := 0; now < 1000 || len(open) > 0; now++ {
			at := start.Add(time.Duration(now) * tick)
			if now < 1000 && random.Float64() < perTick {
				j := &request{State: loads(at.Sub(start)), load: random.IntN(longestLoad), compute: 1 + random.IntN(longestCompute), arrived: now}
				j.Loading = j.load > 0
				// A request waits for those that came before it, shared among the workers, and for one more turn of each kind.
				deadlines[now] = now + (len(open)/workers+3)*(longestLoad+longestCompute+1)
				open[now] = j
				order = append(order, now)
				table.Update(now, j.State)
			}
			table.Plan(at)

			var running, staged, loaded int
			var bytes int64
			for k, j := range open {
				switch order := table.Order(k); {
				case order == Run:
					running++
				case order == Load && !j.Loading:
					t.Fatalf("seed %d: a guest that has loaded may run without a worker", seed)
				case order == Load:
					staged++
				case j.Awake:
					staged++
					loaded++
				default:
					continue
				}
				bytes += j.Expect
			}
			switch {
			case running > workers || staged > table.stageSize() || bytes > table.Memory():
				t.Fatalf("seed %d: on %d workers, %d run and %d are staged, in %d bytes", seed, workers, running, staged, bytes)
			case loaded > 0 && running < workers:
				t.Fatalf("seed %d: a worker is free, and a guest that has loaded waits", seed)
			}
			for _, k := range order {
				j := open[k]
				if j != nil && now > deadlines[k] {
					t.Fatalf("seed %d: a request of step %d has not ended by step %d", seed, j.arrived, now)
				}
				if j != nil && j.step(table, k) {
					table.Remove(k)
					delete(open, k)
				}
			}
		}
	}
}

func TestOldWakesThatHaveLoadedDoNotStarveAnActorThatWasPreempted(t *testing.T) {
	table := busyTable()
	for i := range 20 {
		table.Update(fmt.Sprint(i), loads(time.Duration(i)-time.Minute))
	}
	table.Plan(start)
	table.Update("busy", State{Awake: true, Bytes: 100})
	table.Update("busy", State{Wants: true, Awake: true, Bytes: 100, Since: start.Add(time.Millisecond)})
	for turn := 0; table.Order("busy") != Run; turn++ {
		if turn > 3 {
			t.Fatalf("%d wakes have gone before it", turn)
		}
		table.Remove(fmt.Sprint(turn - 1))
		table.EndLoading(fmt.Sprint(turn))
		table.Plan(start.Add(time.Duration(1+turn) * time.Second))
	}
}
