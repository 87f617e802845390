package schedule

import (
	"fmt"
	"testing"
	"time"
)

func TestNeitherLineStarvesTheOther(t *testing.T) {
	table := New(1, 1000, next{})
	now := start
	for i := range 50 { // A long queue of wakes, all older than the builds' turns.
		table.Update(fmt.Sprint("wake", i), State{Wants: true, Since: start.Add(-time.Minute), Bytes: 1})
	}
	for i := range 3 {
		table.Update(fmt.Sprint("build", i), State{Wants: true, Awake: true, Since: start, Bytes: 1})
	}
	turns := map[string]int{}
	for range 40 {
		now = now.Add(100 * time.Millisecond)
		table.Plan(now)
		running, _, _ := table.Usage()
		k := running[0]
		if k[0] == 'w' {
			turns["wakes"]++
			table.Remove(k)
			continue
		}
		turns[k]++
		table.Update(k, State{Awake: true, Bytes: 1})
		table.Update(k, State{Wants: true, Awake: true, Since: now, Bytes: 1})
	}
	for _, k := range []string{"wakes", "build0", "build1", "build2"} {
		if turns[k] < 9 {
			t.Errorf("%s got too few of 40 turns: %v", k, turns)
		}
	}
}

func TestOneTurnEndsForEachWaiterThatStays(t *testing.T) {
	table := New(2, 1000, next{})
	table.Update("old", State{Wants: true})
	table.Plan(start.Add(-time.Second))
	table.Update("young", State{Wants: true})
	want := func(old, young Turn) {
		t.Helper()
		table.Plan(start)
		if table.Turn("old") != old || table.Turn("young") != young {
			t.Errorf("the turns are %+v and %+v, want %+v and %+v", table.Turn("old"), table.Turn("young"), old, young)
		}
	}
	want(Turn{}, Turn{})
	table.Update("third", State{Wants: true, MayMove: true})
	want(Turn{Wanted: true}, Turn{Wanted: true})
	table.Update("third", State{Wants: true})
	want(Turn{Wanted: true, Ending: true}, Turn{Wanted: true})
	table.Update("third", State{Wants: true, Awake: true, Unblocked: true, Bytes: 1})
	want(Turn{Wanted: true, Ending: true, Urgent: true}, Turn{Wanted: true})
	table.Update("third", State{Wants: true, Expect: 2000}) // It lacks RAM, so a worker would not help.
	want(Turn{}, Turn{})
}

func TestStoppedActorsKeepTheirRAMAndTheirClaimToMore(t *testing.T) {
	table := New(4, 1000, next{})
	table.Update("blocked", State{Awake: true, Bytes: 100, Expect: 500})
	table.Update("preempted", State{Wants: true, Awake: true, Bytes: 400, Since: start})
	table.Update("cold", State{Wants: true, Expect: 300, Since: start.Add(-time.Minute)})
	wantOrders(t, table, map[string]Order{"blocked": None, "preempted": Run, "cold": None})
	table.Update("preempted", State{Awake: true, Bytes: 400})
	wantOrders(t, table, map[string]Order{"blocked": None, "preempted": None, "cold": None})
	table.Remove("blocked")
	wantOrders(t, table, map[string]Order{"cold": Run})
}

func TestQuietActorsAreLoweredLastAndNeverClosed(t *testing.T) {
	table := New(1, 1000<<20, next{})
	waiter := func(quietSince time.Time) State {
		s := State{Awake: true, Bytes: 300 << 20, QuietSince: quietSince}
		s.Footprint = [Closed]int64{300 << 20, 100 << 20, 20 << 20}
		return s
	}
	wantMoves := func(want map[string]Move) {
		t.Helper()
		for k, move := range want {
			if table.Move(k) != move || table.Order(k) != None {
				t.Errorf("%s has move %d and order %d, want move %d", k, table.Move(k), table.Order(k), move)
			}
		}
	}
	table.Update("streaming", waiter(time.Time{}))
	table.Update("quiet", waiter(start.Add(-time.Second)))
	table.Update("quietest", waiter(start.Add(-time.Minute)))
	table.Plan(start)
	wantMoves(map[string]Move{"streaming": NoMove, "quiet": NoMove, "quietest": NoMove})

	table.Update("cold", State{Wants: true, Since: start, Expect: 200 << 20})
	wantOrders(t, table, map[string]Order{"cold": None})
	wantMoves(map[string]Move{"streaming": NoMove, "quiet": NoMove, "quietest": Park})

	parked := State{Awake: true, Bytes: 20 << 20, QuietSince: start, Ladder: Ladder{Rung: Parked}}
	table.Update("quietest", parked)
	wantOrders(t, table, map[string]Order{"cold": Run})

	// When its data comes, it waits for room, but not for ever: a busy actor steps aside for it.
	table.Update("cold", State{Awake: true, MayStepAside: true, Bytes: 300 << 20, Floor: 20 << 20})
	table.Update("quiet", waiter(time.Time{}))
	table.Update("quietest", State{Wants: true, Awake: true, Since: start, Bytes: 20 << 20, Expect: 300 << 20, Ladder: parked.Ladder})
	wantOrders(t, table, map[string]Order{"quietest": None})
	table.Plan(start.Add(longWait))
	table.Plan(start.Add(3 * longWait))
	if table.Order("quietest") != None || !table.Turn("cold").StepAside {
		t.Errorf("the actor has the order %d, and the one in its way the turn %+v", table.Order("quietest"), table.Turn("cold"))
	}
	table.Update("cold", State{Awake: true, SteppedAside: true, Bytes: 20 << 20, Ladder: parked.Ladder})
	table.Plan(start.Add(3 * longWait))
	if table.Order("quietest") != Run {
		t.Error("an actor in the middle of its work is kept out of RAM")
	}
}

func TestOnlyALongLineCountsAsOverload(t *testing.T) {
	table := New(1, 1000, next{})
	table.Update("running", State{Wants: true})
	table.Plan(start)
	for waiters := 1; waiters <= longLine+1; waiters++ {
		table.Update(fmt.Sprint(waiters), State{Wants: true, Since: start})
		table.Plan(start)
		if turn := table.Turn("running"); turn.Overloaded != (waiters > longLine) {
			t.Errorf("with %d waiters, the turn is %+v", waiters, turn)
		}
	}
}

func TestABusyActorHearsOfTheShortestRequestThatWaits(t *testing.T) {
	table := New(1, 1000, next{})
	table.Update("busy", State{Wants: true})
	table.Plan(start)
	for i, length := range []time.Duration{time.Second, time.Millisecond, 0} {
		table.Update(fmt.Sprint(i), State{Wants: true, Since: start, Length: length})
		table.Update(fmt.Sprint("long", i), State{Wants: true, Since: start, Length: time.Hour})
		table.Plan(start)
		if got := table.Turn("busy").Shortest; got != length {
			t.Errorf("the shortest is %v, want %v", got, length)
		}
	}
}

func TestARequestCountsAsLongOnlyIfAllLikeItHaveBeen(t *testing.T) {
	var lengths Lengths[string]
	want := func(actor string, least time.Duration, when string) {
		t.Helper()
		if got := lengths.Least(actor, "kind"); got != least {
			t.Errorf("%s, %s is taken to need %v, want %v", when, actor, got, least)
		}
	}
	lengths.Observe("short", "kind", time.Millisecond)
	for range lengthsKept - 1 {
		lengths.Observe("long", "kind", time.Second)
	}
	want("long", time.Millisecond, "after a short request of its kind")
	lengths.Observe("long", "kind", time.Second)
	want("long", time.Second, "after only long ones")
	want("new", time.Second, "after only long ones")
	want("short", time.Millisecond, "after its own short one")
	lengths.Observe("other", "other kind", time.Hour)
	if got := lengths.Least("other", "other kind"); got != 0 {
		t.Errorf("after one request of its kind, an actor is taken to need %v", got)
	}
}
