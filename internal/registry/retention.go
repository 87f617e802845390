package registry

import (
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// retentionTimer names the timer that deletes a workspace which has been paused for its Retention.
// Nothing is written when a timeout pauses a workspace, so that timer is set along with such a timeout.
const retentionTimer = "retention"

// Expires returns when the workspace is deleted if its pause lasts, which may be the one that its timeout will bring.
func (w Workspace) Expires() (at Moment, ok bool) {
	from := w.RetainedFrom
	if from.Wall.IsZero() && w.AutoPause {
		from = Moment{w.Ends, w.ServiceEnds}
	}
	if w.Retention == 0 || from.Wall.IsZero() {
		return at, false
	}
	return Moment{from.Wall.Add(w.Retention), from.Service + w.Retention}, true
}

// retention returns the timer for Expires, or the zero timer. Its nonce is like that of the timeout's.
func (w Workspace) retention() actor.Timer {
	at, ok := w.Expires()
	if !ok {
		return actor.Timer{}
	}
	nonce := fmt.Sprintf("retention %s %d", at.Wall.Format(time.RFC3339Nano), at.Service)
	return actor.Timer{Name: retentionTimer, At: at.Wall, NotBefore: at.Service, Do: actor.DoDelete, Nonce: nonce}
}

// setRetention brings the timer of the retention into line with w.
func (w Workspace) setRetention(timers *timerSet) {
	timers.remove(runtimeTimerNamed(retentionTimer))
	if t := w.retention(); t.Nonce != "" {
		timers.add(t)
	}
}
