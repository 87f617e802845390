package schedule

import (
	"fmt"
	"testing"
	"time"
)

const mib = 1 << 20

// workspace is the state of a sleeping actor of 600 MiB, whose wake from packs is slow.
func workspace(on Rung) State {
	l := Ladder{Rung: on, Footprint: [Closed]int64{600 * mib, 200 * mib, 70 * mib}, Image: 130 * mib, Whole: true,
		Cost: WakeCosts{0, 100 * time.Millisecond, 200 * time.Millisecond, 1500 * time.Millisecond}}
	if on == Parked {
		l.Disk = l.Image
	}
	return State{Bytes: l.Footprint[on], Expect: l.Footprint[Frozen], Ladder: l}
}

func with(reason Reason, s State) State {
	s.Reason = reason
	return s
}

func waiting(s State) State {
	s.Wants = true
	s.Since = start
	return s
}

func wantMoves(t *testing.T, table *Table[string], want map[string]Move) {
	t.Helper()
	table.Plan(start)
	for k, move := range want {
		if got := table.Move(k); got != move {
			t.Errorf("%s has move %d, want %d", k, got, move)
		}
	}
}

func TestGuestsAreLoweredAheadOfNeedAndNoneIsClosed(t *testing.T) {
	table := New(2, 2400*mib, next{"soon": time.Second, "later": time.Minute, "last": time.Hour})
	for _, k := range []string{"soon", "later", "last"} {
		table.Update(k, workspace(Frozen))
	}
	wantMoves(t, table, map[string]Move{"soon": NoMove, "later": NoMove, "last": Compress})
	wantOrders(t, table, map[string]Order{"soon": None, "later": None, "last": None})

	moving := workspace(Frozen)
	moving.Moving = Compress
	table.Update("last", moving)
	wantMoves(t, table, map[string]Move{"soon": NoMove, "later": NoMove})
}

func TestWhatIsCheapToGetBackGoesFirst(t *testing.T) {
	table := New(2, 1300*mib, next{"costly": time.Minute, "cheap": time.Second})
	cheap := workspace(Frozen)
	cheap.Cost[Closed] = time.Millisecond
	table.Update("costly", workspace(Frozen))
	table.Update("cheap", cheap)
	wantOrders(t, table, map[string]Order{"costly": None, "cheap": Evict})
}

func TestAParkedGuestIsClosedOnlyIfItIsLongGoneOrTheBoundNeedsIt(t *testing.T) {
	table := New(2, 900*mib, next{"hot": time.Second, "warm": time.Minute, "gone": 24 * time.Hour})
	table.Update("hot", workspace(Frozen))
	table.Update("warm", workspace(Parked))
	table.Update("gone", workspace(Parked))
	wantOrders(t, table, map[string]Order{"hot": None, "warm": None, "gone": Evict})

	table.Remove("gone")
	table.Update("hot", State{Wants: true, Bytes: 760 * mib})
	wantOrders(t, table, map[string]Order{"warm": None})
	table.Update("hot", State{Wants: true, Bytes: 800 * mib})
	wantOrders(t, table, map[string]Order{"warm": Evict})
}

func TestANodeFullOfParkedGuestsClosesThemAheadOfNeed(t *testing.T) {
	table := New(2, 1000*mib, next{"0": time.Minute})
	for i := range 13 {
		table.Update(fmt.Sprint(i), workspace(Parked))
	}
	wantOrders(t, table, map[string]Order{"0": Evict, "1": None})
}

func TestOnlyAFewAreLoweredAtOnce(t *testing.T) {
	table := New(2, 7000*mib, next{})
	for i := range 10 {
		table.Update(fmt.Sprint(i), workspace(Frozen))
	}
	table.Update("busy", State{Wants: true, Bytes: 700 * mib})
	if changed := table.Plan(start); len(changed) != 3 { // with the one that runs
		t.Errorf("%v have new orders or moves, want two of the sleepers", changed)
	}
}

func TestAParkedGuestWakesOnlyWhenItFits(t *testing.T) {
	table := New(2, 1000*mib, next{})
	table.Update("frozen", workspace(Frozen))
	table.Update("parked", waiting(workspace(Parked)))
	wantOrders(t, table, map[string]Order{"frozen": None, "parked": None})
	wantMoves(t, table, map[string]Move{"frozen": Compress})

	table.Plan(start.Add(2 * longWait))
	if table.Order("frozen") != Evict {
		t.Error("a lowering that does not end keeps a wake waiting for good")
	}
	table.Update("frozen", workspace(Compressed))
	wantOrders(t, table, map[string]Order{"frozen": None, "parked": Run})
}

func TestALongWaitForAWorkerClosesNothing(t *testing.T) {
	table := New(1, 1400*mib, next{})
	table.Update("busy", State{Wants: true, Bytes: 600 * mib})
	table.Update("frozen", workspace(Frozen))
	table.Plan(start)
	table.Update("parked", waiting(workspace(Parked)))
	table.Plan(start.Add(2 * longWait))
	if table.Order("frozen") != None || !table.Move("frozen").Lowers() {
		t.Errorf("the sleeper has order %d and move %d, want it lowered", table.Order("frozen"), table.Move("frozen"))
	}
}

func TestLoweredGuestsKeepToTheirDiskAndTheirNumber(t *testing.T) {
	for _, limit := range []struct {
		disk   int64
		guests int
	}{{270 * mib, 100}, {1 << 40, 1}} {
		table := New(2, 100_000*mib, next{"soon": time.Second, "late": time.Hour})
		table.LimitLowered(limit.disk, limit.guests)
		table.Update("soon", workspace(Parked))
		table.Update("late", workspace(Parked))
		wantOrders(t, table, map[string]Order{"soon": None, "late": Evict})
	}
}

func TestHintsGetHalfOfTheRAMAndYieldToWakes(t *testing.T) {
	table := New(8, 2600*mib, next{})
	for _, k := range []string{"a", "b", "c"} {
		table.Update(k, with(Hinted, workspace(Parked)))
	}
	wantMoves(t, table, map[string]Move{"a": Fill, "b": Fill, "c": NoMove})

	filled := with(Hinted, workspace(Frozen))
	filled.Filled = true
	table.Update("a", filled)
	table.Update("b", filled)
	wantMoves(t, table, map[string]Move{"a": NoMove, "b": NoMove, "c": NoMove})

	table.Update("real", waiting(State{Expect: 2500 * mib}))
	wantOrders(t, table, map[string]Order{"a": Evict, "b": Evict})
}

func TestOnlyATrustedHintClosesOthers(t *testing.T) {
	for reason, want := range map[Reason]Order{Doubted: None, Costly: None, Expected: None, Hinted: Evict} {
		table := New(2, 1000*mib, next{})
		table.Update("other", State{Bytes: 600 * mib})
		table.Update("a", with(reason, workspace(Parked)))
		wantOrders(t, table, map[string]Order{"other": want})
		wantMoves(t, table, map[string]Move{"a": NoMove})
	}
}

func TestNothingIsFilledUnaskedWhileTheNodeIsBusy(t *testing.T) {
	table := New(1, 10_000*mib, next{})
	partial := with(Costly, workspace(Frozen))
	partial.Bytes = 200 * mib
	table.Update("partial", partial)
	wantMoves(t, table, map[string]Move{"partial": Fill})

	table.SetDelay(2 * slowLink)
	wantMoves(t, table, map[string]Move{"partial": NoMove})
	table.SetDelay(0)
	table.Update("running", State{Wants: true})
	table.Update("waiting", State{Wants: true, Since: start})
	wantMoves(t, table, map[string]Move{"partial": NoMove})
}

func TestHintsThatLeadToNothingAreDoubted(t *testing.T) {
	var p Predictor[string]
	now := start
	for i := range idleHints + 1 {
		now = now.Add(time.Minute)
		if trusted := p.Hint("a", now); trusted != (i < idleHints) {
			t.Errorf("hint %d is trusted: %v", i+1, trusted)
		}
	}
	p.Observe("a", now)
	if !p.Hint("a", now) {
		t.Error("a request does not restore trust")
	}
}

func TestOnlyARhythmIsDue(t *testing.T) {
	var p Predictor[string]
	for i := range rhythmGaps + 1 {
		p.Observe("steady", start.Add(time.Duration(i)*time.Minute))
		p.Observe("erratic", start.Add(time.Duration(i*i)*time.Minute))
	}
	if got, want := p.Due("steady"), start.Add((rhythmGaps+1)*time.Minute); !got.Equal(want) {
		t.Errorf("the steady actor is due at %v, want %v", got, want)
	}
	if got := p.Due("erratic"); !got.IsZero() {
		t.Errorf("the erratic actor is due at %v", got)
	}
}

func TestNoGuestIsParkedAtTheCostOfAnotherWhileCompressionMakesRoom(t *testing.T) {
	newTable := func() *Table[string] {
		table := New(2, 2400*mib, next{"cold": 10 * time.Minute, "colder": 15 * time.Minute, "a": time.Second, "b": 2 * time.Second})
		table.LimitLowered(280*mib, 100) // A second image fits, but passes the mark at which the coldest is closed.
		table.Update("colder", workspace(Parked))
		table.Update("cold", workspace(Compressed))
		return table
	}
	table := newTable()
	table.Update("a", workspace(Frozen))
	table.Update("b", workspace(Frozen))
	table.Update("busy", State{Wants: true, Bytes: 300 * mib})
	wantMoves(t, table, map[string]Move{"cold": NoMove, "b": Compress})
	wantOrders(t, table, map[string]Order{"cold": None, "colder": None})

	table = newTable()
	table.Update("busy", State{Wants: true, Bytes: 1600 * mib})
	wantMoves(t, table, map[string]Move{"cold": Park})
}

func TestALoweringWaitsForAWakeFromAnImageWhileThereIsRoom(t *testing.T) {
	table := New(2, 8000*mib, next{"0": time.Hour})
	for i := range 11 {
		table.Update(fmt.Sprint(i), workspace(Frozen))
	}
	waking := waiting(workspace(Compressed))
	waking.Imaged = true
	table.Update("waking", waking)
	wantMoves(t, table, map[string]Move{"0": NoMove})

	table.Update("grown", State{Wants: true, Bytes: 400 * mib})
	wantMoves(t, table, map[string]Move{"0": Park})
	table.Remove("grown")

	waking.Idle = true
	table.Update("waking", waking)
	wantMoves(t, table, map[string]Move{"0": Compress})
}

func TestALargeNodeKeepsFreeOnlyWhatItsWorkersCanUse(t *testing.T) {
	for workers, want := range map[int]Move{4: NoMove, 16: Compress} {
		table := New(workers, 40_000*mib, next{"0": time.Hour})
		for i := range 62 {
			table.Update(fmt.Sprint(i), workspace(Frozen))
		}
		wantMoves(t, table, map[string]Move{"0": want})
	}
}

func TestCostsCountTheSandboxesThatCameSinceAnActorSlept(t *testing.T) {
	var costs Costs[int]
	for k := range 10 {
		costs.ObserveSleep(k, Closed)
		costs.ObserveSleep(0, Frozen)
	}
	for k, want := range map[int]int64{0: 0, 1: 8, 9: 0, 99: 0} {
		if got := costs.ArrivalsSince(k); got != want {
			t.Errorf("%d sandboxes came since actor %d slept, want %d", got, k, want)
		}
	}
}

func TestAGuestThatWouldOnlyBeClosedLaterIsNotLowered(t *testing.T) {
	for transient, want := range map[bool]Order{false: None, true: Evict} {
		s := workspace(Frozen)
		s.Whole = false
		s.Transient = transient
		table := New(2, 650*mib, next{})
		table.Update("sleeper", s)
		wantOrders(t, table, map[string]Order{"sleeper": want})
		if table.Move("sleeper").Lowers() == transient {
			t.Errorf("with Transient %v, its move is %d", transient, table.Move("sleeper"))
		}
	}
}
