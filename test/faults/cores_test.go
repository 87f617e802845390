package faults

import (
	"math"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// coresPerCluster is what a scenario is given. Each is 11 servers and 8 sandboxes, with deadlines to keep.
const coresPerCluster = 4

// machine lets as many clusters run at once as it has cores for. A virtual machine can list twice the cores that its host
// lets it use, so the time that the host has kept from it does not count.
type machine struct {
	mu      sync.Mutex
	running int
	// stolen is the largest part of the processors' time that the host has kept, in any period that was measured.
	stolen float64
	// since is when the present period began, and before holds the processors' times at that moment.
	since  time.Time
	before procfs.CPUStat
}

// newMachine keeps every core busy for a moment, since the host keeps time only from a core that wants it.
func newMachine() *machine {
	m := &machine{since: time.Now(), before: cpuTimes()}
	var spinning sync.WaitGroup
	for range runtime.NumCPU() {
		spinning.Go(func() {
			for time.Since(m.since) < 5*time.Second {
			}
		})
	}
	spinning.Wait()
	m.endPeriod()
	return m
}

// cpuTimes returns the sums for all processors, or zeroes if they cannot be read.
func cpuTimes() procfs.CPUStat {
	fs, _ := procfs.NewDefaultFS()
	stat, _ := fs.Stat()
	return stat.CPUTotal
}

func (m *machine) endPeriod() {
	sum := func(c procfs.CPUStat) float64 {
		return c.User + c.Nice + c.System + c.Idle + c.Iowait + c.IRQ + c.SoftIRQ + c.Steal
	}
	now := cpuTimes()
	if all := sum(now) - sum(m.before); all > 0 {
		m.stolen = max(m.stolen, (now.Steal-m.before.Steal)/all)
	}
	m.since, m.before = time.Now(), now
}

// admit waits until there are cores for one more cluster, and keeps them until t ends.
func (m *machine) admit(t *testing.T) {
	for !m.tryAdmit(t) {
		time.Sleep(time.Second)
	}
	t.Cleanup(func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.running--
	})
}

func (m *machine) tryAdmit(t *testing.T) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.since) > 20*time.Second {
		m.endPeriod()
	}
	// With fewer than half as many at once, the scenarios could outlast the timeout of `make test`.
	usable := max(1-m.stolen, 0.5)
	room := max(1, int(math.Round(usable*float64(runtime.NumCPU()/coresPerCluster))))
	if m.running >= room {
		return false
	}
	m.running++
	t.Logf("up to %d clusters run at once, and the host has kept up to %.0f%% of the processors' time", room, 100*m.stolen)
	return true
}
