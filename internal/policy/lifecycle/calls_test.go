package lifecycle

import (
	"testing"
	"time"
)

func TestAGapIsAHoldOnlyForAGuestWithNoClient(t *testing.T) {
	now := time.Unix(1e9, 0)
	c := Calls{Limit: now.Add(time.Hour)}
	c.NoteUse(now, false)
	if c.InProgress(now) {
		t.Error("a call that ended within its request has left a hold")
	}
	now = now.Add(time.Second)
	c.NoteUse(now, true)
	c.ExtendGap(now.Add(callGap - time.Second))
	if !c.InProgress(now.Add(2*callGap-2*time.Second)) || c.InProgress(now.Add(2*callGap)) {
		t.Error("a gap does not last from the guest's last computing")
	}
	c.ExtendGap(now.Add(2 * callGap))
	if c.InProgress(now.Add(2 * callGap)) {
		t.Error("computing has begun a gap")
	}
	c.InUse = 1
	if !c.InProgress(c.Limit.Add(-1)) || c.InProgress(c.Limit) {
		t.Error("a call is not a hold up to its limit")
	}
}

func TestADepartureHoldsCallsBackInTime(t *testing.T) {
	began := time.Unix(1e9, 0)
	for _, c := range []struct {
		name               string
		after              time.Duration
		attended, awaiting bool
		hold, awaits       bool
	}{
		{name: "no client", hold: true, awaits: true},
		{name: "a stream, early", after: 9 * time.Second, attended: true, awaits: true},
		{name: "a stream, later", after: 10 * time.Second, attended: true, hold: true, awaits: true},
		{name: "a request that has not begun its response", after: 20 * time.Second, attended: true, awaiting: true, awaits: true},
		{name: "the deadline", after: 30 * time.Second, hold: true},
	} {
		f := Facts{Now: began.Add(c.after), Inc: &Incarnation{AwaitingResponse: c.awaiting}}
		f.Calls = Calls{InUse: 1, Limit: began.Add(time.Hour), Attended: c.attended}
		f.Calls.Departure = Departure{Began: began, Deadline: began.Add(30 * time.Second)}
		if f.ShouldHoldCalls() != c.hold || f.AwaitsCall() != c.awaits {
			t.Errorf("%s: it holds new calls: %v, and awaits the one in progress: %v", c.name, f.ShouldHoldCalls(), f.AwaitsCall())
		}
	}
}
