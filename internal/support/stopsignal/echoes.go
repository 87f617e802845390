// Package stopsignal tells the signal that begins a stop from the second one, which has it give up what it cannot save.
package stopsignal

import (
	"os"
	"time"
)

// echoWithin is how soon the same signal must come again to count as the same one.
// sudo, timeout and npm pass on a signal that the process group has had too, which takes them about a millisecond.
const echoWithin = 50 * time.Millisecond

// Echoes finds the signals that only repeat the one before.
type Echoes struct {
	last os.Signal
	at   time.Time
}

// Has is given each signal as it comes, and reports whether that is an echo.
func (e *Echoes) Has(sig os.Signal) bool {
	if sig == e.last && time.Since(e.at) < echoWithin {
		return true
	}
	e.last, e.at = sig, time.Now()
	return false
}
