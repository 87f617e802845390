package gvisor

import "time"

// These calls let the node put a guest to sleep that has to go on with its work. The other end is patch 0060-clocks.

// CanStop reports whether the sandbox's build can tell when its guest is blocked.
func (s *Sandbox) CanStop() bool { return s.news.pipe != nil }

// NextTimer returns how long it is until a timer of a stopped guest expires. That is centuries if it has none, and zero if a task can run.
// It can miss a timer that has only just expired, so the caller must also see that Runnable stays silent for a while.
func (s *Sandbox) NextTimer() (time.Duration, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.limitSilence()()
	var next time.Duration
	_, err := s.sentry.call("NextTimer", nil, &next, nil, 0)
	return next, s.explainCallError(err)
}

// CountSleep has a frozen guest's monotonic clock move on, at its next Thaw, by the time that it has slept. A Save keeps that choice.
func (s *Sandbox) CountSleep() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.callLocked("CountSleep", nil)
}
