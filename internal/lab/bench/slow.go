package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

// stealPeriod is the time of which a slow core loses half. It is far shorter than a wake, so that all of a wake is slow.
const stealPeriod = time.Millisecond

// compareSpeeds gives each machine of the benchmark's own cluster its own cores. It plays the load, and plays it again
// while the last machines lose half of their cores' time, as those on a busy host do.
func (c Crowd) compareSpeeds(ctx context.Context, r *run, active int) error {
	machines, err := r.separateMachines()
	if err != nil {
		return fmt.Errorf("give each machine its own cores: %w", err)
	}
	even, err := c.playStep(ctx, r, "even nodes", active, c.Rate, c.Length)
	if err != nil {
		return err
	}
	slowing, stop := context.WithCancel(ctx)
	thieves, slowing := errgroup.WithContext(slowing)
	for _, cores := range machines[len(machines)-c.Slow:] {
		for _, core := range cores {
			thieves.Go(func() error { return stealHalf(slowing, core) })
		}
	}
	uneven, err := c.playStep(slowing, r, fmt.Sprint(c.Slow, " at half speed"), active, c.Rate, c.Length)
	stop()
	if err := errors.Join(thieves.Wait(), err); err != nil {
		return err
	}
	r.report.Phases = append(r.report.Phases, even, uneven)
	r.report.note("Each machine had %d cores. With %d of %d at half speed, the p99 was %.2f times that of even nodes.",
		len(machines[0]), c.Slow, len(machines), float64(uneven.Rows[0].Latency.P99/even.Rows[0].Latency.P99))
	return nil
}

// separateMachines binds each node, with its sandboxes and its store server, to an equal share of the cores, and returns
// those shares. The cluster's other processes, and this one, get the cores that are left.
func (t *target) separateMachines() (machines [][]int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var left []int
	for core := 0; len(left) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			left = append(left, core)
		}
	}
	info := t.local.Info()
	share := len(left) / (len(t.nodes) + 1)
	for range t.nodes {
		machines = append(machines, left[:share])
		left = left[share:]
	}
	// Go would otherwise run fewer threads on fewer cores, and those of stealHalf would hold up the requests.
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	err = bind(os.Getpid(), left)
	for _, role := range []string{localcluster.RoleNode, localcluster.RoleStore, localcluster.RoleRegistry} {
		for i, p := range info.Role(role) {
			cores := left
			if role != localcluster.RoleRegistry && i < len(machines) {
				cores = machines[i]
			}
			for _, member := range processTrees(p.PID) {
				err = errors.Join(err, bind(member.PID, cores))
			}
		}
	}
	return machines, err
}

// bind keeps every thread of a process on some cores. Threads and processes that it starts later inherit that.
func bind(pid int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	threads, _ := procfs.AllThreads(pid) // An error means that the process has just ended.
	for _, thread := range threads {
		if err := unix.SchedSetaffinity(thread.PID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

// stealHalf keeps all else off a core for half of each stealPeriod, until ctx ends. Its thread ends with its goroutine.
func stealHalf(ctx context.Context, core int) error {
	runtime.LockOSThread()
	var set unix.CPUSet
	set.Set(core)
	realTime := &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}
	if err := errors.Join(unix.SchedSetaffinity(0, &set), unix.SchedSetAttr(0, realTime, 0)); err != nil {
		return fmt.Errorf("take half of core %d: %w", core, err)
	}
	for began := time.Now(); ctx.Err() == nil; {
		if into := time.Since(began) % stealPeriod; into >= stealPeriod/2 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(stealPeriod-into))), nil) // After a signal, the loop sleeps again.
		}
	}
	return nil
}
