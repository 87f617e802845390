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

// limit is a bound, and how to raise it to the number that takes the place of %d.
type limit struct {
	value int64
	name  string
	mend  string
}

// number reads a file of the kernel's. What is missing, or says "max", is no limit.
func number(path string) int64 {
	text, _ := os.ReadFile(path)
	n, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return math.MaxInt64
	}
	return n
}

func sysctl(name string) limit {
	return limit{number("/proc/sys/" + strings.ReplaceAll(name, ".", "/")), name, "run `sysctl -w " + name + "=%d`, and put that in /etc/sysctl.d"}
}

// inherited returns the lowest value that a file has in a cgroup and those above it.
func inherited(dir, file string) int64 {
	lowest := int64(math.MaxInt64)
	for ; filepath.IsAbs(dir) && dir != "/"; dir = filepath.Dir(dir) {
		lowest = min(lowest, number(filepath.Join(dir, file)))
	}
	return lowest
}

// judge finds a fault if the lowest of some limits is below least, and warns if it is below ample.
func judge(least, ample int64, why string, limits ...limit) (string, error) {
	low := limits[0]
	for _, l := range limits {
		if l.value < low.value {
			low = l
		}
	}
	found := fmt.Sprintf("%s is %d", low.name, low.value)
	err := fmt.Errorf("%s, and %s: %s", found, why, fmt.Sprintf(low.mend, ample))
	switch {
	case low.value < least:
		return "", err
	case low.value < ample:
		return "", warning{err}
	}
	return found, nil
}

// files looks at the hard limit, since a Go program raises its soft one to that.
func files() (string, error) {
	var open unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &open); err != nil {
		return "", err
	}
	return judge(4096, 65536, "each connection, and each file that a guest has open, needs one",
		limit{int64(min(open.Max, math.MaxInt64)), "the hard limit of open files", "set LimitNOFILE=%[1]d in the unit, or run `ulimit -n %[1]d`"},
		sysctl("fs.file-max"))
}

func (c Config) threads() (string, error) {
	const perRunning, perFrozen, frozenBytes = 128, 15, 9 << 20 // see docs/sandbox.md
	least := int64(perRunning * (c.Workers + 1))
	own, _ := cgroup.Own() // another check reports the error
	return judge(least, least+c.Memory/frozenBytes*perFrozen, "each sandbox, running or frozen, needs 15 threads or more",
		sysctl("kernel.pid_max"), sysctl("kernel.threads-max"),
		limit{inherited(own.Pids, "pids.max"), "the cgroup's pids.max", "set TasksMax=%d or more in the unit, or the container's --pids-limit"})
}

// mappings accepts the kernel's old default, which a guest with a large and scattered heap can use up.
func mappings() (string, error) {
	return judge(65530, 1<<20, "a guest crashes if its memory is in more pieces", sysctl("vm.max_map_count"))
}

func (c Config) memory() (string, error) {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		return "", err
	}
	own, _ := cgroup.Own() // another check reports the error
	ram := min(int64(info.Totalram)*int64(info.Unit), inherited(own.Memory, "memory.max"), inherited(own.Memory, "memory.limit_in_bytes"))
	if ram < c.Memory {
		return "", warnf("the machine or its cgroup has %s, so the kernel may kill the node: lower --node-memory from %s", size(ram), size(c.Memory))
	}
	return size(ram), nil
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
