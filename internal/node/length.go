package node

import (
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// This file measures how long requests compute, for schedule.Lengths.

// timedRequest is the start of the request that is being measured. The zero value is none.
type timedRequest struct {
	at  time.Time
	cpu time.Duration // cpu is what the guest had used by then.
}

// beginTiming is called before the first request is delivered. One that has company is taken to be short, since their times mix.
func (a *localActor) beginTiming(v view) {
	switch {
	case v.head.Kind != peer.Call:
	case v.owesResponse:
		a.observeLength(0)
	default:
		a.timed = timedRequest{at: time.Now(), cpu: a.instance.CPUTime()}
	}
}

// followTiming ends the measurement once the response has begun. A request that was not delivered is not counted.
func (a *localActor) followTiming(v view) {
	timed := a.timed
	if timed.at.IsZero() || v.owesResponse {
		return
	}
	a.timed = timedRequest{}
	if a.awake() && a.lastWake.at.Before(timed.at) && !a.lastWake.unused {
		a.observeLength(min(time.Since(timed.at), a.instance.CPUTime()-timed.cpu))
	}
}

func (a *localActor) observeLength(length time.Duration) {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	a.node.lengths.Observe(a.uid, a.template, length)
}

// addLengthLocked adds to a report for the scheduler how long the actor's request is likely to compute.
func (a *localActor) addLengthLocked(s *schedule.State) {
	hasRequest := !a.timed.at.IsZero() || !s.Awake && a.mailbox.Len() > 0
	if s.Wants && hasRequest && !s.Unblocked {
		s.Length = a.node.lengths.Least(a.uid, a.template)
	}
}
