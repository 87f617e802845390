package schedule

import (
	"fmt"
	"testing"
	"time"
)

// next is a policy that knows the future.
type next map[string]time.Duration

func (n next) Next(k string, _ time.Time) time.Duration { return n[k] }

var start = time.Unix(1000, 0)

func wantOrders(t *testing.T, table *Table[string], want map[string]Order) {
	t.Helper()
	table.Plan(start)
	for k, order := range want {
		if got := table.Order(k); got != order {
			t.Errorf("%s has order %d, want %d", k, got, order)
		}
	}
}

func TestTheLongestWaiterGetsTheWorkerLeastNeeded(t *testing.T) {
	table := New(2, 1000, next{"soon": time.Second, "late": time.Hour})
	table.Update("soon", State{Wants: true, Idle: true})
	table.Update("late", State{Wants: true, Idle: true})
	wantOrders(t, table, map[string]Order{"soon": Run, "late": Run})

	table.Update("new", State{Wants: true, Since: start})
	wantOrders(t, table, map[string]Order{"soon": Run, "late": Yield, "new": None})

	table.Update("old", State{Wants: true, Since: start.Add(-time.Second)})
	table.Update("late", State{Bytes: 1})
	wantOrders(t, table, map[string]Order{"soon": Yield, "late": None, "new": None, "old": Run})
}

func TestABusyActorTakesTurns(t *testing.T) {
	table := New(1, 1000, next{})
	table.Update("busy", State{Wants: true})
	table.Plan(start)
	if table.Overdue("busy", start.Add(time.Hour)) {
		t.Error("overdue with nobody waiting")
	}
	table.Update("other", State{Wants: true})
	table.Plan(start)
	if table.Overdue("busy", start) || !table.Overdue("busy", start.Add(2*quantum)) {
		t.Error("a turn does not last one quantum")
	}
}

func TestAFullNodeEvictsBeforeItAdmits(t *testing.T) {
	table := New(4, 1000, next{"soon": time.Second, "late": time.Hour})
	table.Update("soon", State{Bytes: 500})
	table.Update("late", State{Bytes: 500})
	table.Update("cold", State{Wants: true})
	wantOrders(t, table, map[string]Order{"soon": None, "late": Evict, "cold": None})
	table.Remove("late")
	wantOrders(t, table, map[string]Order{"soon": None, "cold": Run})
}

func TestPredictorLearnsARhythm(t *testing.T) {
	var p Predictor[string]
	const period = time.Minute
	now := start
	for range 6 {
		p.Observe("early", now)
		p.Observe("recent", now.Add(period-2*time.Second))
		now = now.Add(period)
	}
	now = now.Add(-time.Second)
	if early, recent := p.Next("early", now), p.Next("recent", now); early >= recent {
		t.Errorf("the actor whose turn is next is expected in %v, and the one just served in %v", early, recent)
	}
	if got := p.Next("early", now.Add(time.Hour)); got < time.Hour {
		t.Errorf("after an hour of silence it is still expected in %v", got)
	}
}

func TestRefusesEarlyOnlyOnEvidence(t *testing.T) {
	table, now := New(1, 1000, next{}), start
	for i := range 100 {
		table.Update(fmt.Sprint(i), State{Wants: true, Since: start.Add(time.Duration(i))})
	}
	for i := range paceSample {
		if table.Hopeless("", now, now.Add(time.Second), now) {
			t.Fatalf("hopeless after only %d grants", i)
		}
		table.Plan(now)
		table.Remove(fmt.Sprint(i))
		now = now.Add(100 * time.Millisecond)
	}
	// The 84 that are left will take 8.4 s.
	if !table.Hopeless("", now, now.Add(time.Second), now) || table.Hopeless("", now, now.Add(9*time.Second), now) {
		t.Error("misjudged the queue")
	}
	if table.Hopeless("", start.Add(-time.Second), now.Add(time.Second), now) {
		t.Error("hopeless at the head of the queue")
	}
}

func TestAWakeReservesWhatItWillGrowTo(t *testing.T) {
	table := New(4, 1000, next{})
	for i, k := range []string{"a", "b", "c"} {
		table.Update(k, State{Wants: true, Since: start.Add(time.Duration(i)), Expect: 400})
	}
	table.Update("small", State{Wants: true, Since: start.Add(3), Expect: 10})
	wantOrders(t, table, map[string]Order{"a": Run, "b": Run, "c": None, "small": None})
	if !table.Pressed() {
		t.Error("the running actors are not asked for their caches")
	}
	table.Update("a", State{Bytes: 400})
	wantOrders(t, table, map[string]Order{"a": Evict, "c": None})
	table.Remove("a")
	wantOrders(t, table, map[string]Order{"c": Run, "small": Run})
}

func TestNoActorStarvesForRAM(t *testing.T) {
	table := New(3, 1000, next{})
	table.Update("huge", State{Wants: true, Since: start, Expect: 5000})
	wantOrders(t, table, map[string]Order{"huge": Run})
	table.Remove("huge")

	// Those in RAM always have more to do, so the node never empties by itself.
	table.Update("cold", State{Wants: true, Since: start, Expect: 500})
	for now := start; table.Order("cold") != Run; {
		if now = now.Add(quantum); now.Sub(start) > 2*longWait {
			t.Fatal("the cold actor is passed over for good")
		}
		for _, k := range []string{"a", "b"} {
			bytes := int64(450)
			if table.Order(k) == Displace {
				bytes = 0
			}
			table.Update(k, State{})
			table.Update(k, State{Wants: true, Since: now, Bytes: bytes, Expect: 450})
		}
		table.Plan(now)
	}
	if _, _, bytes := table.Usage(); bytes != 450 {
		t.Errorf("the others hold %d bytes, want just one of them displaced", bytes)
	}
}

func TestALongRequestKeepsOutOnlyThoseThatDoNotFit(t *testing.T) {
	table := New(3, 1000, next{})
	table.Update("long", State{Wants: true, Bytes: 700})
	table.Plan(start.Add(-time.Hour))
	table.Update("large", State{Wants: true, Expect: 700})
	table.Update("small", State{Wants: true, Since: start, Expect: 100})
	wantOrders(t, table, map[string]Order{"large": None, "small": Run})
}

func TestRoomIsMadeWhileEveryWorkerIsBusy(t *testing.T) {
	table := New(1, 1000, next{})
	table.Update("busy", State{Wants: true, Bytes: 300})
	table.Plan(start)
	table.Update("cold", State{Wants: true, Since: start.Add(-2 * longWait), Expect: 300})
	table.Update("next", State{Wants: true, Since: start.Add(-2), Bytes: 200})
	table.Update("later", State{Wants: true, Since: start.Add(-1), Bytes: 200})
	table.Update("pinned", State{Wants: true, Since: start, Bytes: 200, Pinned: true})
	wantOrders(t, table, map[string]Order{"busy": Run, "cold": None, "next": None, "later": Displace, "pinned": None})
}

func TestOnASlowLinkAColdWakeGetsItsBytesBeforeItsWorker(t *testing.T) {
	table := New(1, 1000, next{})
	table.SetDelay(3 * time.Second)
	for i, k := range []string{"a", "b", "c", "d"} {
		table.Update(k, State{Wants: true, Since: start.Add(time.Duration(i)), Cold: true})
	}
	table.Update("warm", State{Wants: true, Since: start.Add(9)})
	wantOrders(t, table, map[string]Order{"a": Fetch, "b": Fetch, "c": None, "d": None, "warm": Run})
	if table.Overdue("warm", start.Add(time.Hour)) {
		t.Error("an actor must make way for those that could not use its worker")
	}
	late := start.Add(10)
	if !table.Swamped("", late, start.Add(time.Second), start) || table.Swamped("", late, start.Add(10*time.Second), start) {
		t.Error("misjudged the queue for the link")
	}

	table.Update("b", State{Cold: true}) // its client has gone, and its fetch goes on
	table.Update("a", State{Wants: true, Since: start})
	table.Update("warm", State{Bytes: 1})
	wantOrders(t, table, map[string]Order{"a": Run, "b": Fetch, "c": Fetch, "d": None})

	table.SetDelay(0)
	table.Remove("a")
	wantOrders(t, table, map[string]Order{"b": Fetch, "c": Fetch, "d": Run})
}

func TestALoneColdWakeTakesASpareWorker(t *testing.T) {
	table := New(4, 1000, next{})
	table.SetDelay(3 * time.Second)
	table.Update("busy", State{Wants: true})
	table.Plan(start)
	for i, k := range []string{"a", "b", "c"} {
		table.Update(k, State{Wants: true, Since: start.Add(time.Duration(i)), Cold: true})
	}
	wantOrders(t, table, map[string]Order{"a": Run, "b": Fetch, "c": Fetch})
}

func TestNothingIsFetchedThatWouldOnlyWaitForAWorker(t *testing.T) {
	table := New(1, 1000, next{})
	table.SetDelay(3 * time.Second)
	for i, k := range []string{"a", "b", "c"} {
		table.Update(k, State{Wants: true, Since: start.Add(time.Duration(i))})
	}
	table.Update("cold", State{Wants: true, Since: start.Add(3), Cold: true})
	table.Update("later", State{Wants: true, Since: start.Add(4)})
	wantOrders(t, table, map[string]Order{"a": Run, "cold": None})
	table.Remove("a")
	wantOrders(t, table, map[string]Order{"b": Run, "cold": Fetch})
}

func TestASlowLinkTakesInAPasserByOnlyLate(t *testing.T) {
	table := New(1, 1000, next{})
	table.SetDelay(3 * time.Second)
	table.Update("a", State{Wants: true, Since: start.Add(-time.Second), Cold: true, Passing: true})
	wantOrders(t, table, map[string]Order{"a": None})
	table.Update("a", State{Wants: true, Since: start.Add(-4 * time.Second), Cold: true, Passing: true})
	wantOrders(t, table, map[string]Order{"a": Fetch})
}

func TestWakesThatFaultOverASlowLinkLeaveHalfOfTheWorkers(t *testing.T) {
	table := New(4, 1000, next{})
	table.SetDelay(3 * time.Second)
	for i, k := range []string{"a", "b", "c", "d"} {
		table.Update(k, State{Wants: true, Since: start.Add(time.Duration(i)), Fresh: true})
	}
	table.Update("cold", State{Wants: true, Since: start.Add(8), Cold: true})
	table.Update("warm", State{Wants: true, Since: start.Add(9)})
	wantOrders(t, table, map[string]Order{"a": Run, "b": Run, "c": None, "d": None, "cold": None, "warm": Run})
	table.Update("a", State{Wants: true})
	wantOrders(t, table, map[string]Order{"c": Run, "d": None, "cold": Fetch})
}
