package upkeep

import (
	"fmt"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestAMachineMayStopUnlessTheRegistryOrItsActorsNeedIt(t *testing.T) {
	for _, c := range []struct {
		machine, down string
		oneHost       bool
		want          string
	}{
		{machine: "m1"},
		{machine: "m1", down: "r1 n2"},
		{machine: "m4", down: "r2 n2"},
		{machine: "m1", down: "r2", want: "the registry needs 2 of its 3 members"},
		{machine: "m4", oneHost: true},
		{machine: "m4", oneHost: true, down: "r2", want: "the registry needs 2 of its 3 members"},
		{machine: "m4", down: "n4", want: "node n4 may have work that it cannot save"},
		{machine: "m4", down: "n1 n2 n3", want: "no other node takes actors"},
		{machine: "m5", want: `no process of the cluster has the machine or zone "m5"`},
	} {
		stop := Stop{Machine: c.machine}
		add := func(role string, i int) actor.Member {
			m := actor.Member{Role: role, Name: fmt.Sprint(role[:1], i), Addr: fmt.Sprintf("127.0.0.%d:1", i), State: "serving"}
			if c.oneHost {
				m.Addr = "127.0.0.1:1"
			}
			if strings.Contains(c.down, m.Name) {
				m.State, m.Problem = "down", "no answer"
			}
			stop.Members = append(stop.Members, m)
			return m
		}
		for i := 1; i <= 4; i++ {
			m := add("node", i)
			stop.Nodes = append(stop.Nodes, actor.Node{Holder: actor.Holder{Node: m.Name}, Addr: m.Addr, Machine: fmt.Sprint("m", i)})
			if i <= 3 {
				add("registry", i)
			}
		}
		obstacles, err := stop.Obstacles(t.Context())
		got := strings.Join(obstacles, "; ")
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
