package gvisor

import "time"

// StartedWithin tells what the guest has started in the latest period, and has not finished. process is set if that is a process.
// wait is the most time that is left of such a wait with a timeout, among those that have at most longest left.
// An older build cannot tell, and reports neither. The other end is patch 0060-clocks.
func (s *Sandbox) StartedWithin(period, longest time.Duration) (process bool, wait time.Duration) {
	var reply struct {
		Process bool
		Wait    time.Duration
	}
	if s.ask("StartedWithin", struct{ Period, Longest time.Duration }{period, longest}, &reply) != nil {
		return false, 0
	}
	return reply.Process, min(reply.Wait, longest)
}

// LastWatchEvent returns when inotify last told the guest of a change, or a time long past. An older build cannot tell.
func (s *Sandbox) LastWatchEvent() time.Time {
	var since time.Duration
	if s.ask("SinceWatchEvent", struct{}{}, &since) != nil {
		return time.Time{}
	}
	return time.Now().Add(-min(max(since, 0), time.Hour))
}
