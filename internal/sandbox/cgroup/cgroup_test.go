package cgroup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestLocate(t *testing.T) {
	const (
		v1 = "1 0 0:1 / /cg/memory rw - cgroup cgroup rw,memory\n2 0 0:2 / /cg/cpuset rw - cgroup cgroup rw,cpuset\n" +
			"3 0 0:3 / /cg/cpu,cpuacct rw - cgroup cgroup rw,cpu,cpuacct\n4 0 0:4 /box /cg/pids rw - cgroup cgroup rw,pids\n"
		v2 = "5 0 0:5 / /cg rw shared:4 - cgroup2 cgroup2 rw,nsdelegate\n"
	)
	for name, c := range map[string]struct {
		cgroups, mounts string
		want            Group
	}{
		"hybrid": {
			"4:pids:/box/a\n3:cpu,cpuacct:/\n2:cpuset:/x\n1:memory:/m\n0::/u\n", v2 + v1,
			Group{"/cg/memory/m", "/cg/cpu,cpuacct", "/cg/pids/a", false, "", nil},
		},
		"v2":              {"0::/a.slice/b\n", v2, Group{"/cg/a.slice/b", "/cg/a.slice/b", "/cg/a.slice/b", true, "", nil}},
		"v2, moved down":  {"0::/a/" + leaf + "\n", v2, Group{"/cg/a", "/cg/a", "/cg/a", true, "", nil}},
		"v2, prioritized": {"0::/a/" + serversPrefix + "1f\n", v2, Group{"/cg/a", "/cg/a", "/cg/a", true, "", nil}},
		"v1, prioritized": {
			"4:pids:/box\n3:cpu:/a/" + serversPrefix + "1f\n1:memory:/\n", v1,
			Group{"/cg/memory", "/cg/cpu,cpuacct/a", "/cg/pids", false, "", nil},
		},
		"v1, cpuacct apart": {
			"5:cpuacct:/b\n4:pids:/box\n3:cpu:/\n1:memory:/\n",
			strings.ReplaceAll(v1, ",cpuacct", "") + "7 0 0:7 / /cg/cpuacct rw - cgroup cgroup rw,cpuacct\n",
			Group{"/cg/memory", "/cg/cpu", "/cg/pids", false, "/cg/cpuacct/b", nil},
		},
		"not mounted":  {"0::/\n", "6 0 0:6 / /sys rw - sysfs sysfs rw\n", Group{}},
		"out of reach": {"4:pids:/other\n3:cpu:/\n1:memory:/\n", v1, Group{}},
	} {
		if got, err := locate(c.cgroups, c.mounts); got != c.want || (err == nil) == (got == Group{}) {
			t.Errorf("%s: got %+v and %v, want %+v", name, got, err, c.want)
		}
	}
}

// The tests of package sandbox run real limits on whichever version the host has. This one pins v2's files anywhere.
func TestV2Files(t *testing.T) {
	dir := t.TempDir()
	want := map[string]string{
		"memory.max": "4096", "memory.swap.max": "0", "memory.oom.group": "1", "cpu.max": "150000", "cpu.weight": "800",
		"pids.max": "7", "cgroup.subtree_control": "+memory +cpu +pids",
	}
	files := map[string]string{"memory.current": "8192\n", "memory.events": "oom 1\noom_kill 1\noom_group_kill 0\n"}
	files["cpu.stat"] = "usage_usec 1500\nuser_usec 1000\nsystem_usec 500\n"
	for name := range want {
		files[name] = ""
	}
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	g := Group{dir, dir, dir, true, "", nil}
	if err := errors.Join(g.Delegate(), g.LimitMemory(4096), g.LimitCPU(1.5), g.LimitThreads(7), g.SetWeight(8)); err != nil {
		t.Fatal(err)
	}
	for name, text := range want {
		if got := read(dir, name); got != text {
			t.Errorf("%s holds %q, want %q", name, got, text)
		}
	}
	if used, err := g.CPUTime(); used != 1500*time.Microsecond {
		t.Errorf("the processor time is %v: %v", used, err)
	}
	if g.MemoryUsed() != 8192 || !g.OOMKilled() || len(g.JoinFiles()) != 1 {
		t.Errorf("used %d, killed %v, join by %v", g.MemoryUsed(), g.OOMKilled(), g.JoinFiles())
	}
}

// A busy group gets its share beside heavy neighbours, and beside light ones it is no heavier than usual.
func TestAGroupIsHeavyOnlyUntilItHasItsShare(t *testing.T) {
	const periods, processors = 1000, 0.2
	for _, c := range []struct{ neighbour, least, most float64 }{{serversWeight, 0.19, 0.21}, {16, 0.19, 0.21}, {1, 0.5, 0.502}} {
		account := shareAccount{processors: processors}
		heavy, total := account.settle(time.Hour, 0), 0.0
		for range periods {
			weight := 1.0
			if heavy {
				weight = shareWeight
			}
			part := weight / (weight + c.neighbour)
			total += part
			heavy = account.settle(sharePeriod, time.Duration(part*float64(sharePeriod)))
		}
		if got := total / periods; got < c.least || got > c.most {
			t.Errorf("beside a weight of %v the group got %.3f of the processor, want %v to %v", c.neighbour, got, c.least, c.most)
		}
	}
}

// Each node took a fifth, so the guests of four left a client almost nothing.
func TestTheNodesOfAMachineDivideOneShare(t *testing.T) {
	for _, c := range []struct {
		processors, nodes int
		want              float64
	}{{1, 0, 0.2}, {1, 4, 0.05}, {2, 4, 0.1}, {32, 1, 0.5}, {32, 4, 0.5}} {
		if got := LeastShare(c.processors, c.nodes); got != c.want {
			t.Errorf("on %d processors, each of %d nodes keeps %v, want %v", c.processors, c.nodes, got, c.want)
		}
	}
}
