package cgroup

import (
	"math"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Capacity is the most that the machine, and every group above, lets a group have.
type Capacity struct{ Bytes, Threads int64 }

// Capacity returns g's.
func (g Group) Capacity() Capacity {
	var host unix.Sysinfo_t
	unix.Sysinfo(&host) // fails only for a bad pointer
	return Capacity{
		Bytes:   min(int64(host.Totalram)*int64(host.Unit), lowestLimit(g.Memory, g.memoryLimitFile())),
		Threads: min(readLimit("/proc/sys/kernel", "pid_max"), readLimit("/proc/sys/kernel", "threads-max"), lowestLimit(g.Pids, "pids.max")),
	}
}

// SetCapacity bounds the groups under g together. When they lack memory, the kernel kills in one of them, not in all.
func (g Group) SetCapacity(r Capacity) error {
	if err := write(g.Memory, g.memoryLimitFile(), r.Bytes); err != nil {
		return err
	}
	return g.LimitThreads(int(r.Threads))
}

// HitMemoryLimit reports whether g has met its own limit. If not, what killed in it was a limit further up.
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
	return math.MaxInt64 // it says "max", or is not there
}
