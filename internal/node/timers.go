package node

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// A guest sets, moves and cancels timers with a header of its response. A crash may take the guest
// back to before that request or leave it after, and either way it must get the timers that it
// believes it has. So the new ones are added before any checkpoint can hold the request, and the old
// ones go only after one does. A crash in between leaves both, and one fires needlessly.

// minTimerDelay keeps a guest from waking itself in a tight loop.
const minTimerDelay = time.Second

// maxTimerNames bounds the work for one response. It is well above what an actor may have.
const maxTimerNames = 256

// addTimers returns the names that the response speaks of. An *actor.Error refuses them all, and the answer goes on.
func (x *exchange) addTimers(h http.Header) (names []string, err error) {
	names, timers, err := parseTimers(h.Values(peer.HeaderTimer), time.Now())
	if err == nil && len(timers) > 0 {
		for i := range timers {
			timers[i].Seq = x.entry.Seq
		}
		// Not x.life: if the exchange is cut short, a checkpoint will still hold the request.
		err = x.local.node.cfg.Registry.AddGuestTimers(x.inc.ctx, x.inc.activated, timers)
	}
	if errors.Is(err, actor.ErrFenced) {
		x.inc.end(err)
	}
	if err != nil {
		return nil, err
	}
	return names, nil
}

// retryTimer follows a request that ended before its response began. If that was a timer's call, the guest has had
// no chance to set the timer again, so the call is made again. No checkpoint can hold the request before this returns.
// So if the registry cannot be told, the request is rolled back, and that too makes the timer fire again.
func (x *exchange) retryTimer() {
	if x.Header.Get(peer.HeaderTimer) == "" {
		return
	}
	if err := x.local.node.cfg.Registry.RetryGuestTimer(x.inc.ctx, x.inc.activated, x.Key); err != nil {
		x.inc.end(err)
	}
}

// dropOldTimers follows the checkpoint that holds the request.
func (x *exchange) dropOldTimers(names []string) error {
	return x.local.node.cfg.Registry.DropGuestTimers(x.lifetime, x.inc.activated, names, x.entry.Seq)
}

// parseTimers reads lines such as "poll=90s, report=2031-05-01T08:00:00Z, retry=off".
func parseTimers(lines []string, now time.Time) (names []string, timers []actor.Timer, err error) {
	for _, line := range lines {
		for item := range strings.SplitSeq(line, ",") {
			name, when, _ := strings.Cut(strings.TrimSpace(item), "=")
			if err := actor.CheckName("timer name", name); err != nil {
				return nil, nil, err
			}
			if len(names) == maxTimerNames {
				return nil, nil, actor.Errorf(actor.TooLarge, "a response names at most %d timers", maxTimerNames)
			}
			if slices.Contains(names, name) {
				return nil, nil, actor.Errorf(actor.BadRequest, "timer %s is named twice", name)
			}
			names = append(names, name)
			if when == "off" {
				continue
			}
			at, err := time.Parse(time.RFC3339, when)
			if err != nil {
				d, err := time.ParseDuration(when)
				if err != nil {
					return nil, nil, actor.Errorf(actor.BadRequest, "write %[1]s=90s, %[1]s=2031-05-01T08:00:00Z or %[1]s=off, not %.40[2]q", name, when)
				}
				at = now.Add(d)
			}
			if at = later(at, now.Add(minTimerDelay)).UTC(); at.Year() > 9999 {
				return nil, nil, actor.Errorf(actor.BadRequest, "timer %s is too far off", name)
			}
			timers = append(timers, actor.Timer{Name: name, At: at, Do: actor.DoCall})
		}
	}
	return names, timers, nil
}
