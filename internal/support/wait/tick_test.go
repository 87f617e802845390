package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLoopsThatBeganApartWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		Tick(t.Context(), time.Second)
		second := time.Now()
		time.Sleep(777 * time.Millisecond)
		Tick(t.Context(), time.Second/4)
		if woke := time.Since(second); woke != time.Second {
			t.Errorf("the quicker loop woke %v after the slower one", woke)
		}
	})
}
