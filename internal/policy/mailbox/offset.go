package mailbox

import "time"

// A node must know when a message left its router, since a stall of the node or of the link may have held it up.
// Their wall clocks tell that if they agree. If they do not, the error is bounded by what round trips have shown of their
// monotonic clocks. Nothing is learnt from how late a message seems, so no delay is ever taken for a clock's error.

// driftParts bounds how much faster than another one machine's clock may run: by one part in so many. NTP slews by half as much.
const driftParts = 1000

// An Offset bounds how far a node's monotonic clock is ahead of a router's. The zero value knows nothing.
type Offset struct {
	Least, Most time.Duration
	// At is the router's clock when the bounds held.
	At time.Duration
}

// asOf widens the bounds by all that the clocks may have drifted until the router's reads now.
func (o Offset) asOf(now time.Duration) Offset {
	drift := (now - o.At).Abs() / driftParts
	return Offset{Least: o.Least - drift, Most: o.Most + drift, At: now}
}

// With returns the offset after one more round trip. The node's clock read nodes, at some time between the router's sent and received.
func (o Offset) With(sent, nodes, received time.Duration) Offset {
	trip := Offset{Least: nodes - received, Most: nodes - sent, At: sent}.asOf(received)
	known := o.asOf(received)
	both := Offset{Least: max(known.Least, trip.Least), Most: min(known.Most, trip.Most), At: received}
	if o == (Offset{}) || both.Least > both.Most { // The bounds disagree if one of the machines was suspended.
		return trip
	}
	return both
}

// Delay returns how long a message has been on its way. It left when the router's clock read sent, and the node's now reads now.
// byWallClocks is what their wall clocks make of it.
func (o Offset) Delay(sent, now, byWallClocks time.Duration) time.Duration {
	if o == (Offset{}) {
		return max(byWallClocks, 0)
	}
	o = o.asOf(sent)
	shortest, longest := now-sent-o.Most, now-sent-o.Least
	return max(min(byWallClocks, longest), shortest, 0)
}
