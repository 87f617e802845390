package cgroup

import (
	"sync"
	"time"
)

// These values are judgements.
const (
	// busyPeriod is the least time over which a BusyMeter measures. It is long enough for one wake not to decide.
	busyPeriod = time.Second
	// Processors are busy while they are idle for less than spareIdle of the time. By then tasks often wait for one.
	spareIdle = 1.0 / 3
)

// A BusyMeter tells whether this process's processors have room for work on a guess. The zero value is ready.
// It is safe for concurrent use.
type BusyMeter struct {
	mu   sync.Mutex
	last idleness
	busy bool
}

// IsBusy reports whether they have lately had no such room.
func (m *BusyMeter) IsBusy() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := time.Now(); now.Sub(m.last.at) >= busyPeriod {
		latest := readIdleness(now)
		m.busy = latest.idleLessThan(spareIdle, m.last)
		m.last = latest
	}
	return m.busy
}
