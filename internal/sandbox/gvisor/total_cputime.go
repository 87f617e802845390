package gvisor

import "time"

// TotalCPUTime is CPUTime, with that of the processes that have ended, on a host that keeps the sum.
func (s *Sandbox) TotalCPUTime() time.Duration {
	if total, err := s.group.CPUTime(); err == nil {
		return total
	}
	return s.CPUTime()
}
