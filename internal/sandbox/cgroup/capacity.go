package cgroup

import (
	"math"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Capacity is the most memory and the most threads that a group can have.
type Capacity struct{ Bytes, Threads int64 }

// Capacity returns what the machine, and every group from g upwards, lets g have.
func (g Group) Capacity() Capacity {
	var host unix.Sysinfo_t
	unix.Sysinfo(&host) // It fails only for a bad pointer.
	machineBytes := int64(host.Totalram) * int64(host.Unit)
	machineThreads := min(readLimit("/proc/sys/kernel", "pid_max"), readLimit("/proc/sys/kernel", "threads-max"))
	return Capacity{
		Bytes:   min(machineBytes, lowestLimit(g.Memory, g.memoryLimitFile())),
		Threads: min(machineThreads, lowestLimit(g.Pids, "pids.max")),
	}
}

// SetCapacity bounds the groups under g together. When they lack memory, the kernel kills in one of them, not in all.
func (g Group) SetCapacity(r Capacity) error {
	if err := write(g.Memory, g.memoryLimitFile(), r.Bytes); err != nil {
		return err
	}
	return g.LimitThreads(int(r.Threads))
}

// HitMemoryLimit reports whether g has met its own limit. If it has not, any kill in g was for a limit further up.
func (g Group) HitMemoryLimit() bool {
	if g.V2 {
		return !strings.Contains(read(g.Memory, "memory.events"), "\noom 0\n")
	}
	return strings.Trim(read(g.Memory, "memory.failcnt")+read(g.Memory, "memory.memsw.failcnt"), "0\n") != ""
}

func (g Group) memoryLimitFile() string {
	if g.V2 {
		return "memory.max"
	}
	return "memory.limit_in_bytes"
}

// lowestLimit returns the lowest value of a control file in dir and in the folders above it.
func lowestLimit(dir, name string) int64 {
	if dir == "/" {
		return math.MaxInt64
	}
	return min(readLimit(dir, name), lowestLimit(filepath.Dir(dir), name))
}

func readLimit(dir, name string) int64 {
	if n, err := strconv.ParseInt(strings.TrimSpace(read(dir, name)), 10, 64); err == nil {
		return n
	}
	return math.MaxInt64 // The file says "max", or does not exist.
}
