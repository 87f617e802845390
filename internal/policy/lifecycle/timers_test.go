package lifecycle

import (
	"testing"
	"time"
)

func TestOnlyATimersCallPutsOffACutAndOnlyForAMoment(t *testing.T) {
	t.Parallel()
	answered := time.Unix(1000, 0)
	facts := func() *Facts {
		inc := &Incarnation{Dirty: true, Epoch: 1, Awaited: 1, UnsavedAt: answered, AfterTimer: true}
		return &Facts{Now: answered, CheckpointEvery: time.Hour, HasInstance: true, Head: &Request{Timer: true}, Inc: inc}
	}
	if facts().WantsCut() {
		t.Error("a cut comes between the calls of two timers")
	}
	for name, change := range map[string]func(*Facts){
		"a client's request is next":         func(f *Facts) { f.Head.Timer = false },
		"a client's request was the last":    func(f *Facts) { f.Inc.AfterTimer = false },
		"the next call waits for the answer": func(f *Facts) { f.Inc.SettingTimers = true },
		"the moment is over":                 func(f *Facts) { f.Now = answered.Add(timersGatherFor) },
	} {
		f := facts()
		change(f)
		if !f.WantsCut() {
			t.Errorf("the cut is put off though %s", name)
		}
	}
}
