package nodelog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// chooseFor returns the machines of a node's keepers. A machine's first letter is its zone, and the node is on a1.
func chooseFor(node, machines string) (chosen []string) {
	var cluster Cluster
	machineOf := map[string]string{}
	for i, machine := range strings.Fields(machines) {
		name := fmt.Sprint("store-", i)
		machineOf[name] = machine
		cluster.Keepers = append(cluster.Keepers, Place{Name: name, Machine: machine, Zone: machine[:1], Retiring: machine == "a-retiring"})
	}
	c := Client{cfg: Config{Node: node, Machine: "a1"}}
	for _, p := range c.choose(cluster, func(site) bool { return true }).Keepers {
		chosen = append(chosen, machineOf[p.Name])
	}
	slices.Sort(chosen)
	return chosen
}

func TestKeepersOutliveTheNodesOwnMachineOrZone(t *testing.T) {
	t.Parallel()
	for machines, allowed := range map[string][]string{
		"a1 a1 a1 a1 a1":       {"a1 a1 a1 a1"},
		"a1 a1 a2 a2 a3":       {"a1 a2 a3"},
		"a1 a2 a3 a-retiring":  {"a1 a2 a3"},
		"a1 a2 a3 a4":          {"a1 a2 a3 a4"},
		"a1 a2 a3 a4 a5":       {"a2 a3 a4 a5"},
		"a1 a2 b1 b2":          {"a1 b1 b2", "a2 b1 b2"},
		"a1 a2 b1 b2 b3":       {"a1 b1 b2 b3", "a2 b1 b2 b3"},
		"a1 b1 b2 b3 c1":       {"a1 b1 b2 c1", "a1 b1 b3 c1", "a1 b2 b3 c1"},
		"a1 a2 b1 b2 c1 d1 e1": {"b1 c1 d1 e1", "b2 c1 d1 e1"},
	} {
		for node := range 20 {
			if got := strings.Join(chooseFor(fmt.Sprint(node), machines), " "); !slices.Contains(allowed, got) {
				t.Errorf("of %s, node %d chose %s", machines, node, got)
			}
		}
	}
}

func TestLogsAreSpreadEvenly(t *testing.T) {
	t.Parallel()
	logs := map[string]int{}
	for node := range 1000 {
		for _, machine := range chooseFor(fmt.Sprint("node-", node), "a2 a3 a4 a5 a6 a7 a8 a9") {
			logs[machine]++
		}
	}
	for machine, n := range logs {
		if n < 400 || n > 600 {
			t.Errorf("%s keeps %d logs, and its share is 500", machine, n)
		}
	}
}
