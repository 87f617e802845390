package gvisor

// SetPrivileged says whether the guest may use the privileges that it was booted with, if any. The other end is patch 0600.
func (s *Sandbox) SetPrivileged(privileged bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	err := s.callLocked("SetPrivileged", privileged)
	if _, refused := err.(refusal); refused { // No guest of an older build has privileges.
		return nil
	}
	return err
}
