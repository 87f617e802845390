package placement

import (
	"testing"
	"time"
)

func TestAcksAreAwaitedLongerOnlyWhileNodesAreSlow(t *testing.T) {
	var a Acks
	for _, want := range []time.Duration{1, 2, 4, 8, 8} {
		if got := a.Timeout(); got != want*AckTimeout {
			t.Fatalf("it waits %v, want %v", got, want*AckTimeout)
		}
		a.Took(a.Timeout())
	}
	for range 12 {
		a.Took(time.Millisecond)
	}
	if got := a.Timeout().Truncate(time.Millisecond); got != AckTimeout {
		t.Errorf("it still waits %v", got)
	}
}
