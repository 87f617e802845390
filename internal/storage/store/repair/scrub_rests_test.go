package repair

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAScrubberRestsForLongerUntilItMeetsDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &repairer{Config: Config{ScrubPause: time.Second, Stats: new(Stats)}}
		want := []time.Duration{1, 2, 4, 5, 5, 1, 2}
		var seconds []time.Duration
		last := time.Now()
		r.scrubWithRests(t.Context(), 5*time.Second, func() bool {
			seconds = append(seconds, time.Since(last)/time.Second)
			last = time.Now()
			if len(seconds) == 5 {
				r.Stats.Damaged.Add(1)
			}
			return len(seconds) < len(want)
		})
		if !slices.Equal(seconds, want) {
			t.Errorf("it rested for %d seconds, want %d", seconds, want)
		}
	})
}
