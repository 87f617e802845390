package gvisor

import "os"

// useTemplateLocked gives the sentry the root of its template's shared mount. An older build refuses it, and reads its own files.
//
// Preconditions: s.mu is held, and the guest has not started.
func (s *Sandbox) useTemplateLocked(root *os.File) error {
	err := s.callLocked("UseTemplate", nil, root)
	if _, refused := err.(refusal); refused {
		return nil
	}
	s.usesTemplate = err == nil
	return err
}

// LeaveTemplate has the guest read only its own files from now on. It waits for the guest's reads of the template
// that are in progress. The guest is then running or frozen as before.
func (s *Sandbox) LeaveTemplate() error {
	defer s.excludeLowering()()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil || !s.usesTemplate {
		return err
	}
	return s.callLocked("LeaveTemplate", nil)
}

// UnwrittenFiles returns the part of FileCache that has not been written back yet.
func (s *Sandbox) UnwrittenFiles() int64 { return s.group.UnwrittenFiles() }
