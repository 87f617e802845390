package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func cluster(n int) (nodes []actor.Node) {
	for i := range n {
		nodes = append(nodes, actor.Node{Holder: actor.Holder{Node: fmt.Sprint("n", i)}, Machine: fmt.Sprint("m", i)})
	}
	return nodes
}

func TestLastNodeThenItsPacksThenEveryone(t *testing.T) {
	nodes, asked := cluster(12), []string{}
	for n := range 60 {
		asked = append(asked, Choose(actor.Record{LastNode: "n7"}, nodes, []string{"m2", "m4", "m9"}, n).Node.Node)
	}
	if asked[0] != "n7" || !slices.Equal(slices.Sorted(slices.Values(asked[1:4])), []string{"n2", "n4", "n9"}) {
		t.Errorf("first asked %v", asked[:4])
	}
	slices.Sort(asked)
	if len(slices.Compact(asked)) != len(nodes) {
		t.Errorf("only ever asked %v", asked)
	}
}

func TestALastNodeOutsideTheGroupIsAskedOnlyIfWarm(t *testing.T) {
	for _, c := range []struct {
		machines []string
		want     bool
	}{{[]string{"m1", "m2", "m3"}, true}, {[]string{"m0", "m2", "m3"}, false}, {nil, false}, {[]string{"only stores"}, false}} {
		for n := range 12 {
			if got := Choose(actor.Record{LastNode: "n0"}, cluster(4), c.machines, n); got.IfWarm != (c.want && n == 0) {
				t.Errorf("try %d with packs on %v: %+v", n, c.machines, got)
			}
		}
	}
}

func TestNewActorsSpread(t *testing.T) {
	nodes, count := cluster(4), map[string]int{}
	for i := range 1000 {
		count[Choose(actor.Record{UID: actor.UID{14: byte(i >> 8), 15: byte(i)}}, nodes, nil, 0).Node.Node]++
	}
	for _, n := range nodes {
		if count[n.Node] < 200 {
			t.Errorf("spread %v", count)
		}
	}
}

func BenchmarkChoose(b *testing.B) {
	nodes := cluster(1000)
	for b.Loop() {
		Choose(actor.Record{LastNode: "n7"}, nodes, []string{"m7", "m400", "m900"}, 0)
	}
}

func TestAFewWorkersAreNotWaitedForAmongManyNodes(t *testing.T) {
	workerWait := func(nodes, workers int) (last, held time.Duration) {
		all := cluster(nodes)
		all[0].Workers = workers
		return Choose(actor.Record{LastNode: "n0"}, all, nil, 0).WorkerWait, new(Search).Held(all[0], nodes)
	}
	if last, held := workerWait(1000, 1); last <= ShortWorkerWait || last >= lastNodeWorkerWait || held >= lastNodeWorkerWait {
		t.Errorf("one worker of a thousand is waited for for %v, and %v if it holds the actor", last, held)
	}
	for _, c := range [][2]int{{4, 1}, {1000, 32}} {
		if last, held := workerWait(c[0], c[1]); last != lastNodeWorkerWait || held != RoundWorkerWait {
			t.Errorf("nodes and workers %v: %v and %v", c, last, held)
		}
	}
}

func TestWithNoBudgetARequestStaysAtItsFirstChoice(t *testing.T) {
	var b Budget
	var s Search
	nodes := cluster(1000)
	rec := actor.Record{LastNode: "n7"}
	now := time.Unix(1e9, 0)
	try := func() Choice {
		s.Pay(&b, now, len(nodes))
		defer s.Busy(false)
		return s.Next(rec, nodes, nil)
	}
	roams := func() (tries int) {
		for try().WorkerWait != overBudgetWait && tries < 1000 {
			tries++
		}
		return tries
	}
	if n := roams(); n != burst+2 {
		t.Errorf("a full budget paid for %d tries", n)
	}
	if c := try(); c.Node.Node != "n7" || s.Held(nodes[0], len(nodes)) != overBudgetWait {
		t.Errorf("with none, it asks %+v", c)
	}
	if s.Busy(false) < PollEvery {
		t.Error("a first choice that says no at once is asked again at once")
	}
	if wait, giveUp := s.Swamped(len(nodes)); wait != overBudgetWait || giveUp {
		t.Errorf("swamped, it waits %v, and gives up: %v", wait, giveUp)
	}
	b.Delivered()
	if roams() != triesPerDelivery {
		t.Error("a delivery triesPerDelivery nothing")
	}
	now = now.Add(time.Second)
	if roams() != 2 {
		t.Error("a second triesPerDelivery nothing")
	}
}
