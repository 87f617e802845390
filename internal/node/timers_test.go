package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Each name is compared with all before it, on the node's time and not the guest's.
func TestAResponseNamesOnlySoManyTimers(t *testing.T) {
	lines := make([]string, maxHeader/10)
	for i := range lines {
		lines[i] = fmt.Sprintf("%d=off", i)
	}
	if _, _, err := parseTimers(lines[:128], time.Now()); err != nil { // A guest may cancel all its timers, and set as many.
		t.Error(err)
	}
	if _, _, err := parseTimers(lines, time.Now()); actor.CodeOf(err) != actor.TooLarge {
		t.Errorf("got %v", err)
	}
}
