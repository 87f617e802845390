package gvisor

import (
	"time"

	"github.com/prometheus/procfs"
)

// CPUTime returns the processor time of the sandbox's processes.
// A host with cgroup v1 may lack the controller that keeps the sum. There it asks each process that still runs.
func (s *Sandbox) CPUTime() time.Duration {
	if used, err := s.group.CPUTime(); err == nil {
		return used
	}
	var seconds float64
	for _, pid := range s.group.Processes() {
		p, _ := procfs.NewProc(pid)
		if stat, err := p.Stat(); err == nil {
			seconds += stat.CPUTime()
		}
	}
	return time.Duration(seconds * float64(time.Second))
}

// AwaitsStore reports whether the sandbox may be waiting for a page of its memory, or for its disk.
func (s *Sandbox) AwaitsStore() bool {
	return s.pager.Busy() || s.diskStalled != nil && s.diskStalled()
}
