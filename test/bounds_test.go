package test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/test/rig"
	"github.com/torpor-dev/torpor/test/strict"
)

var leakCycles = flag.Int("leak-cycles", 120, "how many times TestCyclesLeakNothing wakes an actor")

// clusterInCgroup starts one node in a cgroup that has no limits, and only counts.
func clusterInCgroup(t *testing.T, o localcluster.Options) (_ *testCluster, group cgroup.Group) {
	o.Program, group = launcherInCgroup(t)
	return ownCluster(t, o), group
}

// launcherInCgroup makes that cgroup, and a program that runs Torpor in it.
func launcherInCgroup(t *testing.T) (string, cgroup.Group) {
	own, err := cgroup.Own()
	rig.Check(t, err)
	rig.Check(t, own.Delegate())
	dir := rig.TempDir(t)
	group := own.Child(filepath.Base(rig.Scratch()) + "-" + filepath.Base(dir))
	rig.Check(t, group.Make())
	t.Cleanup(func() { rig.Check(t, group.Remove()) })
	// A new cgroup weighs as much as one thread, and on a busy machine that is a limit.
	// The servers of every other test's cluster weigh as much as 100: see cgroup.Prioritize.
	// A strict run keeps that limit, since the node's RAM has peaked highest when its processor and its disk were both slow.
	if !strict.On() {
		rig.Check(t, group.SetWeight(100))
	}

	launcher := filepath.Join(dir, "launcher")
	rig.Check(t, rig.WriteCgroupLauncher(launcher, group.JoinFiles()))
	return launcher, group
}

// walk visits what is under dir, and passes over what vanishes meanwhile.
func walk(dir string, visit func(path string, stat *syscall.Stat_t, isDir bool)) {
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			visit(path, info.Sys().(*syscall.Stat_t), info.IsDir())
		}
		return nil
	})
}

// processMemory sums the private memory of a cgroup's processes, and the memory files that they have open.
func processMemory(g cgroup.Group) (sum int64) {
	files := map[uint64]int64{}
	walk(g.Memory, func(dir string, _ *syscall.Stat_t, isDir bool) {
		if !isDir {
			return
		}
		pids, _ := os.ReadFile(dir + "/cgroup.procs")
		for pid := range strings.FieldsSeq(string(pids)) {
			rollup, _ := os.ReadFile("/proc/" + pid + "/smaps_rollup")
			if _, rest, ok := strings.Cut(string(rollup), "Pss_Anon:"); ok {
				kib, _ := strconv.ParseInt(strings.Fields(rest)[0], 10, 64)
				sum += kib << 10
			}
			fds, _ := filepath.Glob("/proc/" + pid + "/fd/*")
			for _, fd := range fds {
				var stat syscall.Stat_t
				if name, _ := os.Readlink(fd); strings.HasPrefix(name, "/memfd:") && syscall.Stat(fd, &stat) == nil {
					files[stat.Ino] = stat.Blocks * 512
				}
			}
		}
	})
	for _, n := range files {
		sum += n
	}
	return sum
}

// watchPeak samples a level until the function that it returns is called, or the test ends.
func watchPeak(t *testing.T, level func() int64) (peak func() int64) {
	stop := make(chan struct{})
	result := make(chan int64)
	go func() {
		for most := int64(0); ; {
			most = max(most, level())
			select {
			case <-stop:
				result <- most
				return
			case <-time.After(50 * time.Millisecond):
			}
		}
	}()
	peak = sync.OnceValue(func() int64 { close(stop); return <-result })
	t.Cleanup(func() { peak() })
	return peak
}

func callAll(actors []*actor, path string) {
	var replies []func() reply
	for _, a := range actors {
		replies = append(replies, a.start("/http"+path))
	}
	for _, wait := range replies {
		wait().ok()
	}
}

func TestNodeKeepsItsBounds(t *testing.T) {
	t.Parallel()
	const memory, cache = 512 << 20, 600 << 20
	r, group := clusterInCgroup(t, localcluster.Options{Nodes: 1, Workers: 6,
		Args: []string{"--node-memory", fmt.Sprint(memory), "--node-cache", fmt.Sprint(cache)}})
	actors := make([]*actor, 20)
	for i := range actors {
		actors[i] = r.actor(t, probe)
	}
	charged := watchPeak(t, group.MemoryUsed)
	mapped := watchPeak(t, func() int64 { return processMemory(group) })
	cached := watchPeak(t, func() (sum int64) {
		walk(filepath.Join(r.node().Dir, "cache"), func(_ string, stat *syscall.Stat_t, _ bool) { sum += stat.Blocks * 512 })
		return sum
	})
	callAll(actors, "/first?keep=100")
	callAll(actors, "/second?keep=100")
	for _, a := range actors {
		a.noted("first second")
		rig.Equal(t, "rollbacks", a.status().Rollbacks, 0)
	}
	t.Logf("at most, in MiB: %d in the cgroup, %d in processes, %d in the cache", charged()>>20, mapped()>>20, cached()>>20)
	if max(charged(), mapped()) > memory || cached() > cache {
		t.Errorf("the bounds are %d MiB of RAM and %d MiB of cache", memory>>20, cache>>20)
	}
	if mapped() < 100<<20 || cached() < cache/2 {
		t.Error("the test does not see what the node holds")
	}

	// A running guest's cache of its files is the node's RAM too.
	a := actors[0]
	a.call("/hold?header=Torpor-Keep-Awake:1h").ok()
	rig.Equal(t, "writing a file", a.shell("head -c 700M /dev/zero >/big").Exit, 0)
	poll.Eventually(t, func() error {
		if n := group.MemoryUsed(); n > memory {
			return fmt.Errorf("the node holds %d MiB", n>>20)
		}
		return nil
	})
	a.awaitState("waiting")
}

func TestActorsLargerThanTheBoundTakeTurns(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 2, Args: []string{"--node-memory", "32MiB", "--node-cache", "1MiB"}})
	actors := []*actor{r.actor(t, probe), r.actor(t, probe), r.actor(t, probe)}
	callAll(actors, "/first?keep=48")
	callAll(actors, "/second?keep=48")
	for _, a := range actors {
		a.noted("first second")
	}
}

// holdings counts what a node could leak.
func holdings(t *testing.T, r *testCluster, group cgroup.Group) map[string]int {
	f := r.footprint(t)
	held := map[string]int{"processes": len(f.processes), "loop devices": len(f.loops)}
	walk(group.Memory, func(_ string, _ *syscall.Stat_t, isDir bool) {
		if isDir {
			held["cgroups"]++
		}
	})
	for _, p := range []process{nodeProcess(t, r), volumeServer(t, r)} {
		proc, _ := procfs.NewProc(p.pid)
		fds, err := proc.FileDescriptorsLen()
		stat, statErr := proc.Stat()
		rig.Check(t, errors.Join(err, statErr))
		held["descriptors"] += fds
		held["threads"] += stat.NumThreads
	}
	c := r.Client(0)
	defer c.HTTP.CloseIdleConnections()
	metrics, err := c.Do(t.Context(), http.MethodGet, "/metrics", nil, nil)
	rig.Check(t, err)
	_, rest, _ := strings.Cut(string(metrics.Body), "\ngo_goroutines ")
	held["goroutines"], err = strconv.Atoi(strings.Fields(rest)[0])
	rig.Check(t, err)
	return held
}

func TestCyclesLeakNothing(t *testing.T) {
	t.Parallel()
	r, group := clusterInCgroup(t, localcluster.Options{Nodes: 1, Workers: 2})
	actors := []*actor{r.actor(t, probe), r.actor(t, probe), r.actor(t, probe), r.actor(t, probe)}
	cycle := func(times int) {
		for i := range times / len(actors) {
			callAll(actors, "/log")
			var pauses []func() reply
			for _, a := range actors {
				pauses = append(pauses, a.start("/pause"+[]string{"", "?drop=true", "?drop=memory"}[i%3]))
			}
			for _, wait := range pauses {
				wait().ok()
			}
		}
		for _, a := range actors {
			a.pause(client.DropAll)
		}
	}
	cycle(24)
	before := holdings(t, r, group)
	cycle(*leakCycles)
	// Spares may have been missing at the first count, and Go keeps the threads of its busiest moment.
	slack := map[string]int{"processes": 4, "cgroups": 2, "descriptors": 40, "goroutines": 20, "threads": 60}
	poll.Eventually(t, func() (err error) {
		for what, n := range holdings(t, r, group) {
			if n > before[what]+slack[what] || what == "loop devices" && n > 0 {
				err = errors.Join(err, fmt.Errorf("there were %d %s, and are %d", before[what], what, n))
			}
		}
		return err
	})
	t.Logf("before: %v\nafter %d cycles: %v", before, *leakCycles, holdings(t, r, group))
}
