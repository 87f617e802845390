package gvisor

import "time"

// Work is the sentry's answer to StartedWithin. Its fields are described in lifecycle.Work.
type Work struct {
	Process      bool
	Wait         time.Duration
	CallerSleeps bool
}

// StartedWithin tells what the guest has started in the latest period, and has not finished. Only waits count that have
// at most longest left. An older build reports nothing of what it cannot tell. The other end is patches 0060-clocks and 0421.
func (s *Sandbox) StartedWithin(period, longest time.Duration) (work Work) {
	if s.ask("StartedWithin", struct{ Period, Longest time.Duration }{period, longest}, &work) != nil {
		return Work{}
	}
	work.Wait = min(work.Wait, longest)
	return work
}

// LastWatchEvent returns when inotify last told the guest of a change, or a time long past. An older build cannot tell.
func (s *Sandbox) LastWatchEvent() time.Time {
	var since time.Duration
	if s.ask("SinceWatchEvent", struct{}{}, &since) != nil {
		return time.Time{}
	}
	return time.Now().Add(-min(max(since, 0), time.Hour))
}
