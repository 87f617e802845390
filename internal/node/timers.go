package node

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A guest sets, moves and cancels timers with a header of its response. A crash may take the guest
// back to before that request or leave it after, and either way it must get the timers that it
// believes it has. So the new ones are added before any checkpoint can hold the request, and the old
// ones go only after one does. A crash in between leaves both, and the record then tells which is to be called.
// An old one that no checkpoint remembers goes at once, so that they do not pile up while saves fail.

// minTimerDelay keeps a guest from waking itself in a tight loop. It is a judgement.
const minTimerDelay = time.Second

// maxTimerNames bounds the work for one response. It is well above what an actor may have.
const maxTimerNames = 256

// addTimers adds the timers that a response sets, and returns the names of all that it sets or cancels.
// If the error is an *actor.Error, they have all been refused, and the answer still goes to the client.
func (x *exchange) addTimers(h http.Header) (names []string, err error) {
	names, timers, err := parseTimers(h.Values(peer.HeaderTimer), time.Now())
	if err != nil || len(names) == 0 {
		return nil, err
	}
	for i := range timers {
		timers[i].Seq = x.entry.Seq
		timers[i].AtCut = x.mayBeSaved
	}
	change := &responseTimers{began: x.respondedAt}
	change.TimerChange = actor.TimerChange{Set: timers, Names: names, Epoch: x.epoch, Seq: x.entry.Seq, Checkpoints: x.restorable}
	defer x.watchRegistry(x.letClientGo)()
	// The context is the incarnation's, because a checkpoint will hold the request even if the exchange is interrupted.
	if err := x.inc.writeTimers(x.inc.ctx, func(r *timerRound) { r.responses = append(r.responses, change) }); err != nil {
		return nil, err
	}
	if change.refusal != nil {
		return nil, change.refusal
	}
	return names, nil
}

// owesTimersLocked reports whether a cut must wait for a change of timers. A reboot's cut counts no open request as undone,
// so it also waits for the timers' calls that it has ended. Each stays open until retryTimer or addTimers has taken over.
func (inc *incarnation) owesTimersLocked() bool {
	if inc.halted {
		for _, x := range inc.unanswered.bySeq {
			if x.isTimerCall() {
				return true
			}
		}
	}
	return inc.addingTimers > 0
}

// headerReader reads a guest's response, and shows other goroutines how far it has come with the header.
type headerReader struct {
	net.Conn
	read int64
	// used counts the bytes that have been read, and have proved to be less than the header.
	used atomic.Int64
	// namesTimers is set once the header has been read, if it names any.
	namesTimers atomic.Bool
	// done is set once the header's timers are in the registry, or there will be none.
	done atomic.Bool
}

func (h *headerReader) Read(p []byte) (int, error) {
	h.used.Store(h.read)
	n, err := h.Conn.Read(p)
	h.read += int64(n)
	return n, err
}

// gapWait is how long a save waits for bytes that the guest has sent and the node has not read, which may follow a lost segment.
// A guest that is stopped would not send that again. It is a judgement.
const gapWait = 5 * time.Second

// awaitTimersOf returns once the registry has the timers of each header that the guest has sent for some requests.
// A guest runs on for a moment after its open requests were split, so the checkpoint may remember those timers.
func awaitTimersOf(ctx context.Context, split []*exchange) error {
	reading, cancel := context.WithTimeout(ctx, gapWait)
	defer cancel()
	for _, x := range split {
		h := x.header.Load()
		if h == nil || h.done.Load() {
			continue
		}
		var sent int64
		if counting, ok := h.Conn.(CountingConn); ok {
			sent = counting.Sent(reading)
		}
		for !h.done.Load() && (h.used.Load() < sent && reading.Err() == nil || h.namesTimers.Load()) {
			if wait.Sleep(ctx, time.Millisecond) != nil {
				break
			}
		}
	}
	return context.Cause(ctx) // A write of timers that fails ends the incarnation.
}

// restorable returns the checkpoints before this epoch to which the guest can still be taken back. A crash goes to the head,
// and a rebuild at worst to the one before it. Only one cut is saved at a time, so all but the latest of the later cuts have failed.
func (inc *incarnation) restorable() []actor.Epoch {
	checkpoints := []actor.Epoch{inc.rec.PreviousCheckpoint, inc.rec.Head.Epoch}
	if inc.progress.Epoch > inc.activated.Epoch {
		checkpoints = append(checkpoints, inc.progress.Epoch-1)
	}
	return checkpoints
}

// isSettingLocked reports whether req is the call of a timer that a response names, which has not yet passed the gate.
func (inc *incarnation) isSettingLocked(req *queuedRequest) bool {
	if !req.isTimerCall() {
		return false
	}
	for x := range inc.exchanges {
		if slices.Contains(x.settingTimers, req.Header.Get(peer.HeaderTimer)) {
			return true
		}
	}
	return false
}

// timerHasGone reports whether req is the call of a timer that no longer exists.
// A call can set out while the answer that moves or cancels its timer is being saved, and then waits for that very answer.
func (a *localActor) timerHasGone(ctx context.Context, req *queuedRequest) (bool, error) {
	if !req.isTimerCall() || !strings.HasPrefix(req.Key, actor.CallIDPrefix) {
		return false, nil
	}
	has, err := a.node.cfg.Registry.HasGuestTimer(ctx, a.inc.rec, req.Key)
	return !has, err
}

// retryTimer follows a request that ended before its response began. If that was a timer's call, the guest has had
// no chance to set the timer again, so the call is made again. No checkpoint can hold the request before this returns.
// So if the registry cannot be told, the request is rolled back, and that too makes the timer fire again.
func (x *exchange) retryTimer() {
	if !x.isTimerCall() {
		return
	}
	_ = x.inc.writeTimers(x.inc.ctx, func(r *timerRound) { r.retries = append(r.retries, x.Key) }) // An error has ended the incarnation.
}

// dropOldTimers removes the timers that a response has replaced or cancelled. It is called once a checkpoint holds the request.
// It waits for the catalog, or a rebuild could bring them back after the answer.
func (x *exchange) dropOldTimers(names []string) error {
	err := x.inc.writeTimers(x.lifetime, func(r *timerRound) {
		r.saved = max(r.saved, x.epoch)
		for _, name := range names {
			r.drops[name] = true
		}
	})
	if err != nil {
		return err
	}
	registry := x.local.node.cfg.Registry
	return registry.AwaitRecorded(x.lifetime, 0)
}

// parseTimers reads lines such as "poll=90s, report=2031-05-01T08:00:00Z, retry=off".
// It returns every name, and a timer for each that is not off.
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
			at, err := parseTimerTime(name, when, now)
			if err != nil {
				return nil, nil, err
			}
			timers = append(timers, actor.Timer{Name: name, At: at, Do: actor.DoCall})
		}
	}
	return names, timers, nil
}

// parseTimerTime reads when a timer is due, which is either a time or a duration from now.
func parseTimerTime(name, when string, now time.Time) (time.Time, error) {
	at, err := time.Parse(time.RFC3339, when)
	if err != nil {
		delay, err := time.ParseDuration(when)
		if err != nil {
			return time.Time{}, actor.Errorf(actor.BadRequest,
				"write %[1]s=90s, %[1]s=2031-05-01T08:00:00Z or %[1]s=off, not %.40[2]q", name, when)
		}
		at = now.Add(delay)
	}
	at = later(at, now.Add(minTimerDelay)).UTC()
	if at.Year() > 9999 {
		return time.Time{}, actor.Errorf(actor.BadRequest, "timer %s is too far off", name)
	}
	return at, nil
}
