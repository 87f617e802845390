package placement

import (
	"fmt"
	"slices"
	"testing"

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
	if slices.Sort(asked); len(slices.Compact(asked)) != len(nodes) {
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
