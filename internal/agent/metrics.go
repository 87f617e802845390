package agent

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// cpuMeter measures from one reading to the next, so that nothing has to run between them.
type cpuMeter struct {
	mu   sync.Mutex
	at   time.Time
	used time.Duration
}

// percent returns the share of all processors that has been used since the last call, or else since the boot.
func (m *cpuMeter) percent() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, used := time.Now(), cpuTime()
	share := float64(used-m.used) / float64(max(now.Sub(m.at), 1)) / float64(runtime.NumCPU())
	m.at = now
	m.used = used
	return math.Round(1000*min(max(share, 0), 1)) / 10
}

// cpuTime adds up the processes, and the children that they have waited for, since gVisor's /proc/stat is all zeros.
func cpuTime() (used time.Duration) {
	files, _ := os.ReadDir("/proc")
	for _, f := range files {
		if name := f.Name(); name[0] < '0' || name[0] > '9' {
			continue
		}
		stat, _ := os.ReadFile("/proc/" + f.Name() + "/stat") // The process may have ended.
		afterName := stat[bytes.LastIndexByte(stat, ')')+1:]
		fields := strings.Fields(string(afterName))
		if len(fields) < 15 {
			continue
		}
		// These are utime, stime, cutime and cstime, in ticks of 10 ms.
		for _, ticks := range fields[11:15] {
			d, _ := time.ParseDuration(ticks + "0ms")
			used += d
		}
	}
	return used
}

func (a *Agent) metrics(c *call) error {
	var disk unix.Statfs_t
	if err := unix.Statfs("/", &disk); err != nil {
		return err
	}
	meminfo, err := os.ReadFile("/proc/meminfo")
	if err != nil {
		return err
	}
	memory := map[string]int64{}
	for line := range strings.Lines(string(meminfo)) {
		var name string
		var kib int64
		_, _ = fmt.Sscan(line, &name, &kib)
		memory[name] = kib << 10
	}
	c.reply(http.StatusOK, map[string]any{
		"ts":           time.Now().Unix(),
		"cpu_count":    runtime.NumCPU(),
		"cpu_used_pct": a.cpu.percent(),
		"mem_total":    memory["MemTotal:"],
		"mem_used":     memory["MemTotal:"] - memory["MemAvailable:"],
		"mem_cache":    memory["Cached:"],
		"disk_total":   disk.Blocks * uint64(disk.Bsize),
		"disk_used":    (disk.Blocks - disk.Bfree) * uint64(disk.Bsize),
	})
	return nil
}
