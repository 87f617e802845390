// Package cgroup bounds what sandboxes take of the host, on cgroup v1 and v2.
//
// A pool's cgroups nest under the node's own, so whatever limits the node
// limits its sandboxes too.
package cgroup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Group is a cgroup. On v1 it has a folder for each controller; on v2 they are the same one.
type Group struct {
	Memory, CPU, Pids string // These are the folders, under /sys/fs/cgroup.
	V2                bool   // V2 is set on a host with the unified hierarchy.
	Meter             string // Meter is the folder of v1's cpuacct, on a host that mounts it apart from cpu.

	counters *counters // counters is set by Watched.
}

// dirs returns g's folders, each only once.
func (g Group) dirs() []string {
	dirs := []string{g.Memory, g.CPU, g.Pids, cmp.Or(g.Meter, g.CPU)}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}

// Child names a group under g.
func (g Group) Child(name string) Group {
	child := Group{
		Memory: filepath.Join(g.Memory, name),
		CPU:    filepath.Join(g.CPU, name),
		Pids:   filepath.Join(g.Pids, name),
		V2:     g.V2,
	}
	if g.Meter != "" {
		child.Meter = filepath.Join(g.Meter, name)
	}
	return child
}

// Make creates g.
func (g Group) Make() error {
	for _, dir := range g.dirs() {
		if err := os.Mkdir(dir, 0o755); err != nil {
			return fmt.Errorf("make a cgroup: %w", err)
		}
	}
	return nil
}

// JoinFiles lists the files that a thread writes "0" to, so that its children begin in g.
func (g Group) JoinFiles() (files []string) {
	name := "tasks" // Moving one thread does not wait for the kernel's global lock.
	if g.V2 {
		name = "cgroup.procs"
	}
	for _, dir := range g.dirs() {
		files = append(files, filepath.Join(dir, name))
	}
	return files
}

// LimitMemory has the kernel kill processes of g rather than let it hold more than bytes, swap included.
func (g Group) LimitMemory(bytes int64) error {
	limit := "memory.limit_in_bytes"
	swap := "memory.memsw.limit_in_bytes"
	swapValue := bytes
	if g.V2 {
		limit = "memory.max"
		swap = "memory.swap.max"
		swapValue = 0
		if err := write(g.Memory, "memory.oom.group", 1); err != nil {
			return err
		}
	}
	err := write(g.Memory, limit, bytes)
	if !g.V2 && errors.Is(err, unix.EINVAL) {
		// v1 keeps the limit at or below the limit with swap. So when both rise, the one with swap must go first.
		err = errors.Join(write(g.Memory, swap, swapValue), write(g.Memory, limit, bytes))
	}
	if err != nil {
		return err
	}
	if err := write(g.Memory, swap, swapValue); !errors.Is(err, fs.ErrNotExist) { // A host may not count swap.
		return err
	}
	return nil
}

// LimitThreads bounds the host threads in g.
func (g Group) LimitThreads(n int) error { return write(g.Pids, "pids.max", min(n, 4<<20)) }

// LimitCPU gives g at most cpus processors' worth of time, or no limit if that is zero.
func (g Group) LimitCPU(cpus float64) error {
	const period = 100_000 // This is the kernel's default, in microseconds.
	quota := max(int64(cpus*period), 1000)
	switch {
	case g.V2 && cpus == 0:
		return write(g.CPU, "cpu.max", "max")
	case g.V2:
		return write(g.CPU, "cpu.max", quota)
	case cpus == 0:
		quota = -1
	}
	// v1 refuses a quota above an ancestor's, and then that one applies.
	if err := write(g.CPU, "cpu.cfs_quota_us", quota); !errors.Is(err, unix.EINVAL) {
		return err
	}
	return nil
}

// SetWeight makes g count as so many ordinary threads when processors are scarce.
func (g Group) SetWeight(threads int) error {
	if g.V2 {
		return write(g.CPU, "cpu.weight", min(100*threads, 10_000))
	}
	return write(g.CPU, "cpu.shares", min(1024*threads, 1<<18))
}

// UsesAutogroup reports whether the kernel counts all the threads of a session in g as one.
// Most kernels do that (autogroup), but only in the root group.
func (g Group) UsesAutogroup() bool {
	// On v2 only the root lacks cgroup.type. On v1 only the root has release_agent.
	_, typeErr := os.Stat(filepath.Join(g.CPU, "cgroup.type"))
	_, agentErr := os.Stat(filepath.Join(g.CPU, "release_agent"))
	isRoot := g.V2 && typeErr != nil || !g.V2 && agentErr == nil
	return isRoot && read("/proc/sys/kernel", "sched_autogroup_enabled") == "1\n" && read("/proc/self", "autogroup") != ""
}

// MemoryUsed returns the bytes that are charged to g, or zero if g is gone.
func (g Group) MemoryUsed() int64 {
	name := "memory.usage_in_bytes"
	if g.V2 {
		name = "memory.current"
	}
	n, _ := strconv.ParseInt(strings.TrimSpace(g.counters.read(g.Memory, name)), 10, 64)
	return n
}

// MemoryHeld returns the bytes of g and the groups under it that no file backs. v1 and v2 have different names for them.
func (g Group) MemoryHeld() int64 {
	if g.V2 {
		return g.sumMemoryStat("anon", "shmem")
	}
	return g.sumMemoryStat("total_rss", "total_shmem")
}

// FileCache returns the part of MemoryUsed that the kernel could read again from files.
func (g Group) FileCache() int64 { return g.sumMemoryStat("active_file", "inactive_file") }

// UnwrittenFiles returns the part of FileCache that has not been written back yet. v1 and v2 have different names for it.
func (g Group) UnwrittenFiles() int64 {
	return g.sumMemoryStat("dirty", "writeback", "file_dirty", "file_writeback")
}

func (g Group) sumMemoryStat(names ...string) (sum int64) {
	for line := range strings.Lines(read(g.Memory, "memory.stat")) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); slices.Contains(names, name) {
			n, _ := strconv.ParseInt(value, 10, 64)
			sum += n
		}
	}
	return sum
}

// DropFileCache has the kernel free what it can of FileCache. Unlike a lower limit, it never kills.
func (g Group) DropFileCache() {
	name := "memory.force_empty"
	if g.V2 {
		name = "memory.reclaim"
	}
	_ = write(g.Memory, name, g.FileCache()) // The write fails if the kernel freed less.
}

// OOMKilled reports whether the kernel has killed a process of g for want of memory.
func (g Group) OOMKilled() bool {
	name := "memory.oom_control"
	if g.V2 {
		name = "memory.events"
	}
	for line := range strings.Lines(g.counters.read(g.Memory, name)) {
		if count, ok := strings.CutPrefix(line, "oom_kill "); ok {
			return strings.TrimSpace(count) != "0"
		}
	}
	return false
}

// Processes lists the pids in g.
func (g Group) Processes() []int { return processes(g.Memory) }

// Remove kills the processes of g and of the groups under it, and removes them all.
func (g Group) Remove() error {
	g.counters.close()
	var errs []error
	for _, dir := range g.dirs() {
		errs = append(errs, remove(dir, time.Now().Add(30*time.Second)))
	}
	return errors.Join(errs...)
}

// remove removes a cgroup's folder. While that is busy, it removes the children, kills the processes and tries again.
func remove(dir string, deadline time.Time) error {
	for pause := time.Millisecond; ; pause = min(2*pause, 100*time.Millisecond) {
		err := unix.Rmdir(dir)
		if err == nil || err == unix.ENOENT {
			return nil
		}
		if err != unix.EBUSY || time.Now().After(deadline) {
			return fmt.Errorf("remove cgroup %s: %w", dir, err)
		}
		entries, _ := os.ReadDir(dir) // If this fails, so does the next rmdir.
		for _, e := range entries {
			if e.IsDir() {
				if err := remove(filepath.Join(dir, e.Name()), deadline); err != nil {
					return err
				}
			}
		}
		kill(dir)
		time.Sleep(pause)
	}
}

// kill ends the processes in dir. A pid can be reused at any time, so each is
// pinned with a pidfd, and killed only if it is still listed after that.
func kill(dir string) {
	pinned := map[int]int{}
	for _, pid := range processes(dir) {
		if fd, err := unix.PidfdOpen(pid, 0); err == nil {
			defer unix.Close(fd)
			pinned[pid] = fd
		}
	}
	for _, pid := range processes(dir) {
		if fd, ok := pinned[pid]; ok {
			unix.PidfdSendSignal(fd, unix.SIGKILL, nil, 0)
		}
	}
}

func processes(dir string) (pids []int) {
	for field := range strings.FieldsSeq(read(dir, "cgroup.procs")) {
		if pid, _ := strconv.Atoi(field); pid > 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// read returns the contents of a control file, or nothing if it cannot be read.
func read(dir, name string) string {
	text, _ := os.ReadFile(filepath.Join(dir, name))
	return string(text)
}

// write sets a control file. It never creates one.
func write(dir, name string, value any) error {
	f, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = fmt.Fprint(f, value)
	return err
}
