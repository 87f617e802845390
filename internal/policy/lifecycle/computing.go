package lifecycle

import "time"

// A runtime such as V8 collects its garbage on a timer, once it has been idle for some seconds. A guest's timers stand still
// while it sleeps, so that work happens only while the guest is idle on a worker. If it were frozen in the middle, its
// checkpoint would hold the garbage, and its next request would pay for the rest. So an idle guest that is computing keeps a
// worker that nobody wants until it has finished.
const (
	// SampleEvery is how often an idle guest's processor time is read. The kernel counts that time in steps of 10 ms.
	SampleEvery = 400 * time.Millisecond
	// collectFor bounds the extra time, for a guest that never stops. A full collection of 1 GiB takes V8 about 2 s.
	collectFor = 5 * time.Second
)

// Computing follows the processor time of an idle guest. The zero value is ready.
type Computing struct {
	sampledAt time.Time
	used      time.Duration
	until     time.Time
}

// Due reports whether it is time for another sample.
func (c *Computing) Due(now time.Time) bool { return now.Sub(c.sampledAt) >= SampleEvery }

// Sample notes all the processor time that the guest has used. It is computing if it has used half a core since the last sample.
func (c *Computing) Sample(used time.Duration, now time.Time) {
	if !c.sampledAt.IsZero() && 2*(used-c.used) > now.Sub(c.sampledAt) {
		c.until = now.Add(2 * SampleEvery)
	}
	c.sampledAt = now
	c.used = used
}

// Until returns until when the guest counts as computing.
func (c *Computing) Until() time.Time { return c.until }

// idleLongEnough reports whether a guest that became idle at since has been idle for d, and has had its chance to finish computing.
func (f *Facts) idleLongEnough(since time.Time, d time.Duration) bool {
	return f.ReachedOrSetAlarm(since.Add(d)) && (f.ReachedOrSetAlarm(f.ComputingUntil) || f.ReachedOrSetAlarm(since.Add(d+collectFor)))
}
