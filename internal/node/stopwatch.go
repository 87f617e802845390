package node

import "time"

// stopwatch adds up the times between its starts and its stops. The zero value is stopped, and reads zero.
type stopwatch struct {
	before time.Duration
	since  time.Time // since is zero while it is stopped.
}

func (w *stopwatch) start() { *w = stopwatch{before: w.read(), since: time.Now()} }
func (w *stopwatch) stop()  { *w = stopwatch{before: w.read()} }

func (w *stopwatch) read() time.Duration {
	if w.since.IsZero() {
		return w.before
	}
	return w.before + time.Since(w.since)
}
