package lifecycle

import (
	"time"

	"github.com/torpor-dev/torpor/internal/policy/placement"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// A busy guest keeps its claim to more RAM until it has not grown for this long. On a busy machine it may stall for seconds.
const grownAfter = 10 * time.Second

// State returns what to report to the scheduler, but for sizes.
func (f *Facts) State() schedule.State {
	s := schedule.State{Wants: f.Running() || f.WantsWorker(), Since: f.Yielded}
	s.Reason = f.ReasonToFill()
	s.Idle = f.Running() && f.Head == nil && !f.Busy()
	s.Computing = s.Idle && f.Now.Before(f.ComputingUntil)
	if inc := f.Inc; inc != nil {
		s.Pinned = inc.Failed
		s.Saving = f.Frozen || f.Head != nil && !inc.AwaitingResponse && !inc.Uploading.IsZero() && f.WantsCut()
	}
	if f.Head != nil {
		s.Since = later(s.Since, f.Head.Arrived)
		s.Passing = f.Head.WorkerWait == placement.ShortWorkerWait
	}
	return s
}

// Growth follows a guest's RAM. The zero value is ready.
type Growth struct {
	to int64 // bytes, at at
	at time.Time
}

// At returns when the guest last grew.
func (g *Growth) At() time.Time { return g.at }

// MayGrow notes a report, and says whether it should claim the RAM that the actor is likely to come to.
func (g *Growth) MayGrow(s schedule.State, running bool, now time.Time) bool {
	if !running || s.Bytes > g.to+1<<20 {
		g.to = s.Bytes
		g.at = now
	}
	return !s.Idle && now.Sub(g.at) < grownAfter
}
