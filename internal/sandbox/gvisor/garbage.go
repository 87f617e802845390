package gvisor

import "github.com/prometheus/procfs"

// A save leaves garbage of several times the sentry's live heap, and Go keeps that RAM for as long as the sentry is idle.
// To give it back takes two collections. So that is done only for a guest that sleeps, and only once its sentry has
// grown by worthShrinking. A small guest's never does. journal/small-saves.md has the figures.
const worthShrinking = 32 << 20

// heapBytes returns the sentry's own RAM, or zero if it is gone. The guest's memory is no part of it.
func (s *sentry) heapBytes() int64 {
	process, _ := procfs.NewProc(s.pid)
	status, _ := process.NewStatus()
	return int64(status.RssAnon)
}

// shrinkAfterSaveLocked returns a function for the end of a save that begins now. That has a frozen guest's
// sentry give back its garbage, in the background, if there is enough.
//
// Preconditions: s.mu is held, also for the call of the result.
func (s *Sandbox) shrinkAfterSaveLocked() func() {
	if s.state.now != frozen {
		return func() {}
	}
	if s.justShrunk {
		s.justShrunk = false
		s.leanHeap = s.sentry.heapBytes()
	}
	return func() {
		if s.Err() == nil && s.sentry.heapBytes() > s.leanHeap+worthShrinking {
			s.justShrunk = s.callLocked("BeginShrink", nil) == nil // A failure that matters ends the sandbox.
		}
	}
}
