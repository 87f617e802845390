package lifecycle

import (
	"testing"
	"time"
)

// polling returns the facts of a background actor that was cut at cutAt, and has polled with a hundredth of a core ever since.
// It has just been stopped after a turn of 10 ms, and a timer has expired since. Its checkpoint is due.
func polling(cutAt time.Time, since time.Duration) *Facts {
	now := cutAt.Add(since)
	f := &Facts{Now: now, CheckpointEvery: 10 * time.Second, HasInstance: true, Background: Background{On: true}}
	f.Inc = &Incarnation{Epoch: 2, Dirty: true, DueAt: now}
	f.Lull.Sample(cutAt, time.Hour, 7)
	f.Lull.NoteCut(cutAt, time.Hour)
	f.Lull.Sample(now, time.Hour+since/100, 7)
	f.Turns.NoteContinue(now.Add(-30 * time.Millisecond))
	f.Turns.NoteStop(now.Add(-20*time.Millisecond), false)
	f.Turns.RunnableAt = now.Add(-10 * time.Millisecond)
	return f
}

func TestEachSignOfWorkEndsALull(t *testing.T) {
	cutAt := time.Unix(1e9, 0)
	const since = 2 * time.Minute
	used := time.Hour + since/100
	for name, work := range map[string]func(*Facts){
		"a change":               func(f *Facts) { f.Lull.Sample(f.Now, used, 8) },
		"a burst of computing":   func(f *Facts) { f.Lull.Sample(f.Now, used+2*longComputing, 7) },
		"traffic":                func(f *Facts) { f.Lull.NoteWork(f.Now.Add(-time.Second)) },
		"a request in progress":  func(f *Facts) { f.Inc.Working = 1 },
		"a hold":                 func(f *Facts) { f.Inc.HoldUntil = f.Now.Add(time.Second) },
		"a fork":                 func(f *Facts) { f.Forking = true },
		"a failed save":          func(f *Facts) { f.Inc.SaveFailed = true },
		"output that is not out": func(f *Facts) { f.Background.Unsent = true },
	} {
		f := polling(cutAt, since)
		if _, ok := f.PutOffCheckpoint(false); !ok || f.WantsWorker() {
			t.Fatalf("before %s, its checkpoint is put off: %v; it wants a worker: %v", name, ok, f.WantsWorker())
		}
		work(f)
		if _, ok := f.PutOffCheckpoint(false); ok || !f.WantsWorker() {
			t.Errorf("after %s, its checkpoint is put off: %v; it wants a worker: %v", name, ok, f.WantsWorker())
		}
	}
}

func TestSteadyComputingIsWorkOnlyAboveItsShare(t *testing.T) {
	for percent, works := range map[time.Duration]bool{2: false, 4: true} {
		began := time.Unix(1e9, 0)
		var l Lull
		for passed := time.Duration(0); passed < lullCheckpointEvery; passed += time.Second {
			l.Sample(began.Add(passed), passed/100*percent, 0)
		}
		if l.ComputedSinceCut() != works {
			t.Errorf("%d%% of a core counts as work: %v", percent, !works)
		}
	}
}

func TestACheckpointIsPutOffByOneIntervalAndOnlyIfNothingIsUnsaved(t *testing.T) {
	cutAt := time.Unix(1e9, 0)
	for name, c := range map[string]struct {
		since, putOffBy time.Duration
		marked          bool
		change          func(*Facts)
	}{
		"a lull":                {time.Minute, 10 * time.Second, false, func(*Facts) {}},
		"nearly ten minutes":    {lullCheckpointEvery - time.Second, time.Second, false, func(*Facts) {}},
		"ten minutes":           {lullCheckpointEvery, 0, false, func(*Facts) {}},
		"a mark":                {time.Minute, 0, true, func(*Facts) {}},
		"an unsaved answer":     {time.Minute, 0, false, func(f *Facts) { f.Inc.UnsavedAt = cutAt }},
		"a client that waits":   {time.Minute, 0, false, func(f *Facts) { f.Inc.Awaited = f.Inc.Epoch }},
		"an actor of the API's": {time.Minute, 0, false, func(f *Facts) { f.Background.On = false }},
		"a silent stream": {time.Minute, 10 * time.Second, true, func(f *Facts) {
			f.Inc.Working = 1
			f.Background.Streams = 1
		}},
	} {
		f := polling(cutAt, c.since)
		c.change(f)
		dueAt, ok := f.PutOffCheckpoint(c.marked)
		if ok != (c.putOffBy > 0) || ok && dueAt.Sub(f.Now) != c.putOffBy {
			t.Errorf("with %s, it is put off: %v, by %v; want %v", name, ok, dueAt.Sub(f.Now), c.putOffBy)
		}
	}
}

func TestTimersAreBatchedOnlyAfterAMinuteAndAreAtMostASecondLate(t *testing.T) {
	cutAt := time.Unix(1e9, 0)
	if f := polling(cutAt, batchAfter-time.Second); !f.WantsWorker() {
		t.Error("a timer waits before the lull has lasted for a minute")
	}
	f := polling(cutAt, batchAfter)
	if f.WantsWorker() || f.Alarm.Sub(f.Turns.RunnableAt) > time.Second {
		t.Errorf("it wants a worker: %v; its alarm is %v after its timer", f.WantsWorker(), f.Alarm.Sub(f.Turns.RunnableAt))
	}
	if !f.State().InLull {
		t.Error("the scheduler is not told of the lull")
	}
	f.Now = f.BatchAt()
	if !f.WantsWorker() {
		t.Error("the batch does not run")
	}
	f = polling(cutAt, batchAfter)
	f.Lull.Exact = true
	if !f.WantsWorker() {
		t.Error("a timer waits although the template has exact timers")
	}
}
