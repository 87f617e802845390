package cache

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// patience is how long a caller waits for the cache's disk. A disk that is only busy should seldom take that long, because
// the cache is off until the call ends. The time is a judgement.
const patience = 10 * time.Second

// stuck reports whether a call to the disk is overdue. No other is made meanwhile, since each would hold a thread.
func (d *Disk) stuck() bool { return d.overdue.Load() > 0 }

// inTime runs call, which uses the disk, and reports whether it ended in time. If not, it is left to end by itself.
func (d *Disk) inTime(call func()) bool {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		call()
	}()
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-ended:
		return true
	case <-timer.C:
	}
	d.overdue.Add(1)
	d.warn(fmt.Errorf("a call has taken over %v", patience))
	go func() {
		<-ended
		d.mu.Lock()
		d.overdue.Add(-1)
		dropped := slices.Collect(maps.Keys(d.undropped))
		clear(d.undropped)
		d.mu.Unlock()
		removeAll(dropped)
	}()
	return false
}
