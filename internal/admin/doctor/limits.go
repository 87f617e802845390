package doctor

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
)

// limit is one of the system's limits.
type limit struct {
	value  int64
	name   string
	remedy string // remedy says how to raise the limit. It is a format, whose %d takes the value to raise it to.
}

// readLimit reads a limit from a file of the kernel's. A file that is missing, or that says "max", means no limit.
func readLimit(path string) int64 {
	text, _ := os.ReadFile(path)
	n, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return math.MaxInt64
	}
	return n
}

func sysctl(name string) limit {
	return limit{
		value:  readLimit("/proc/sys/" + strings.ReplaceAll(name, ".", "/")),
		name:   name,
		remedy: "run `sysctl -w " + name + "=%d`, and put that in /etc/sysctl.d",
	}
}

// lowestInCgroups returns the lowest value that a file has in a cgroup and those above it.
func lowestInCgroups(dir, file string) int64 {
	lowest := int64(math.MaxInt64)
	for ; filepath.IsAbs(dir) && dir != "/"; dir = filepath.Dir(dir) {
		lowest = min(lowest, readLimit(filepath.Join(dir, file)))
	}
	return lowest
}

// checkLimits finds a fault if the lowest of some limits is below least, and warns if it is below ample.
func checkLimits(least, ample int64, why string, limits ...limit) (string, error) {
	low := limits[0]
	for _, l := range limits {
		if l.value < low.value {
			low = l
		}
	}
	found := fmt.Sprintf("%s is %d", low.name, low.value)
	err := fmt.Errorf("%s, and %s: %s", found, why, fmt.Sprintf(low.remedy, ample))
	switch {
	case low.value < least:
		return "", err
	case low.value < ample:
		return "", warning{err}
	}
	return found, nil
}

// openFiles looks at the hard limit, since a Go program raises its soft one to that.
func openFiles() (string, error) {
	var open unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &open); err != nil {
		return "", err
	}
	hardLimit := limit{
		value:  int64(min(open.Max, math.MaxInt64)),
		name:   "the hard limit of open files",
		remedy: "set LimitNOFILE=%[1]d in the unit, or run `ulimit -n %[1]d`",
	}
	return checkLimits(4096, 65536, "each connection, and each file that a guest has open, needs one", hardLimit, sysctl("fs.file-max"))
}

// threads finds a fault if the workers alone could run out of threads, and warns if the frozen sandboxes could.
func (c Config) threads() (string, error) {
	// docs/sandbox.md has the source of these figures.
	const (
		threadsPerRunning = 128
		threadsPerFrozen  = 15
		bytesPerFrozen    = 9 << 20
	)
	least := int64(threadsPerRunning * (c.Workers + 1))
	ample := least + c.Memory/bytesPerFrozen*threadsPerFrozen
	own, _ := cgroup.Own() // Another check reports the error.
	cgroupLimit := limit{
		value:  lowestInCgroups(own.Pids, "pids.max"),
		name:   "the cgroup's pids.max",
		remedy: "set TasksMax=%d or more in the unit, or the container's --pids-limit",
	}
	return checkLimits(least, ample, "each sandbox, running or frozen, needs 15 threads or more",
		sysctl("kernel.pid_max"), sysctl("kernel.threads-max"), cgroupLimit)
}

// mappings checks vm.max_map_count. The kernel's old default earns only a warning. A guest with a large and scattered
// heap can use it up, and is then slower.
func mappings() (string, error) {
	return checkLimits(65530, 1<<20, "a guest is slow if its memory is in more pieces", sysctl("vm.max_map_count"))
}

func (c Config) memory() (string, error) {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		return "", err
	}
	own, _ := cgroup.Own() // Another check reports the error.
	machineRAM := int64(info.Totalram) * int64(info.Unit)
	ram := min(machineRAM, lowestInCgroups(own.Memory, "memory.max"), lowestInCgroups(own.Memory, "memory.limit_in_bytes"))
	if ram < c.Memory {
		return "", warnf("the machine or its cgroup has %s, so the kernel may kill the node: lower --node-memory from %s",
			formatSize(ram), formatSize(c.Memory))
	}
	return formatSize(ram), nil
}

func formatSize(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
