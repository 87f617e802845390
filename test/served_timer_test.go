package test

import (
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/rig"
)

// One snapshot comes before the timer's call, and the other queues just behind it. In any other order, the result must be the same.
func TestARewoundGuestServesATimerOnce(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, probe)
	snapshots := []string{a.id + "-before", a.id + "-behind"}
	a.setTimers("once=2s")
	_, err := a.router().Snapshot(t.Context(), a.id, snapshots[0])
	rig.Check(t, err)
	slow := a.start("/http/slow?sleep=3.5")
	time.Sleep(3 * time.Second)
	_, err = a.router().Snapshot(t.Context(), a.id, snapshots[1])
	rig.Check(t, err)
	slow().ok()
	for _, snapshot := range snapshots {
		_, err = a.router().Rewind(t.Context(), a.id, snapshot)
		rig.Check(t, err)
		a.awaitTimers("")
		notes := strings.Join(a.call("/log").seen().Notes, " ")
		rig.Equal(t, "the calls after a rewind to "+snapshot, strings.Count(notes, "timers/once"), 1)
		rig.Check(t, a.router().DeleteTemplate(t.Context(), snapshot))
	}
}
