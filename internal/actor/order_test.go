package actor

import (
	"testing"
	"time"
)

func TestAClockThatWasAheadKeepsNoNewRequestOut(t *testing.T) {
	now := time.Unix(1.8e9, 0)
	for ahead, refusesOld := range map[time.Duration]bool{0: true, time.Second: true, maxSkew: true, 24 * 365 * time.Hour: false} {
		o := Order{}.With(3, now.Add(ahead-time.Millisecond)).With(1, now.Add(ahead)).AsOf(now)
		for router := range uint64(4) {
			if o.HasRivalAfter(router, now) {
				t.Errorf("after a clock that was %s ahead, a new request at router %d is refused", ahead, router)
			}
		}
		if got := o.HasRivalAfter(2, now.Add(-time.Second)); got != refusesOld {
			t.Errorf("after a clock that was %s ahead, the refusal of an old request is %v", ahead, got)
		}
	}
}
