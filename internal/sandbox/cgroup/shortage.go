package cgroup

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// These values are judgements.
const (
	// shortagePeriod is the least time over which the processors' idleness is measured. The kernel counts it in steps of 10 ms.
	shortagePeriod = 200 * time.Millisecond
	// Processors are short while they are idle for less than leastIdle of the time.
	leastIdle = 0.15
	// A group has company for companyFor after another has run.
	companyFor = 10 * time.Second
)

// shortageMeter tells whether the processors that this process may use are short. It is safe for concurrent use.
type shortageMeter struct {
	read func(now time.Time) idleness

	mu    sync.Mutex
	last  idleness
	short bool
	// latest is the group that ran last, at latestAt. Another last ran at otherAt.
	latest            *Yielder
	latestAt, otherAt time.Time
}

// noteRun notes that a group has used processor time.
func (s *shortageMeter) noteRun(y *Yielder, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest != y {
		s.latest = y
		s.otherAt = s.latestAt
	}
	s.latestAt = now
}

// idleness is for how many seconds some processors have ever been idle, as of some time.
type idleness struct {
	at         time.Time
	processors int
	seconds    float64
}

// isContested reports whether processors have lately been short, and more than one group has run.
// It asks the kernel once in shortagePeriod at most.
func (s *shortageMeter) isContested(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.otherAt) > companyFor {
		return false
	}
	if now.Sub(s.last.at) >= shortagePeriod {
		latest := s.read(now)
		s.short = latest.shortSince(s.last)
		s.last = latest
	}
	return s.short
}

func (i idleness) shortSince(before idleness) bool { return i.idleLessThan(leastIdle, before) }

func (i idleness) idleLessThan(share float64, before idleness) bool {
	return !before.at.IsZero() && i.seconds-before.seconds <= share*float64(i.processors)*i.at.Sub(before.at).Seconds()
}

// readIdleness asks the kernel. If that fails, the processors seem never to have been idle.
func readIdleness(now time.Time) idleness {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	sum := idleness{at: now}
	for number, cpu := range stat.CPU {
		if allowed.IsSet(int(number)) {
			sum.processors++
			sum.seconds += cpu.Idle + cpu.Iowait
		}
	}
	return sum
}
