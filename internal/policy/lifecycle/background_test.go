package lifecycle

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

func TestWhenABackgroundActorSleepsAndIsWoken(t *testing.T) {
	stopped := time.Unix(1e9, 0)
	now := stopped.Add(idleFor)
	var never time.Time
	for name, c := range map[string]struct {
		timer  time.Duration
		change func(*Facts)
		sleeps bool
		wakeAt time.Time
	}{
		"no timer":      {noTimer, func(*Facts) {}, true, never},
		"a far timer":   {time.Hour, func(*Facts) {}, true, stopped.Add(time.Hour)},
		"a near timer":  {time.Minute, func(*Facts) {}, false, never},
		"a connection":  {noTimer, func(f *Facts) { f.Background.Connections = 1 }, false, never},
		"unsent output": {noTimer, func(f *Facts) { f.Background.Unsent = true }, false, never},
		"a request":     {noTimer, func(f *Facts) { f.Inc.Working = 1 }, false, never},
		"a stream that can be resumed": {noTimer, func(f *Facts) {
			f.Inc.Working = 1
			f.Background.Streams = 1
		}, true, never},
		"such a stream and a timer, with nothing to wake the actor": {time.Hour, func(f *Facts) {
			f.Inc.Working = 1
			f.Background = Background{Streams: 1}
		}, false, never},
		"timers that have only just been read": {noTimer, func(f *Facts) { f.Turns.NoteTimer(now, noTimer) }, false, never},
		"a near timer, when RAM is short":      {idleFor + time.Second, func(f *Facts) { f.Turn.GiveWay = true }, true, now.Add(Slack)},
		"a task that can run, when RAM is short": {noTimer, func(f *Facts) {
			f.Turn.GiveWay = true
			f.Turns.RunnableAt = now
		}, true, now.Add(Slack)},
		"a connection, when the node stops": {noTimer, func(f *Facts) {
			f.Closing = true
			f.Background.Connections = 1
		}, true, now},
	} {
		f := &Facts{Now: now, HasInstance: true, Background: Background{On: true}, Inc: &Incarnation{LastBusy: stopped}}
		f.Turns.NoteStop(stopped, false)
		f.Turns.NoteTimer(stopped, c.timer)
		c.change(f)
		if got := f.ShouldFreeze(); got != c.sleeps {
			t.Errorf("with %s, ShouldFreeze is %v", name, got)
		} else if at := f.WakeAt(); c.sleeps && !at.Equal(c.wakeAt) {
			t.Errorf("with %s, it is woken at %v, want %v", name, at, c.wakeAt)
		}
	}
}

// A guest may block just before it is preempted. It then never becomes runnable, and so is never stopped again.
func TestTheTimersOfAGuestThatWasPreemptedWhileBlockedAreRead(t *testing.T) {
	stopped := time.Unix(1e9, 0)
	f := &Facts{Now: stopped.Add(settleFor), HasInstance: true, Background: Background{On: true}, Inc: &Incarnation{LastBusy: stopped}}
	f.Turns.NoteStop(stopped, true)
	if !f.shouldReadTimer() {
		t.Error("its timers are not read, so it can never sleep")
	}
	f.Turns.RunnableAt = stopped
	if f.shouldReadTimer() {
		t.Error("the timers of a guest that has a reason to run are read")
	}
}

// A command prints a line now and then, and soon after its start a wake needs the RAM of its sandbox.
func TestACommandThatAClientFollowsSleepsOnlyAsALastResort(t *testing.T) {
	woken := time.Unix(1e9, 0)
	now := woken.Add(leastRun + time.Second)
	for name, c := range map[string]struct {
		streams   int
		silent    time.Duration
		floor     int64
		sleepsFor time.Duration
	}{
		"a client":                    {1, time.Second, 50, 0},
		"a client and a full node":    {1, time.Second, 600, followedFor},
		"no client":                   {0, time.Second, 50, Slack},
		"a handle that hears nothing": {1, time.Minute, 50, Slack},
	} {
		f := &Facts{Now: now, HasInstance: true, LastInput: now.Add(-c.silent)}
		f.Background = Background{On: true, Streams: c.streams}
		f.Inc = &Incarnation{LastBusy: woken, Working: c.streams}
		f.Turns.NoteStop(now, false)
		s := f.State()
		s.Awake = true
		s.Bytes, s.Floor = 700, c.floor
		table := schedule.New(4, 1000, new(schedule.Predictor[string]))
		table.Update("sandbox", schedule.State{Wants: true, Since: woken, Expect: 700})
		table.Plan(woken)
		table.Update("sandbox", s)
		table.Update("wake", schedule.State{Wants: true, Since: now.Add(-time.Second), Expect: 700})
		table.Plan(now)
		f.Turn, f.Move = table.Turn("sandbox"), table.Move("sandbox")

		var sleepsFor time.Duration
		if f.ShouldFreeze() {
			sleepsFor = f.WakeAt().Sub(now)
		} else if !f.ShouldStepAside() {
			t.Errorf("with %s, the sandbox keeps the wake out", name)
		}
		if sleepsFor != c.sleepsFor {
			t.Errorf("with %s, the sandbox sleeps for %v, want %v", name, sleepsFor, c.sleepsFor)
		}
	}
}
