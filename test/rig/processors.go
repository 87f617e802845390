package rig

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
)

// AllowedProcessors lists the processors that this test may use.
func AllowedProcessors(t testing.TB) (processors []int) {
	var allowed unix.CPUSet
	Check(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; len(processors) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			processors = append(processors, cpu)
		}
	}
	return processors
}

// Confine moves every thread of a process, and so its later children, to some processors.
func Confine(t testing.TB, pid int, processors []int) {
	var set unix.CPUSet
	for _, cpu := range processors {
		set.Set(cpu)
	}
	// A thread that has not been moved yet may start another.
	moved := map[int]bool{}
	for before := -1; len(moved) > before; {
		before = len(moved)
		threads, err := procfs.AllThreads(pid)
		Check(t, err)
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, &set); err != unix.ESRCH { // A thread may end.
				Check(t, err)
			}
			moved[thread.PID] = true
		}
	}
}

// StartNeighbour makes a cgroup that weighs as much as another cluster's servers, and has processes spin in it.
// They end with the test, or when the group is removed.
func StartNeighbour(t testing.TB, group cgroup.Group, processes int) (spinning []procfs.Proc) {
	Check(t, group.Make())
	Check(t, group.SetWeight(100))
	for range processes {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", "while [ -e /proc/$PPID ]; do :; done")
		Check(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() }) // The process has been killed.
		Check(t, os.WriteFile(filepath.Join(group.CPU, "cgroup.procs"), fmt.Append(nil, cmd.Process.Pid), 0))
		process, err := procfs.NewProc(cmd.Process.Pid)
		Check(t, err)
		spinning = append(spinning, process)
	}
	return spinning
}
