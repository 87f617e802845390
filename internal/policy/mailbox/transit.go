package mailbox

import "time"

const (
	// promptWithin is the longest transit that is taken for none. It is well within OrderGap.
	promptWithin = OrderGap / 4
	// driftParts bounds how much slower than the node's a router's clock may run: by one part in so many. NTP slews by half as much.
	driftParts = 1000
	// lagAfter is how long a router's messages must all seem equally late, before its clock is taken to have stood still.
	lagAfter = time.Second
)

// Transit finds out how much longer than usual one router's messages have been on their way, as when their node has stalled.
// It compares the router's monotonic clock with the node's, so a wrong wall clock does no lasting harm. The zero value is ready.
type Transit struct {
	// zero is when the router's clock read zero, by its promptest message. seen is when its last message came.
	zero, seen time.Time
	// Since lateSince, every message has been late by about lateBy.
	lateSince time.Time
	lateBy    time.Duration
}

// Delay notes a message that was sent when its router's clock read sent, and returns by how much it is late.
// The first has no other to be compared with, so it goes by sentAt, which is from the router's wall clock.
func (t *Transit) Delay(sent time.Duration, sentAt, now time.Time) time.Duration {
	zero := now.Add(-sent)
	if t.seen.IsZero() {
		t.zero = zero.Add(-now.Sub(sentAt))
	} else {
		t.zero = t.zero.Add(now.Sub(t.seen) / driftParts)
	}
	if zero.Before(t.zero) {
		t.zero = zero
	}
	t.seen = now
	delay := zero.Sub(t.zero)
	switch {
	case delay <= promptWithin:
	case t.lateSince.IsZero() || (delay-t.lateBy).Abs() > promptWithin:
		t.lateSince, t.lateBy = now, delay
		return delay
	case now.Sub(t.lateSince) < lagAfter:
		return delay
	default: // The router's machine was suspended, or the way from it has become longer.
		t.zero = zero
	}
	t.lateSince = time.Time{}
	return 0
}
