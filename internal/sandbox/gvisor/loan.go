package gvisor

import "os"

// handOverLoan is pager.Pager.HandOver. The guest may be running, frozen, or still being restored.
func (s *Sandbox) handOverLoan(sealed, bitmap *os.File) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	if !s.started.Load() { // The restore has failed, and its caller has yet to close the sandbox.
		return ErrKilled
	}
	s.sentry.reserveDescriptors(false)
	defer s.sentry.reserveDescriptors(true)
	return s.callLocked("Borrow", nil, sealed, bitmap)
}
